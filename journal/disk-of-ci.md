# The disk that CI needs

**How it showed.** CI failed on ddfdbda8 after 70 s, in all five builds at once. The first build's log ends in the middle of a line, and two steps could not
even write their times. The machine had 6 GB free, since earlier checkouts were still on it, and one run of `.ci/run` left 18 GB.

**Where it went.** 11 GB were the build with AddressSanitizer. Its largest program had 552 MB: 143 MB of relocations, which only a position-independent
program needs, and 160 MB of line tables. Each object was there twice, once in its archive. The two earlier releases kept 1.3 GB of objects that nothing reads again.

**What changed.** Sanitized programs are linked with compressed line tables, from thin archives. A build of an earlier commit drops its objects.
No object file changes, and no shipped program does. The builds now take 14 GB, of which 8.5 are that one. The real cure was to delete the old checkouts.

**What did not work.** `-z pack-relative-relocs` takes another 28% off a program, but the C library refuses what mold 1.10 makes of it.
`-no-pie` would do the same, but then the sanitizers would test a program that is laid out unlike the shipped one.
