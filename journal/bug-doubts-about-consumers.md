# Doubts about the wrong consumers

**Found by** outside tests of commits, and of the manual's admitted limits.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new consumer that began after a saved batch could never resume by name. | That batch still awaited its votes, and the doubt outlived them. | The position is stored once they come. | `Consumer.ThatBeganAfterABatchWhichAwaitedVotesResumesThere` |
| One that began ahead of its node was listed as `rewound`, and told of a lost disk. | Both doubts were one set. | The cause is stored. | `Consumer.ThatBeganAheadOfItsNodeIsNotToldOfALostDisk` |
| `consumer list` and the C++ client never said `rewound`. | They dropped the field. | They pass it on. | `tests/shipping/consumers_test.py` |

Three more went with the witnesses and waivers, when [a quorum took their place](one-kind-of-start.md). Their tests came later, and were never seen to fail.

| how it showed | now | test |
| --- | --- | --- |
| Two restored backups took a confirmed commit back. | The node waits for the voter that knows better. | `Consumer.DoesNotGoBackWithTwoBackupsBesideAVoterThatWasAway` |
| A crash of a network's last member marked its consumers as lost. | It is its own quorum. | `Consumer.OutlastsACrashOfTheLastMember` |
| At a halted node, a removal was undone by a restart. | The voters confirm it. | `AHaltedOriginsConsumer.…` |

**Cost.** None.
