# B161: a shortened stream counted differently at running and restarted nodes

**Found by** outside tests of 0.6.0, by reading.

**How it could show.** `close --shorten` or a last resort ends a voter's stream below entries that one node has seen committed. That node could decide a cut on their strength, and the others another.

**Cause.** The rule ignored only the entries that came after the roster. A node that restarted never counted the earlier ones, and one that ran went on counting them.

**Fix.** When an end falls below what the rule has had, it retracts those entries, and judges all undecided slots again.

**Tests.** `Scene.AnAcceptanceBeyondAnEndThatComesLaterDoesNotCount` and `Scene.AProposalBeyondAnEndThatComesLaterMakesNoSlot`. They are of the rule alone: nobody has shown the bug on real nodes.

**Cost.** None.

## What is left

A cut that the node decided before the roster came cannot be taken back: the governors have given up a committed block that it rests on. If the others decide another, that node's rule stalls.
It then fetches their page, finds the contradiction, and [stops, with an error for its ledgers](bug-b157-replaced-cuts.md).
