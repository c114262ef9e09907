# B215: a wiped node never got the order of a large network

**Found by** outside tests of 0.6.0, among 700 members.

**How it showed.** While batches kept coming, a node on an empty disk got no cut. Once it had one, it fetched earlier pages about as fast as new ones were made.

**Cause.** Voters vouched only for cuts of their open page. That has 32,768 counts, so from about 650 members on it is full before the second question comes. Earlier pages were asked for one a tick.

**Fix.** For a cut of one of its last 64 full pages, a voter gives that page's digest, and serves it. Every member ends its pages at the same cuts, so their answers agree. A node asks for the next earlier page as soon as it has filed one.
No message changes, and a node of 0.6.0 takes such a page too.

**Test.** `CutLog.VouchesForACutWhosePageHasFilledSinceAPeerHeardOfIt`. Four real nodes, one of them with the id 9,000, pass too, but did so before this fix, on a busy machine. It was not run again among 700, and the speed of fetching was not measured.

**What failed.** A test of whole engines with that id did not finish in minutes, and was dropped without finding out why.

**Cost.** 64 digests in memory.
