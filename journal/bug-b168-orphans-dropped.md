# B168: three ways in which a holder lost orphans

**Found by** outside tests of 0.6.0, by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| A holder dropped all beyond 256 MiB of one origin. A lease of a stream of 150 MB/s is 900 MB. | The bound was a constant. | It is an eighth of the disk's free room, and 256 MiB at least. |
| A node skipped to a floor, and erased the only copy of a saved batch without an alarm. | Only a member that had been suspended or passed kept its tail. But floors do not wait for a second site's disk or a backup either. A damaged last block hid the tail from both. | Any copy that has not grown in this run keeps its uncommitted blocks, unless the floor is of their epoch. |
| The largest batch could not be handed back if an entry of the order shared its block. Nor could that block be mended. | Fetches were cut off at 1 KiB above the largest payload, and an entry has up to 48 KiB. | They allow 64 KiB. |

**Why there is still a bound.** A hostile origin can leave orphans again and again, and never take them back. A holder could refuse to go on with that stream instead of dropping them, but its ordered ledger would then stop.
A disk holds a retention of all streams and keeps a sixteenth free. So even a full one has room for the orphans of a 128th of a retention, which by default is eleven minutes.

**Tests.** `Orphans.AllComeBackFromADiskThatHasRoomToSpare`, `Orphans.OnADiskThatWasOutOfUseAreKeptWhenItSkipsToAFloor` and `Orphans.AreFetchedThoughTheLargestBatchSharesTheirBlockWithTheLongestEntry`.
The last checks only the sizes. The test of the bound now has a small disk.

**Cost.** Hostile origins can take half of a holder's free room, and one alone an eighth, until they are removed and the files deleted.
A disk that comes back after the retention may hand back blocks that did commit, if their origin has restarted since. The origin has trimmed them and cannot compare, so it sets them aside with an alarm.
