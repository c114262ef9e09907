# Check a roster, then parse it

## The problem

A step of a chain of rosters says only what changed, so 157 bytes can stand for a roster of a megabyte. The parser checked each step against the one
before, which looked safe. But a chain's first roster vouches for itself, and only afterwards did anybody ask whether it was this network's. At `c2b03ca`
one member sent 1,057,449 bytes, and all four other nodes, limited to 1.5 GB each, died of `bad_alloc` within 4 s.

## The options

Only the last was built; the others fell to an argument.

| option | what is left |
| --- | --- |
| Refuse a chain that begins otherwise than ours. | It stops that attack. But to learn a step's digest the node must still expand and hash the whole roster, so replaying a long true history costs it 2 ms for each 472 bytes among a thousand members ([measured before](governing-the-roster.md#where-the-chain-lives)). And whoever once held a quorum, such as a network's only founder, can branch off there and sign the same bomb. |
| Share unchanged members between versions. | Memory is bounded, but not the time. |
| A budget for each document. | Any number is too small for some honest chain, or large enough to hurt. |
| **Sign the step as it is sent.** | See below. |

A roster's digest now covers its parent's digest and the bytes of its changes. So one pass splits a document into steps, hashes them, checks their links and
skips those that are known. A step is expanded only once a quorum of its parent has signed those bytes, and nobody else's signature is verified before that.

That leaves former governors. Since a digest covers all steps before it, one signature check vouches for a whole branch without reading it. So a branch is expanded
only as far as the last step that *our present* governors have signed, which is all that could ever overrule us, and at least one step, which proves the conflict.
The price: if the other side of a conflict has changed its governors, a node's `rival.toml` ends there, and the rest must be fetched from that side.

## The other parsers

Blocks, seals, checkpoints, saved numbers, cursors, custody's messages, manifests, segments and records were read for the same flaw. Each count is bounded by the bytes
that are left or by a small constant, and none expands. `ApplyRoster` had the bomb too, through the history in its text, and now reads that against the roster in force.
It still gives an operator's 4 MiB to a TOML parser. Files on the node's own disk, and those given to the commands, have no chain to be judged by, and are expanded whole.

Every fuzzer now fails if its target holds more than 64 KiB and 200 bytes for each byte of input. With the check of the first roster taken out, the roster's fuzzer
fails on its own example. The fuzzers do not bound time.
