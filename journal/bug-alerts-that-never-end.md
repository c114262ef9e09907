# Critical alerts fired for good in a healthy network

**Found by** an outside test that ran Prometheus with the shipped rules.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A standby fired `TallyrunNotSaving` and `TallyrunNotCurrent`. | The rules did not know that state. | They leave it out. | `monitoring/alerts_test.yml` |
| `TallyrunBatchesSetAside` fired until a restart, and never at a file's holder. | It read a counter of the origin's. | It reads a gauge of the files. While there are any, the node counts them once in a lease. | `test_the_operator_can_get_at_one_that_is_set_aside` |

`TallyrunStreamForked` still fires at a halted node after that stream's origin is removed. That node's copy may be of the losing history, and its readers of that stream stay halted.
