# What one real member needs

## The problem

A bank buys one machine, but the lab measured sixty small nodes, or three large ones that shared 32 cores. Sixty at their true rates would move 40 GB/s. So one node is real,
and [its peers are stand-ins](../docs/lab.md#one-real-member). The aim was 3 cores, and 20 ms added at p99.

## Every run

A virtual AMD EPYC with 32 cores, otherwise idle: 470,000 to 520,000 signature checks a second. No run had a violation. All but one are **shortened**. The first was just before
`08f4af0`, the others between `4e1e1f5` and `6bdba23`.

| replicas | scored, s | in, MB/s | out, Gbit/s | cores | delivery p99, max, ms | relaying p99, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory | 13 | 694 | 10.0 | 1.87 | 8, 10 | 3 | |
| memory | 20 | **556** | **5.1** | 2.58 | **15,176, 16,391** | 226 | just after the five minutes below |
| memory | 20 | 688 | 10.0 | 2.25 | 13, 22 | 5 | seed 2 |
| memory | 15 | 695 | 10.0 | 2.10 | 10, 15 | 4 | |
| disk | 40 | 372 | 12.1 | 1.74 | 64, 89 | 3 | the disk wrote 463 MB/s by itself |
| disk | 300 | 74 | 10.6 | 0.94 | 10, 53 | 3 | it wrote only 92 MB/s; the longest pause was 56 ms |
| disk | 20 | 372 | 12.1 | 2.06 | 85, 104 | 5 | `--in 370` |
| disk | 20 | 372 | 12.1 | 1.73 | 9, 28 | 3 | the same, with whole pages |

Of 2.1 cores, verifying took 0.64, sealing 0.54, the engine 0.34, the subscription 0.22, opening 0.21 and storing 0.12.

## Whole pages

On the disk, the storing thread was mostly found waiting in `ext4_block_write_begin`. A spare segment is old and no longer cached, so a write that ended within a page made the kernel read that page
first, behind all the writes of a sync. A write into a spare now fills its last page with zeros.

## Not shown

- **Five minutes at 690 MB/s.** This shared disk wrote between 92 and 982 MB/s, and was at its slowest for the long run.
- **Why one run fell behind.** Storing took six times its usual CPU, as when [a virtual machine touches memory for the first time](full-rate.md). Stand-ins do not slow down when the node asks them to, as
  real origins would, so it could not catch up.
