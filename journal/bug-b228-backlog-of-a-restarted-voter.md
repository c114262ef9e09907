# B228: restarted voters passed a member that was within the lag

**Found by** outside tests of 0.6.0, as a lead from reading. It is real.

**How it showed.** Eight simulated members had a longest lag of 500 kB, and one was away and lacked 400 kB. Three voters kept 2 MB of another stream for exempt consumers, which the others had long trimmed.
Those three were restarted, and all erased batches that the absent member lacked.

**Cause.** A voter counted its backlog from its own floors. After a start it has signed none, and the one that it has taken is held back by its consumers. So it counted 2.4 MB, and gave up four fifths of every stream's backlog.
It repeats the others' floor in its next list, but that list already has the false ones. Without a start the error was smaller, since a voter's floors can be a round behind.

**Fix.** The backlog counts from what a weak quorum's floors have reached, if that is further. A voter passes nobody by bytes until it has counted those floors.

**Test.** `LongestLag.InBytesLeavesOutWhatRestartedVotersKeepOnlyForThemselves`, which fails without the fix. It was not tried on real nodes.

**Cost.** After a start, a voter applies the lag in bytes up to two leases later.
