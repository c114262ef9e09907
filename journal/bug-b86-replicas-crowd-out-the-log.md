# B86: a wiped member never saved again

**Found by** an outside test of absences and full disks.

**How it showed.** While the keepers held a backlog, replicas filled the new disk before the member's own log was back.

**Cause.** A node trims only in service, and is in service only once it has its log.

**Fix.** During a recovery, large replicas leave room for the rest of the log, as a weak quorum of the voters names it. One voter's word would let a liar stop replication.

**Cost.** On a shared disk that is nearly full, replicas wait for the recovery.

**Test.** `AMemberWithoutRoom.GetsItsOwnLogBackBeforeReplicasFillIt`.
