# A slow link made a node skip batches below the governors' floor

**Found by** an outside test of the core.

**How it showed.** A member whose ledger was up to date missed three batches, and the governors then signed a floor after them. Over 8 Mbit/s the first, of 15 MB, took longer than a lease. The node jumped to the floor, and its ledger got `TRIMMED`, while all peers served those batches for another hour.

**Cause.** The trimmer took a lease without a whole block for proof that nobody had it. [An earlier fix](bug-omitted-behind-a-black-hole.md) had ended that for omissions, but not for an empty or fully read copy, nor for damage.

**Fix.** One rule: on the governors' word, a node gives up nothing that a peer still offers, and nothing while it is cut off or a peer in touch has yet to answer. Below such a floor, a member's word now names the first sound stretch of its copy. Its older fields could not serve, since they say nothing of what lies below a floor.

**Test.** `AnEmptyCopyThatGetsOnlySmallPackets.…`, which fails without the fix. The `SkippedBatch` tests, one of `LastResort` and one of `LateDisk` had made their skip by this very bug. Now the holders have trimmed, or are out of touch; the assertions are the same.

A tester of the fix found that a wiped origin still skipped its own batches. It now fetches them if a peer offers all up to the floor: `AWipedOrigin.…`. A part is of no use to it, and a restart in the midst of that still skips to the floor.

**Cost.** Two more fields, sent only below such a floor. A liar can offer what it never supplies, and so hold that stream at that node until it is suspended. The node's warning names it. No time-out can tell it from an honest holder behind a slow link.

A holder that is out of touch is not waited for: the floor is the governors' decision to go on without what cannot be had.
