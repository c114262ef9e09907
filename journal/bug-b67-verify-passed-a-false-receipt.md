# B67: `verify` passed a false receipt

**Found by** an outside test of keys, users and `verify`. A file with a false receipt, a broken proof and a true certificate's fields was "valid".

**Cause.** What did not parse as a certified receipt was tried as a bare certificate, with unknown fields ignored.

**Fix.** A JSON file may hold only fields that are checked. A second outside test then passed a false `receipt` in front of the true one, and unknown fields in the binary form. So both forms are now held against the schema before they are parsed: each field is known, and comes once, under either spelling.

**Cost, and what is left.** A later release's file with new fields needs that release's `verify`.

**Test.** `test_a_true_certificate_vouches_for_nothing_that_stands_beside_it` and `test_nothing_passes_that_a_parser_would_drop`, which failed before.
