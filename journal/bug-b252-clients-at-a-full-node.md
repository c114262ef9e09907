# B252: clients stayed at a full node that was cut off

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** A member's origin log was full at both sites. The first was cut off and the second took over, but readers with both addresses stayed at the first for good.

**Cause.** A node has one state, and `disk_full`, `leaving` or `halted` goes before `no_majority`. So both nodes seemed equally fit.

**Fix.** Both libraries also count a node as out of touch if it is not ready and names its own member in `not_committing`, which it does without a quorum.

**Cost.** None.

**Tests.** `ChoiceOfTwo.LeavesAFullNodeThatIsCutOffForAnotherThatIsFull`, and its twin in `tests/shipping/choice_test.py`.
