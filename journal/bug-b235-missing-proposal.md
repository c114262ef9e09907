# B235: `roster apply` succeeded for a proposal that did not exist

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** With a mistyped `--proposal`, the command said that the node had the roster, and exited with 0. The revocation was not applied, and the key went on paying.

**Cause.** Without a proposal the command gives the roster file, and it did so even if a proposal was named.

**Fix.** A file that is named must exist. That alone would break a repeat of the same command, as at each voter after a last resort, since success removed the file.
So a named proposal is now renamed to `NAME.applied`, which lets the repeat through. Whenever the roster file is given instead, the command says so.

**Cost.** A script that names a proposal which it has never had, in order to give the roster file, must leave out `--proposal`.

**Test.** `test_a_proposal_that_is_named_must_exist_or_have_been_applied` in `tests/shipping/founding_test.py`, and the outside script.
