# L7: a halted origin refused a saved batch

**Found by** the outside review of 88358b7.

**How it showed.** A stream forked, and its origin restarted. The retry of a batch from before the fork, which every member had delivered, got
`halted`, so its producer might have paid again. The node also showed its own stream as empty.

**Cause.** A start settles only when the peers' ends lie on the node's log. After a fork they never do. The log had long been read, but
nothing used it before the start had settled, and a forked stream was exempt from the rule that a starting node never refuses.

**Fix.** A halted node answers from its log as soon as it has read it, which needs no peer, and offers as much of it as a peer has.
Until then it says `UNAVAILABLE`, and so it does of a batch that its log lacks, if its disk may be old. A saved batch whose receipt is forgotten gets `ALREADY_EXISTS`, as on any
other stream; that too was `halted`.

**What is left.** No origin can know what only the other history has. So `halted` says that this attempt saved nothing, and no more.

**Tests.** `AHaltedOrigin.AnswersARetryFromItsLogWithoutAnyPeer`, and the four beside it.

**Cost.** None in speed or formats. A halted node that has lost its disk too may answer `UNAVAILABLE` for good; its status says `halted`.
