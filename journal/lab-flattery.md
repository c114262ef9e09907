# Where the lab flattered the node

## The problem

`tallyrun-lab member` said that a member needs two cores at the full rate. With `UDP_GRO` turned off in the node, the same node took in a sixth of its load.
So we listed all in which the lab was kinder than a real host, or harsher.

| it was | now |
| --- | --- |
| Every GSO batch arrived in one read. A network card coalesces only what arrives back to back | `coalesced_max` in scenarios, and `--coalesced` in both kinds of run |
| The node saved, spread and trimmed nothing of its own | It has an average member's stream, which its subscriber checks against the receipts |
| Stand-ins sent on when the node asked them to slow down, so one hiccup became [16 s of backlog](one-real-member.md#not-shown) | They keep to its reported intake, back off from its relay's queue as a grant does, and stop pushing when it is muted |
| Links were always 10 Gbit/s, and each block had one batch | Both are options |
| Stand-ins gave no votes | Each votes on every stream every 50 ms, and `--committed` shows that the votes count |
| Nodes ran as root, and forced the socket buffers that they wanted. An installed one got 208 kB | The package raises the limit to the most that a node asks for |

## Choices

**Coalescing.** Turning `UDP_GRO` off by a preloaded library gives only all or nothing. The sender now cuts its GSO batches instead, which gives any number and needs nothing of the node.
The default stays at 64, so that scenarios mean what they did.

**Socket buffers.** We could have taken the capability from the lab's nodes. But the limit belongs to the host, so a run's result would depend on the machine's settings, or the lab would
have to change them. The fault was the package's. A test now holds its limit to the node's largest request, and so the two cannot part again.

**Signing.** Half a million batches a second would cost the stand-ins about ten cores with libsodium. Nearly all of that is the nonce's point, so they take it from a table of sixteen.
That gives the key away, and the keys last for one run. The node's work is the same, unless it one day caches by a signature's first half, which real traffic would never repay.

**The node's own stream** is joined once for all stand-ins, and not 59 times. What one of them is given to relay counts as spread at once, so the node hears of its blocks sooner than it really would.

## Still kind

There is no network card and no interrupt. The kernel's work in receiving is done on the sender's thread, and so is not in the node's cores. Loopback has no delay, so the node holds
little in flight. Stand-ins answer no questions about votes, and sign no certificates.
