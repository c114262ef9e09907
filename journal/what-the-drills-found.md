# What the operator's drills found

The operator's guide is run by a test, with real nodes and small real disks. Writing it found three faults that no other test had.

## A trimmed stream's room was not freed

The drill fills a member's replica disk of 8 MiB with one origin's batches, and shortens that origin's retention. A minute later the
member still could not store a byte. Streams share segments, and a few small blocks of the other origins kept the segment alive. The
same would follow the removal of a member, for good: nobody can sign a checkpoint for its last day of blocks, and they are spread over
all of that day's segments. We had assumed that all streams are trimmed in step.

Only the last option was built.

- **Tell operators to agree on one retention.** It does nothing for a removed member.
- **Punch holes.** It needs no free room, but frees only whole pages, and makes a segment's size and its scan mean something new.
- **Always copy out of sparse segments.** Origins trim at different moments, so every segment is sparse shortly before it empties, and
  a healthy node would write a good part of its data twice.
- **Copy only once the disk is four fifths full**, from the sparsest segment first. A copy is written like a mended block, so the format
  and the argument about crashes stay as they were. The unchanged drill passes, and so did 4,000 seeds of the store's model test with
  copying after every step. It cannot help a disk that has no room for the blocks to be copied.

## A full replica disk looked healthy

Such a node delivered nothing more from the others, while `tallyrun status` said "Yes, all 5 members". Only its log told. Status,
a metric and an alert now say so.

## The doctor failed every IPv4 network with DNS names

With a name in the roster, nodes leave room for an IPv6 header. The probe did not, so its echo came back in two pieces, and it advised
an MTU of 1480. It now counts as the nodes do.
