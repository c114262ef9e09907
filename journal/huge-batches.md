# Why a huge batch stood still

## The problem

The audit saw a 16 MiB batch hold up its stream for 146 s. We blamed seven copies through one uplink, sent such tails through the relays
again (606ace1), and did not see it again. But seven copies take only 24 s at the audit's 40 Mbit/s.

## Reproducing it

A hundred simulated storms of kills, pauses and partitions around a 16 MiB batch all ended within 26 s of the last fault. That
was the wrong experiment: the audit also overloads the network. With the seven other origins filling it, and batch, links and memory
at an eighth, 21 of 30 storms took 57 to 98 s, mostly until the others' load had ended. The origin's fair share would take 27 s.

## Four causes

Seconds from the last fault until all members have the batch. Each row adds to the one above; a dash was not run.

| | storm 6 | 15 | 2 | 11 |
| --- | --- | --- | --- | --- |
| before | 70 | 98 | 57 | 62 |
| 1. The backlog counts as demand | 10 | 96 | 58 | 66 |
| 2. The block lives on the allowance, and 3. the origin puts off all requests for what is still going round | 8 | 18 | 74 | 90 |
| 4. Nobody counts as behind for it | - | - | 27 | 29 |

1. Demand was what clients offer. Once the batch was admitted it was nothing, and so was the origin's fair rate.
2. With little memory (odd storms), the block filled the share of all streams. Its live chunks were then dropped, and each member fetched
   them from the origin. Now the one favoured block counts against the allowance first.
3. The origin refused requests only for what it had not yet read for the second round. What waited in its dispatcher it served to everyone: 13 MB of
   repairs for a batch of 2 MB. Fixing this alone made things worse, which showed the next.
4. Members took the missing bytes for their own backlog, and halved their intake. That slowed the very stream they were waiting for.

All are in 80fe879. `HugeBatch.SpreadsSoonAfterTheLastFault` keeps six of the storms, and allows twice the fair share's time. Whether these were
the causes of the audit's 146 s we cannot prove; they are what the same conditions produce.

## It came back once

At `0b4fcd9` the audit (seed 802) saw a 16 MiB batch take 147 s, where 120 are allowed, on a machine with three times more work than cores. The origin went on saving all that time, so it was not sending
the tail round again: that closes its gate. In nine traced runs, six of them confined to one core, it did so whenever it had restarted, so **we have not reproduced the failure**. The traces showed three things.

- A round began wherever the second asker happened to be, and nothing before that could ever go round. That is mended, but we cannot show that it was the cause.
- A request of under four datagrams never starts a round, and a late host asks for as little as two.
- On a starved host a round goes at the origin's fair rate, which was 100 to 200 kB/s. That alone takes 80 to 160 s.

[Much later](bug-h3-gathered-twice.md) a trace showed an origin that went on saving in just this way: its round had ended on a read that came too soon after its restart.
