# A stream whose trouble has no proven cause is stalled

**The problem.** Readers were told more than the node knew, or nothing.

| case | readers were told | which was wrong because |
| --- | --- | --- |
| too few voters vouch for a revoked producer's block, or only a void roster may have had its key or its producer | `INVALID`, and the alert said that the node may be stolen | the block can be genuine, and other ledgers can have read it |
| one of three voters, or the origin alone, says that the next block is damaged | `INCOMPLETE`, with the advice to give it up | one liar can make that up: three seeds of the fault simulator showed it |
| a closed stream's end lies behind damage at the only peer that has it | nothing, for ever | the node took itself for merely lagging |

**Options.**

| option | why not |
| --- | --- |
| keep the kinds, and widen their definitions | that had been done for `INVALID`, and an operator still could not tell a theft from a wait |
| say nothing until the cause is proven | among three members real damage has one witness too, since its origin does not get far enough to answer. Readers would wait in silence |
| **one more kind, `STALLED`** | clients must already treat a kind that they do not know as a fault |

`INVALID` now takes a block that breaks the rules. `INCOMPLETE` takes the roster's end, or a weak quorum. The feed keeps all three as one type, `Feed::Stream::Stop`, and reports them in one place.

A member's bare word that it holds more is no fault for readers, though it [affects health](health-without-time-outs.md). Both libraries stop at the first fault by default, so any member could otherwise stop ledgers.

The fault simulator now accepts `INVALID` only of an origin that has lied.

**Tests.** `DamagedEverywhere.…`, `DeadMember.AnEndBehindTheOnlyPeersDamageIsCalledStalled`, *KnownIssueOfAHolderWithoutALease.…*.
