# B47, B82, B93 and B94: seeds of 0.2.0 that were never traced

**Found by** an outside run of the fault simulator, in which 24 of 39,000 new seeds failed at 141f985d.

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

**What later sweeps show.** We ran the rules that these seeds broke over 27,000 fresh seeds of the rewritten code, and [traced all 36 failures](bug-seeds-left.md#the-36-seeds).

| | in 39,000 then | in 27,000 now |
| --- | --- | --- |
| B47: an early trim | 3 | 3: two were a lost history beyond the bound, since mended, and one was limit 35 |
| B47: no block at a floor, or too few copies after a removal | 2 | 0 |
| B82 | 3 | 0 |
| B93 | 11 | 0, where the old rate would give 7 or 8 |
| B94 | 5 | 16 stalls, of which two are mended, and seven are one known issue |

So B93 is very likely gone. For B82 and the rest of B47, the old counts are too small for a zero to prove much. The old seeds themselves remain untraced, so nothing shows what their causes were.
