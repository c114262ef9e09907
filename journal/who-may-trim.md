# An origin only proposes a trim

This design has been replaced by [floors](proof-in-place-of-hearsay.md).

## The problem

A checkpoint was an order. A replica trimmed below it, or jumped to it if it lay ahead, and did not even check the signature if the
origin itself had sent it. With nothing but its own key, a fifth member did this to four real nodes:

- It erased its stream everywhere, inside the retention and past named consumers, with an unsigned checkpoint one byte beyond the end.
- It paid one ledger and then three others with the same sequence. Then it moved the first ledger's node onto the other history, with a
  checkpoint that carried that ledger's own mark. Every ledger read on, the block that proved the fork was gone, and no alarm was raised.

Both had one root: the retention, the consumers and the members' progress were all judged by the origin, for everybody. The twelve
`FalseCheckpoint` tests all fail on the old code.

## When a replica may trim

Its own retention and its own consumers are easy. The hard part is the member that is away: an origin can sign without waiting for it,
and a replica hears nothing of a third member's progress in that stream. Only the last option was built.

- **Retention and consumers only.** An absent member then loses batches for good. It also lets a fork hide: give two sides chains of
  different lengths, have each trim at its own end, and no two signatures of one height are left.
- **The origin collects signed confirmations.** They would be proof for anybody, but sixty signatures make a checkpoint of 230 bytes one of 4 kB,
  which every member fetches of every stream. That is the work of certificates, which can spread the cost over all streams.
- **Every replica asks every member.** One letter lists heights for many streams. It needs no signature, because nobody passes it on.

Heights are enough, without hashes. If nobody trims at a height that another has not reached, then of any two members the one that
trimmed further has a seal in its checkpoint, and the other has a block or a checkpoint of that height. The fork is still provable. That
needed one addition: a node now also sets its checkpoint's seal against another's, where it used to look only at blocks.

Sixty engines on simulated disks, 10 ms apart, each saving one small batch a second with a retention of 10 s, over 30 s:

| | sent by a node, everything counted | a replica keeps a batch for |
| --- | --- | --- |
| before | 52.1 kB/s | 12.6 s |
| with confirmations | 58.2 kB/s | 13.9 s |

That is a checkpoint every 4 s, the most that an idle network signs. With the default retention there is one every ninety minutes. The
cost of a round grows with the square of the members, and was not measured for a thousand.

A pending checkpoint is not stored. So a stored one means "this node has checked it and trimmed there", which is what a jump needs to hear.

**The clock** is the node's uptime over all runs, with some sixteen snapshots of the replicas' heights. Counting from the checkpoint's
arrival would need no snapshots, but doubles the retention. The wall clock can be stepped.

## When a node may jump

An intact node never needs to: nobody trims what it has not confirmed. A new or wiped one does, and takes the word of f + 1 members for
one and the same checkpoint. A height would not do here, since the origin could supply another history of that height.

That rule alone never ends if most members lose their disks together, which we promise to survive. And from outside, "everybody lost it"
looks exactly like "the origin made it up". The difference is in what each member knows of itself. So a member says whether it may have
missed data, and fewer words suffice only if every member that is heard has either trimmed the gap or says so.

## Wrong guesses

- *A node that holds nothing of a stream has nothing to lose.* But then an origin can begin its stream at a different point for each member.
  It also failed the other way, in seed 9970: a newcomer fetched two blocks from a rewound member, so held something, and from then on each
  of the two kept the other from jumping. Now it is being new that counts, until the node has once been level with that origin.
- *A node knows when it has lost data.* Not after a [short rewind](short-rewinds.md). In seed 20830, a network of two, the rewound member
  waited for ever. Such a node now gives in under the same rule, but only once its own retention and consumers let it drop all that it holds.
- *A member confirms the checkpoints that it has.* One that was away never gets the last checkpoint of a dead origin, and held up
  everybody for ever. It now confirms all that it has synced, if its consumers have read it.
- *A pending checkpoint is harmless.* In seed 1428 both members lost their disks, and a checkpoint that one had just fetched outlived the
  history that it belonged to. It then proved a fork against the new one. One that is not on the chain is now dropped when its origin starts.
- *Each node's own clock, without exception.* A wiped node fetches a whole retention of old blocks and would keep them for another, so
  replacing a disk would need one of twice the size. For that one retention it follows f + 1 members that have trimmed.

## What is left

Marks have eight bytes, so an origin that grinds four billion signatures can make two blocks look alike to a cursor. And the words about a gap
are not signed, so they cannot be shown to anybody later. Certificates, with full hashes, would settle both, and replace the second rule for jumps.
