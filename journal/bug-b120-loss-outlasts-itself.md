# B120: five seconds of heavy loss stopped saving for twenty more

**Found by** an outside test under stress. Four members on links of 100 Mbit/s lost half of their datagrams for five seconds. Half of their load was saved again only after up to 40 s.

**Cause.** Heavy loss is read as a policer: what gets through is the capacity. Where the loss does not depend on the rate, each reading is lower than the last, down to 0.2 Mbit/s. From there the estimate climbs slowly.

**Fix.** A fall by heavy loss without a queue is taken back once the loss has been over for a second (`measure/loss_spell.h`). If the link falls again within ten minutes, that stands, unless the readings keep falling, as a policer's do not.

| simulated, 50% loss, two seeds: the longest delay in seconds, after a loss of | 1 s | 2 s | 5 s |
| --- | --- | --- | --- |
| before | 5 · 5 | 12 · 15 | 31 · 30 |
| taken back only if the loss outlasted three reactions | 5 · 5 | 12 · 15 | 17 · 16 |
| as now | 3 · 3 | 5 · 5 | 8 · 8 |

The second row would have cost a true policer nothing. But at the least rate so few datagrams are counted that real nodes often missed how long the loss lasted.
Real nodes now carry their load again within ten seconds, in three runs of three.

**Test.** `Capacity.IsBackSoonAfterAHeavyLossThatYieldingDidNotEnd`.

**Cost.** A policer or a shallow buffer that has dropped heavily is overrun once more, at most every ten minutes. Simulated, `policers` is as before: a share of 0.891 → 0.894, and a p99 of 668 → 669 ms. A second spell within that time which is too short to lower the readings threefold is left to the slow climb.
