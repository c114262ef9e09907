# H8: a payload could keep its block from being mended, or slow the others' starts

**Found by** the outside review of 88358b7.

**How it showed.** A damaged block with sixteen look-alikes of its own beginning was never mended. Payloads full of `TREC` made a restart take 15 s.

**The cause.** Both were searches through payloads. Mending looked backwards for a block's beginning, and gave up after sixteen. A start made two reads at each `TREC`.

**The fix.** A hole begins with a block, so mending follows the lengths from there. If the search fails in a hole that is larger than one fetch, the mender
walks through the hole once, keeping only boundaries. The hash chain still proves every block. A start checks headers within the page that it has read.

**The tests.** `DiskTrouble.NoPayloadKeepsAHoleOfAnySizeFromBeingMended` and `Unreadable.NoPayloadMakesAStartReadMoreOften`.

**The cost.** A large hole with such a payload is fetched more than once. No format changes.
