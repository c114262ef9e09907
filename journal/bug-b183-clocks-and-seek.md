# B183: two ways in which a wrong clock still misled `Seek`

**Found by** an outside reading of 0.6.0's journal. Both were then shown with whole nodes in simulated time, and not on real processes.

## A clock that went back with the disk

**How it showed.** An origin's whole log was trimmed, and it lost its disk. While it was away, its peers' disks were replaced in turn. It came back with its clock an hour behind. `Seek` for a time just before its last old batch named a position, so `tail --since` did not say that this batch was trimmed.

**Cause.** [The peers keep that log's last time](bug-wrong-clocks.md#after-a-lost-disk) for the origin, but nobody could tell it to a peer with a new disk.

**Fix.** What is trimmed was saved before now. So a peer that has no time for a stream which is trimmed whole takes its own clock's, when the origin starts. The origin takes the highest that more voters name than may lie, as before.

**Test.** `Seeking.HidesNoTrimThoughNoVoterHasKeptTheTime`.

**Cost.** After such a start, `tail --since` says "may be trimmed" for any time before that start. Peers on 0.6.0 do not help.

## A time far ahead

Open, and not built. Once a batch has a time far ahead, every later block's `latest` has it too. When that batch is trimmed, `Seek` leaves the stream out for good, and the reader begins at the oldest batch. It gets more, never less, and `tail --since` still prints the right lines, with a needless notice.

| option | why not |
| --- | --- |
| `Seek` disregards a `latest` that lies in its node's future. | A node whose own clock is behind then skips batches in silence. It sees just what it would see here. |
| The origin lowers `latest` to its clock at a start. | That undoes the fix above. |
| The origin lowers it once a quorum's clocks agree. | It is right unless most clocks are behind, as on one host. It needs the voters' clocks in their notes, and blocks that are kept with the false time then break the search. |

Each trades an answer that is too early for one that can be too late.

**Test.** `KnownIssueOfATimeFarAhead.…`, expected to fail.
