# B43 and B46: nodes erased under a rival or withdrawn roster

**Found by** an outside test of the admitted limits.

**How it showed.** Two rosters of one version ranked the keepers differently, and two copies of four were left (B43). Nodes trimmed under a short retention that the governors had replaced at a node that was cut off (B46).

**Cause.** A roster took effect at any node that was given it. Keepers compared only versions.

**Fix.** [The voters commit each roster](committed-rosters.md), so a node that is cut off tells the governors that theirs has not taken effect. And a copy counts only under a roster with the same digest.

**Tests.** `Succession.ChoosesOneOfTwoRivalsThatSplitTheVotersAndTellsTheLoser`, `Succession.LetsNeitherSideOfAPartitionRemoveTheOther` and KeepersAnswer.… (gone with [the keepers](watermarks.md)).

**What is left.** A withdrawn proposal can win until its replacement is committed. After a last resort has split the network, each side trims by its own retention.
