# A race on a session's sealing count

CI found it: all 69 tests of `net.1` passed under ThreadSanitizer, which then "reported 1 warnings". The report was cut off.

**How it was found.** Eight copies of `net_test` ran on two cores beside two busy loops. One of four runs of that shard gave a report, in `WelcomesASecondNodeOnceTheFirstHasAnsweredNothingForALease`.

**The cause.** A thread that could not open a datagram asked `Keyring::for_sealing` whether there are keys. That reads `Session::datagrams_sealed`, which the protocol's thread raises without a lock.
The read decides only whether to dial, so no nonce was at risk. It is in 0.3.0 too.
The sanitizer seldom sees it, because it takes a send and a later receive on any two UDP sockets for an ordering.

| option | verdict |
| --- | --- |
| Make the count atomic | A locked instruction for each train, and a second thread on a cache line that was set apart from it. Not built. |
| Ask only whether there are keys: `Keyring::has_keys` | Chosen. The count has one thread again. |

**The test.** A first one sent forgeries to a sending transport, and drew no report without the fix, for the reason above.
`Paths.DialForAnUnreadableDatagramOnlyWithoutKeysWhileAnotherThreadSeals` uses no socket between the threads, and drew one in ten runs of ten.

**The first guess** was the thread that looks up a name. It shared a failed look-up's status with the loop, and Debian's Abseil counts references down where the sanitizer cannot see.
About 400 starved runs of the tests with names drew no report. With that thread held for 300 ms after its answer, one run drew seven. They are false, but would have failed CI some day.
The answer now moves to the loop whole, and the same run draws none.
