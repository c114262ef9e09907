# Two seeds ran out of processor time under ASan

CI found it: seeds 106 and 182 passed their limit of 60 s, also on an idle machine. Without sanitizers they took 6.1 and 7.4 s, and 7.5 and 5.5 s at 02578b0a. The profile is flat, so nothing spins. Each figure is one run.

| option | seconds |
| --- | --- |
| record no allocation's stack | 56.8 and 56.2 |
| compile with `-O2`, not `-O1` | 36.4 and 39.8 |
| a higher limit under ASan | not taken: it would be less strict |

The first two are both in use. The sanitized build takes longer, and the optimizer may remove an access that ASan would have reported.

## The limit counts events

CI refused the same two seeds again on a busy host. Any limit on a whole run's processor time depends on the host.

**Why they are slow.** They are large. Seed 182 has 16 members and seed 106 has 15, each for 67 simulated seconds, and each has 1.05 million events. Seed 98 has a conspiracy among nine, and 0.65 million.
The median of the first 2,000 seeds is 80,000 events, and the most is 2.7 million. An event of these three takes 4 to 8 µs, as in any seed, and no function takes over 5% of it.

**Fix.** A run fails after 50 million events. A timer on the process's own processor time ends it only if no event has begun within a minute.
A livelock is still found, but after some minutes and not after one. **Tests.** `World.FailsARunWhoseEventsNeverEnd`, `Campaign.EndsALoopWithinAnEventButNoRunThatIsMerelySlow`.

**A lapsed cache.** The simulator remembered its own signatures, to spare libsodium's check. But the product had since begun to check known keys by itself, which took 9% of a run.
The cache now stands before that check. Seeds 1 to 40 took 0.480, 0.469 and 0.448 s each before, and 0.400, 0.438 and 0.408 s after, in alternate runs on a busy machine. No trace changed.
