# Two seeds ran out of processor time under ASan

CI found it: seeds 106 and 182 passed their limit of 60 s, also on an idle machine. Without sanitizers they took 6.1 and 7.4 s, and 7.5 and 5.5 s at 02578b0a. The profile is flat, so nothing spins. Each figure is one run.

| option | seconds |
| --- | --- |
| record no allocation's stack | 56.8 and 56.2 |
| compile with `-O2`, not `-O1` | 36.4 and 39.8 |
| a higher limit under ASan | not taken: it would be less strict |

The first two are both in use. The sanitized build takes longer, and the optimizer may remove an access that ASan would have reported.
