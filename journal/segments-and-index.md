# Shared segments, with the index on the disk

## The problem

A node stores up to 999 interleaved streams, and must read any of them by byte offset (repairs) or by sequence
(subscribers). Nothing is trimmed while a member is away, so a store may grow for hours, yet memory may not, and a restart
must stay fast.

## Options

Only the last was built; the others fell on paper.

- **A file for each origin.** No index is needed, but each background sync becomes a thousand.
- **Every block's entry in memory.** At 40 bytes a block and 2,000 blocks a second, that is 288 MB an hour.
- **A table at the end of each full segment.** Memory holds one 104-byte *run* for up to 128 consecutive blocks of a stream, or [more in a large store](bug-index-outside-the-limit.md),
  in a segment, and a read of old data costs one more small read.

The index is small, not constant: at least one run for each stream in each segment. Segments grow with their store to slow
that, but 999 streams of 1 kB blocks still take about 3 MB of memory for each GB stored.

Damage needs no list of its own. It is whatever lies within a stream's extent and in no run, so a flipped bit, a truncated
file and a missing one are the same case.

## Mending by the chain

Checking the origin's signature on a refetched block is not enough: a holder that missed a fence may have another block of
that height, validly signed. The block after a gap names the hash of the gap's last block, so the store mends backwards and
takes only what that proves. For the same reason a block's hash covers its signature; otherwise a relay could spoil the
signature of a block in the middle of a run, where nobody checks it, and honest holders would later be blamed.

## Measured

`tallyrun-store-bench`, one writing thread, the stores alone, on a busy 32-core machine. Reopening had a warm page cache.

| workload | result |
| --- | --- |
| origin log on tmpfs, 2 MiB blocks, each synced | 2,117, 2,217, 2,227 MB/s |
| replica store on tmpfs, 3 streams, trimmed as it goes | 2,204, 2,126, 2,442 MB/s |
| reopening that store, 2.2 to 2.3 GB | 31, 30, 53 ms |
| reopening an origin log of 540 to 610 MB on ext4 | 45, 50, 41 ms |
| 999 streams of 1 kB blocks on tmpfs, a sync every 2,000 blocks (one run) | 7.8 ms for each 2,000; the process peaked at 24 MB, with a 16 MiB cache |
| loading a roster of 1,000 members (one run, by hand) | 12 ms from TOML (263 kB), 2.6 ms from the canonical form (116 kB) |
