# Two suspicions about commits were true, and B106 is gone

**Found by** outside readers of the code.

| | cause | fix | test |
| --- | --- | --- | --- |
| A cut over old, large blocks was never signed. | A voter reads old tips at 32 MB/s. The asker began a new round after twenty round trips, and the voter began again. | A request takes over what was read for that asker's earlier ones. And since a lagging node's tips move, a cut keeps them for twice as many rounds each time. | `Requests.ACutIsSignedThoughEachRoundLastsForOnlyOneRead`, `ALaggingCut.…` |
| While commits stood still, the floor stopped short of them. | The origin proposed what most voters held, and none signs beyond its commit point. | It steps back to the commit point. | `TheFloor.ReachesTheCommitPointWhileMostVotersHoldMore` |
| B106: a void roster's producer stalled a stream once its id went to another key. | A roster was in force before it had won. | None was needed. It is in force only once committed, so the loser's producer saves nothing. | `Succession.LetsNoProducerOfALosingRivalSignUnderAnIdThatGoesToAnotherKey` |

A cut that has waited long can be as old as half that wait. The fixes have no other cost that we know of.
