# B47, B82, B93 and B94: seeds of 0.2.0 that were never traced

**Found by** an outside run of the fault simulator, in which 24 of 39,000 new seeds failed at 141f985d. **They are open.**

| | how it showed | seeds |
| --- | --- | --- |
| B47 | A node trimmed what a member or consumer lacked. | 61107903, 61204053, 61207641 |
| B47 | No block ended at a floor. | 61107534 |
| B47 | A planned removal left too few copies. | 61109952 |
| B82 | A false alarm of a fork. | 61120888, 61206706 |
| B82 | A false `STALLED`. | 61105723 |
| B93 | Trimming never resumed. | 61105109, 61107982, 61109285, 61111975, 61115916, 61120969, 61122359, 61124746, 61201842, 61204424, 61209072 |
| B94 | A recovery never ended. | 61104534, 61117947 |
| B94 | A reader or node stayed behind. | 61203396, 61209974, 61111066 |

**Cause.** Not known. A seed replays only on its own commit, and starts, rosters and trimming have been rewritten since.

**Fix and test.** None. Later seeds with like complaints were traced, as in [a release of another history](bug-release-of-another-history.md) and [a ruined log](bug-ruined-log-hides-consumers.md). Nothing shows that these had the same causes.
