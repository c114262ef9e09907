# B180, B204: a roster file was judged unlike `roster apply`

**Found by** outside tests of 0.6.0.

**How it showed.** SIGHUP refused a late `begin-order`, with a revocation in it, and logged `reloaded`. At a start the same file was not refused: it committed, and stopped the order and all trimming.

**Cause.** Three paths took a roster from an operator. The start's lacked the check of the order's beginning. The reload's took every `FAILED_PRECONDITION` for a file that lags behind.

**Fix.** A start and a reload both call `Engine::take_roster_file`, which makes the checks of `set_roster`. A file lags behind only if it is a beginning of the chain in force. Any other refusal is logged.

**Tests.** `ARosterFile.…`, and the two outside scripts.

## What is left

An outside test of the fix found that a standby and an empty disk know no watermark or floor when they take the file, and so pass it.
The voters should refuse a beginning below a floor that they know. The node must then also give up its proposal, which holds back its watermarks. That was not tried.
