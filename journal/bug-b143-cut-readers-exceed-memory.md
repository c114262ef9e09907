# B143: sixteen readers of a cut took a node beyond its memory

Two outside tests found two ways, both within the API's limits.

- A request's cursors may name any member. Unpacked, a megabyte of them took over ten, in several copies, and was charged to nothing. `ReadCut` now pays from the budget of `Subscribe` and `Commit` for as long as it keeps them, and keeps one copy. When that is spent, it gets `UNAVAILABLE`, and the libraries try again.
- To find whose turn it is, a resumed reader read the next block, and kept it until its turn came. It now drops that block, which costs one more read for each resumption.

Tests: `Flood.OfCutReadersWithHugeCursorsIsRefusedInTheEnd` and `Cuts.AreResumedWithoutKeepingABlock`.
