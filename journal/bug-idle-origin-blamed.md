# A member that had restarted was blamed for pinning the log

**Found by** a tester of the operator's tools.

**How it showed.** A node restarted, and saved nothing for a retention. The others' status said that their log was kept for it, and an alert was about to fire.

**Cause.** Its epoch block was past the retention. But no checkpoint stands after a block without batches.

**Fix.** Nobody is named until the first batch after the base is past the retention.

**Test.** `Watermarks.NameNoOrigin…`.

**Cost.** One read of a block before anybody is named.
