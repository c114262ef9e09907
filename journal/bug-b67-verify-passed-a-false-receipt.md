# B67: `verify` passed a false receipt

**Found by** an outside test of keys, users and `verify`. A file with a false receipt, a broken proof and a true certificate's fields was "valid".

**Cause.** What did not parse as a certified receipt was tried as a bare certificate, with unknown fields ignored.

**Fix.** A JSON file may hold only fields that are checked.

**Cost, and what is left.** A later release's JSON with new fields needs that release's `verify`.

**Test.** `test_a_true_certificate_vouches_for_nothing_that_stands_beside_it`, which failed before.
