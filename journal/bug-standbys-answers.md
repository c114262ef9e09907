# A standby blamed the voters, and an alert fired for good

**Found by** outside tests of failover and of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A standby whose key was retired said that it waited for the voters' disks. | A refused key ended the exchange before any verdict, so only the log knew. | The refusal is a verdict. Status names it once more voters give it than may lie, or once the node's own roster has replaced its key. | `ASecondSite.…`, `TransportTest.TellsItsNodeThatAPeerRefusesItsKey` |
| A healthy standby called streams stalled, and its peers silent. | It hears nobody, by design. | It says that it cannot tell. | `Diagnosis.AStandbyCallsNoStreamStalled` |
| `TallyrunStreamForked` outlasted the fork's runbook. | The proof is kept for good. | The metric ends once the closed stream is erased. | `Metrics.TellOfAForkUntilItsStreamIsErased` |

**Cost.** None.
