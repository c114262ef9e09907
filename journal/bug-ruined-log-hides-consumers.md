# A ruined log held up the consumers of all streams

**Found by** the fault simulator: seed 976 of e1bcd64b.

**How it showed.** A node rebooted with damage in its own log, of which no copy was left. No commit of its named consumers was confirmed, and none could be removed. It trimmed nothing, and so never gave up
a damaged block of another stream, though that lay below the floor.

**Cause.** A node trusts its consumers once a quorum has said which attestation is its last. It counted those answers only when it was current on its own stream. For that it must compare
the voters' tips with its log, and they lay in the damage.

**Fix.** While its own log is damaged it counts them at once, as it already did after a fork.

**Test.** `RuinedLog.DoesNotKeepTheNodeFromLearningOfItsConsumers`.

**Cost.** None.
