# B9: a revoked key could not find out what it had saved

An outside test of the clients found it. Python raised `Refused` for a saved batch, and `submit --repeat` stayed unknown.

**Cause.** `Describe` left out revoked producers, so neither client learned its id.

**Fix.** `Describe` lists them apart, in `revoked_producers`, and both libraries look there too.

**Cost.** A revoked key opens a producer. Its new batches are refused one by one.

**Test.** `test_a_revoked_key_finds_out_what_it_has_saved_and_saves_no_more`.
