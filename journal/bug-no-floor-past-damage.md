# No floor could be made above a recent damaged block

**Found by** a tester of the operator's tools.

**How it showed.** Both copies of a block were damaged, and their holders restarted. The logs named `tallyrun roster floor`, which answered "ask again" for ever, and the origin never
saved again. The holder's status said that everyone was current.

**Cause.** A floor must state which numbers the stream has used. After a restart a node finds those by reading on from its last snapshot, which cannot cross a hole, and it stored
a snapshot only every 16 MiB. It also read the last block for its seal, so damage there stopped it even without a restart.

**Fix.** A snapshot is a whole checkpoint, with its seal. One is stored about every second in which a stream has grown, and at a stop. The governors' floor is made from memory.
Status names a copy that cannot be read.

**Tests.** `LastResort.HelpsAfterAStop`, `…AfterACrash`, `…IfTheDamagedBlockIsTheLast`, and `Diagnosis.ACopyWithAHoleIsNotCurrent`.

**Cost.** A node that receives anything writes one more record a second, which is two syncs of the replicas' disk; before, it did so only from 16 MiB a second on. A record above 256 kB is written less
often. The record `states` has another layout; an old one is ignored.

## A crash before the snapshot

If every holder crashes between taking the block and its next snapshot, and every copy is damaged before it is read again, nothing says which numbers the block used: later seals
have only their digest. But a digest can check a guess. The node now supposes that each producer counted up to its first batch in the next intact block, and that the other lost batches are one producer's.
If that block's seal agrees, it goes on from there: `LastResort.HelpsAfterACrashThatFollowsTheBlockAtOnce`.

**Cost.** While no guess fits, the node tries again at every tick, with a bounded effort.

## What is left

The guess fails if the numbers have gaps, if two producers of the lost batches have none in the next block, or if no block follows. The disks then do not have the numbers, and a floor with others would let a batch be saved twice.
To close that, each sync that a delivery waits for would have to write the record too: five syncs for three, of a record that a hostile origin can make megabytes long. We have not built that.
No intact batch is lost meanwhile, and the command says why it refuses. `KnownIssueOfTheLastResort` shows it.
