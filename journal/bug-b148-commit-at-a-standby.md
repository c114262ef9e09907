# A commit that failed at a standby counted after the next failover

**Found by** outside tests of 0.6.0.

**How it showed.** One periodic commit strayed to the standby, and failed. The ledger went on at the node in service, or was rewound there. After the next failover the consumer was not listed as rewound, and stood where the failed commit had put it. It repeated or skipped batches in silence, and every member trimmed what a restored ledger needed.

**Cause.** A node takes commits before it knows whether its disk is current, so that a ledger need not wait for a recovery. When the disk turns out old, the streams that were committed in this run are spared from doubt, as the latest word. That holds only if no other node has spoken for the member meanwhile.

**Fix.** Refusing at a standby is not enough: a node that has just started, or is cut off, does not know that it is one. So there are three parts.

- A node that stands by refuses every call that names a consumer, and on becoming a standby it disowns what it was told before.
- A member with two addresses spares nothing that came before the voters had shown it the other disk's attestation. Commits that still wait then get `UNAVAILABLE`.
- That moment changes every consumer's fence. Otherwise a commit that hung in a connection could undo a rewind at the other node.

**Rejected.** Holding all commits back until the voters have answered would have removed the sparing altogether. But the owner and the fence would have to be checked again afterwards, and a call that waits through a takeover is as stale as one that was applied.

**Tests.** `ConsumerAtTwoSites.IsNeitherMovedNorMadeAtAStandby`, `ConsumerAtTwoSites.IsInDoubtThoughACommitCameBeforeTheNodeKnewThatItStandsBy` and `ConsumerAtTwoSites.IsInDoubtThoughACommitCameWhileTheNodeWasCutOff`.

**Cost.** After a takeover, each client's first commit is sent twice. A subscription with a consumer is refused at a standby even if it brings every position.
