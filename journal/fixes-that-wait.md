# Fixes that wait

These commits are in the history, but their changes are not in the tree. The bugs are open.

| commits | bugs | why they wait |
| --- | --- | --- |
| df7759af, 6063b075, ed86cb70 | B42, B44, B45, B84, B86 to B88, B90 | Fault seed 259 fails with them, and 1444 without the last. |
| 2849e139, 23d76a60, 368e36b7, 3c6054d9, 3e4cd427 | B24 to B26, B48 to B53, B72, B73, B123 to B129, B131 | A client with TLS is no longer told that its node has none. |
| eddc3c0f | B59 to B63, B65, B66 | A restart opens its gate, and the fault seeds were not run. |
| 8c916471, ff18847a, 4210ef69 | B19, B95, B96, B100 | They lie on df7759af. |
| 801587a8 and the two before it | B10 to B18 | An archive can skip batches that its own node still holds. |
| bbc78ef3 (the caches), 5e05dc30, 6b366eca, f3104345 | B1, B2, B121 | The fault seeds were not run. |
| 3f01b9a8 | B32, and two faults of starts | It was never compiled. |

Seeds 259 and 1444 show real bugs, which a passing run does not clear: a start that never ends, and a void copy that counts as kept.
