# B180, B204: a roster file was judged unlike `roster apply`

**Found by** outside tests of 0.6.0.

**How it showed.** SIGHUP refused a late `begin-order`, with a revocation in it, and logged `reloaded`. At a start the same file was not refused: it committed, and stopped the order and all trimming.

**Cause.** Three paths took a roster from an operator. The start's lacked the check of the order's beginning. The reload's took every `FAILED_PRECONDITION` for a file that lags behind.

**Fix.** A start and a reload both call `Engine::take_roster_file`, which makes the checks of `set_roster`. A file lags behind only if it is a beginning of the chain in force. Any other refusal is logged.

**Tests.** `ARosterFile.…`, and the two outside scripts.

## A standby, or an empty disk

An outside test of that fix found that these know no watermark or floor when they take the file, and so passed it.

Now the voters judge a beginning too (`ordering/beginning.cpp`). They refuse it if a floor has passed it, or the watermarks of all members that floors wait for. The node that proposes it applies the same test at each tick.
It then gives the proposal up and says so, since that would hold back its watermarks for good.

A voter cannot go by its own watermark, as the operator's node does. A beginning is sound while one member's consumer holds its batches, and all other watermarks may have passed it by then.

**Tests.** `ARosterFile.ThatComesTooLateIsRefusedOnAnEmptyDiskToo`, and `ALateBeginning.IsTakenWhileAConsumerHoldsItsBatches` for the opposite mistake.

## What is left

An archive of 0.5.0 still ends with "malformed block" when the order begins. A node cannot refuse it with a better message: its `FetchBlocks` has the same fields as that of 0.6.0, which must go on working.
