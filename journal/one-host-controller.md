# One host controller, and a budget for retries

## The problem

At `c2b03ca`, `thousand` fell over after 20 s, into 226,000 repair requests and 1,650 key exchanges a second, and stayed down. It was
[the second time](short-of-cpu.md). The first cure had lengthened the timers that existed then, and later mechanisms brought timers of their own.
Eight mechanisms answered a shortage of CPU, each from a measurement of its own.

Lab runs below are single and shortened, on a virtual machine with 32 cores whose speed wandered by a tenth. Variants were switches in an uncommitted build.

## What had changed

We did not bisect. The flow simulator showed the same storm once it let datagrams gather as the daemon does, and charged for key exchanges, trains received
and hand-overs between threads: 300 members on too few cores made 150,000 requests a second. We found four things that feed it, and did not weigh them apart.

- **`Have` had no grace.** A late relay stops in the middle of a round, and all whom it has yet to reach ask a neighbour. Nothing bounded that but the downlink, which was 4% used.
- **The machine was fuller.** Producers' signatures had doubled the checks, which now take ten cores.
- **A member that knew no usable relay met everybody,** at a thousand key exchanges each.
- **A lower intake was urgent news,** for a thousand members at once, each of which then solved the rates again.

## What we chose

[One signal and one controller](../docs/control.md#a-host-that-is-short-of-cpu), and a budget that all optional work draws on. On half of its cores, a simulated
network of 125 members now makes under 400 requests a second, where it made up to 18,000.

The old throttle could give goodput away: among sixty members its threshold of 7 ms counted the wait that the host had chosen, in turns of up to 8 ms. Now only the wait beyond that counts.

## What failed

`five-continents` on 14 cores, where `c2b03ca` had [0.28 to 0.36](host-backpressure.md) on a slower machine:

| the signal, and what follows it | share | p99, ms |
| --- | --- | --- |
| the mean wait; the uplink, from 16 · 6 · 4 ms | 0.66 · 0.66 · 0.69 | 2,155 · 2,389 · 2,270 |
| the mean wait; only the downlink, from 12 ms | 0.57 | 1,145 |
| the longest wait in each 100 ms; only the downlink, from 30 ms | 0.75 | 1,907 |
| the longest wait; the uplink, from 6 ms, in the report but not the pacer | 0.60 | 1,825 |
| the same, in both | 0.51 | 898 |
| and work is saved first, by the slowly fading worst wait | 0.66 | 990 |
| and from 10 ms in place of 15, with half the gain; then the uplink from 4 ms, with longer blocks | 0.76; 0.70 | 975; 877 |

- **The mean wait** was 2 ms on the median host while a few were starved for 100. Linux keeps a queue for each core, and a block is as late as its last chunk.
- **Saving work by the same figure as the throttle** kept the machine full at any rate: the less was sent, the shorter the rounds became.
- **Doing without the exact delay of our own probes.** We allowed for the host's lateness instead. In `thousand`, 18 of 50 hubs then halved their estimates, and p99 was 4.9 s. So that one stays, in six lines.
- **A budget only for hosts that are usually late.** On a full machine the hubs starve, while the other 950 members are punctual and ask them for more. So it follows the worst wait, and that of most hubs.

## It collapsed once more

The first full run of `thousand`, at `9bd822a`, stood still for 18 s at the start of its load and never recovered: 362,000 requests a second, and nothing delivered to all.
Two shortened runs just before had held. We do not know what made that start worse, but three things kept it down.

- **A standing backlog did not count as lateness.** The wait was taken from the end of the last rest, so a hub that took turn after turn seemed punctual.
- **Punctual members had no budget.** On a full machine every process gets a thousandth of it. That is enough for a small member to ask 380 times a second, and half of what a hub needs.
  Now requests in vain are bounded on any host, and a scan of very many streams' gaps is repeated less often.
- **The thresholds were parts of the round trip,** which the overload made look three times as long. Now they are constants.

The simulator shows none of these: its nodes read their whole socket in every turn, and all wait alike.

## The fixed costs

Cores of all sixty nodes in `five-continents`, from `perf`, about 20 in all: signatures 6.2, the replica store's first touch of its pages 1.9, hashing and encryption 1.0,
the engine's system calls 3.1, its own code with allocations and copies 4.0, the API 2.4. We looked for a design with fewer turns and hand-overs, and **found no gain worth its delay**.

| | cost | p99 |
| --- | --- | --- |
| turns of 3 ms, and storing every 6 (lab) | 5% less for each signature checked | 326 → 343 ms |
| blocks of 100 ms of a stream; of 150 (simulated) | 7%; 11% less | 311 → 343; 380 ms |
| rounds of 30 ms (simulated) | 4% less | 311 → 325 ms |

We had guessed that turns were the cost. It is mostly the first touch of each peer's and each stream's state in a cold cache, once for each train.
So only a late host pays in delay for fewer, and the aim of 0.6 of the CPU is **missed**: what no batching removes is already half. [A finer measurement](a-cheaper-node.md) later found more.

Among a thousand, an idle origin's turn no longer visits its relays, chores wait for the next turn, a brief status skips the other streams, and small freed memory stays for 30 s.
`tests/costs` counts what a batch and an idle second cost.

## What is left

- **228 members on a full machine** (2 or 3 of 32 cores idle) had shares of 0.73 and, at `4118ebe`, 0.91, with a p99 of 3.3 and 2.9 s. The lab itself ran late in both. At half the load, 10 cores
  were idle and nothing was given away: 0.99, no refusal, 286 ms. Simulated at the whole load on 16 cores, they have 0.64 and 4.9 round trips. Lowering the intake by the hubs' lateness, in place of the
  uplinks, gave 3.6, but cost sixty members a third of their goodput. Blocks that grow only with the stretch gave 2.8, and cost sixty a tenth. Stretching only blocks under 64 kB gave 3.8 and cost nothing, in one noisy run. None was kept.
- **Forgetting a short spell of lateness sooner** made both of those networks later while they were short of CPU, so a stall still shows for ten seconds.

## Tests that became weaker

A second reader compared the tests with those of `c2b03ca`, and found three that had become weaker. They are restored, except that the usual turn, also into a shallow buffer, is now 3 ms on purpose.

**A calm run asked for a repair,** on 8 of 24 seeds. A relay's own first hops stopped its round halfway, for up to half a round trip; those who had the round told their neighbours, who took it for lost.
We had meant to make the receivers more patient, which would have slowed every true repair. Instead, first hops may get ahead of a round only by what receivers allow for reordering. At `fa35808` none of 100 seeds asks, where 27 did.
Sharing the uplink equally did that too, but cost more: on 80 drawn networks the mean p99 went from 1.202 round trips to 1.211, against 1.207.
