# S3: a member exhausted another's memory

**Found by** the outside review of 88358b7.

One rule mends all four ways: **whatever a peer makes a node hold or do is charged to it, at its true cost, until it is freed or done.**

| how it showed | the cause | the fix | afterwards |
| --- | --- | --- | --- |
| 1.6 MB of requests for single bytes ended a node. | An answer was counted as 257 bytes, but was a part of the 16 MB block that had been read for it. | An answer is a copy of just its bytes, whether they come from the store or from a block that is still arriving. | 126 MB resident, of 375 |
| One request drew an answer and a refusal for each of 250,000 crumbs. | Only the request was charged. | Each hole must be paid for by the bytes before it, and a range gets only so many answers as the smallest blocks would need. | 20 requests draw 0.5 MB |
| A member restarted its stream again and again, and its blocks piled up with the workers. | A restart ended the count of the bytes, but the jobs kept them. | `delivering/checks` owns the bytes, and frees them when they are voided. It also charges what a block takes once it is parsed, up to three times its size, which nothing had counted. | 42 MB of 192, after 1.1 GB were sent |
| Notes that named old blocks piled up look-ups. | Any other note cleared the mark that one was under way. | `engine/peer_jobs`: every read that a note or message begins waits in its sender's own queue, and a full queue shuts the sender out. A note's lists are bounded where it is parsed. | 47 MB of 192 |

An append of over 4 GB, which aborted, now goes in steps (`Appending.MoreThanASegmentCanAddressGoesIntoSeveral`).

## Where each thing is charged

| a peer sends | the node holds or does | the bound |
| --- | --- | --- |
| a key exchange | 50 kB, a signature | 128 callers, 10 s and 8 KiB each; six sessions a member |
| a datagram | its place in a read | 65,507 bytes; the receiver's queue, and what it lends, in bytes |
| a probe of `doctor` | an echo | `net/echo_ration` |
| a fan-out or a repair | a piece and its gap | its bytes and 256 more, in the reassembler's share; the fullest stream is pushed out first |
| … that ends a block | a candidate, and who sent which part | the same share, until the block is stored or voided; the list of senders counts too |
| … that is checked | jobs, and the parsed block | 64 jobs a stream; an eighth of custody's memory as a pool, an equal share of as much again, and one run of any size when nothing before it is charged |
| … that proves false | digests of its parts | twice as many as the stream may have gaps |
| a first hop | a place in the relay's queue | its bytes and 128 more; `relay/policer` shares the queue out |
| sent, have, holdings, a claim of length | gaps | 65,536 among all streams, but at least 256 each |
| a receipt, a lack | nothing new | they change only what this node sent or asked for |
| a request | a read, an answer, refusals | the repair server's share, half of it at most for one member; eight reads a member with the workers; a quota for each request, and 320 bytes of answer for each further hole |
| a probe, a message to carry | an echo, a datagram | `Conduct::allows_control`; one datagram is held for each addressee |
| a heartbeat and its note | the last of each | 1,200 bytes; 64 consumers in an attestation; 44 notes a heartbeat, or one in 15 ms if that is more; none is heard while 32 of its sender's jobs wait |
| a question about a chain or an incarnation | reads and a hash | a ration for each heartbeat; one job with the workers, and 16 in all |
| a reply with a seal | reads, a hash, a signature | the same, in a queue of its own |
| a fork, confirmations, an endorsement, a digest | signatures | 36 for each heartbeat |
| a request for a fragment | an encoding, 8 fragments | 1,024 for each heartbeat, and 246 kB of fragments |
| fragments | an unfinished document | each document's largest size; 8 MiB for all, [besides checkpoints](bug-large-checkpoints.md), beyond which whoever holds most loses one; that is checked with every heartbeat too, since a sender that never filled a window got past it |
| a floor | its signatures are checked | once for each holder, stream and lease, in the holder's queue |
| a proposal | the last one, and a read | one read for each origin at a time |
| anything, after its removal | four messages a turn | only a request for rosters is heard, and answered at 64 kB/s |

Not counted: what a running job reads, which is two blocks at most for each thread; and the part of an answer that has left, until its
last byte has, which is under 1 MiB for each member. A run that is checked although the pool is full may take 5 MB more than its 16.

**A fifth way,** found by a second reader. A valid block of 16 MB could hold 239,000 batches, and is three times as large once parsed: for its check, for each question
about it, and for each subscriber, whose response then copied it twice more. Among honest large batches, it took a node from 134 to 273 MB, of 192. A block now has at most 16,384
batches, which is more than fit into the megabyte at which an honest origin closes one, and a response is copied in pieces. That left 173 MB. The test is
`Block.IsMalformedWithMoreBatchesThanANodeCanAffordToParse`. It narrows the format of blocks, but no honest node has written one that it refuses.

**The tests.** `GreedyMember.…`, `GreedyHolder.…`, `Answers.…`, `Archives.HandOutBytesThatDoNotKeepTheirBlockAlive`,
`HostilePeer.CannotHandOverAMessageThatNoHonestOneCouldSend`, `SmallReassembler.CountsTheListOfABlocksSendersAsMemory` and
~~ANote.MayNameNoMoreConsumersThanANodeCanHave~~.

**On real nodes.** `tests/hostile` takes a member's place, with a true session, and sends to a node as fast as that reads. It draws every kind of frame, message,
heartbeat and note from its declaration, so that a new kind is sent too, and adds the floods above, false bytes where honest streams go on, and an outsider's garbage, altered datagrams and replays. The node
has the least memory limit, and its peak resident size must stay under 96 MB. Three honest streams must flow during each flood, and be read exactly as saved.
`HostileFlood.…` fails without the reassembler's limit, the relay's, the repair server's, the copy of an answer, the bound on checks, the ration of messages, or the replay window.

**The cost.** A repair's bytes are copied once more. A member that catches up has eight reads under way at a holder, and no longer any number.
No format changes, but a control message of over 1,200 bytes, which no node ever sent, is now malformed.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
