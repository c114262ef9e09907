# B5: `submit --repeat` confirmed two equal payments, and saved one

An outside test of the clients found it. Two equal payments were unknown, and a third took the first one's number.

**Cause.** The first repeat was renumbered into the second one's number, so the second repeat got its receipt.

**Fix.** That of [B4](bug-b4-repeat-renumbers.md): the first repeat exits with 1, for "not saved".

**Cost.** The user submits that payment anew, after repeating the other unknown ones.

**Test.** `test_a_repeated_batch_whose_number_went_to_another_is_not_saved`. It replaces a test that demanded the renumbering.
