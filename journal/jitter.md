# Telling jitter from a queue

## The problem

With 20 ms of jitter and 2% loss, an independent client saw goodput fall from 9.1 to 0.02 MB/s in ten seconds. The simulator gave `jittery` a share of 0.48.
The [link estimate](measuring-capacity.md) took any delay above 8 ms for a queue, read what it was sending as the capacity, sent less, and saw the same
delay again. Random loss beside that delay passed for an overflowing buffer. Both errors only ever lowered the estimate.

## What we tried

Simulated, one run each. *Saturated* is `jittery` without loss, at 2 MB/s a site; without jitter it scores 0.95.

| step | `jittery` | saturated | verdict |
| --- | --- | --- | --- |
| Widen the tolerated queue by the noise | 0.93 | 0.88 | Not enough. Delay cannot be negative, so noise also lifts the mean, and the link always looked busy. |
| Subtract the usual delay as well, learn the ambient loss sooner, and wait less for a lost probe | 1.00 | 0.94 | Kept. |
| Subtract a fifth more | 1.00 | 0.95 | The worst window's p99 rose from 407 to 724 ms: a real queue is seen too late. |

The noise is the mean *zigzag*: the smaller of two successive steps in opposite directions. A queue that grows or drains has none, so a collapse is not learned as noise.
Loss counts beside a queue only if it is four standard deviations above the ambient.

On a busy path that keeps packets in order, each waits for the slowest before it, and the noise turns into a steady offset. Nothing passive tells that from a
queue. So we use the experiment that already finds TCP: yield enough to drain it twice. If a short delay remains, it is the path's, and the estimate is put back.
In the unit test's model, 19 ms of offset left 4% of the link without this, and over 95% with it. A longer steady delay still counts as TCP's queue, beside which we keep half.

Jitter that reorders cost 14% of the uplinks in chunks fetched again after 6 ms. Where datagrams overtake each other, gaps now wait for the jitter too: saturated, 0.83 → 0.93.

## What failed

| we guessed | what happened | now |
| --- | --- | --- |
| A queue never zigzags. | Our own bursts do, when the rate is above the link's. The noise grew, hid the queue, and the rate climbed on. `df5bd1b` shipped with only half of the cure, and a 16 Mbit/s uplink was later seen to settle at 31, with 48 ms of "jitter". | Nothing is learned while the rate is on trial. On a used link the jitter is at most six times the gap between probes sent together, to which our own queue adds nothing. |
| A drain lasts until the experiment is over. | Noise ended each drain early, and each lowered the estimate a little: to a third in twelve seconds. | A delay that jitter can explain lowers it by only 0.2% a sample. |
| So let no short queue lower it faster. | With 10 ms buffers, `eight` went from 0.89 to 0.87. | Only where there is jitter. |

## In the lab and on separate machines

In the lab, one run at `bb7e46c` on a busy machine: share 1.000, nothing refused, no violation, p99 561 ms, but 814 ms from the offer, where 750 is wanted. In one second, saving fell by a fifth and
goodput by two fifths, and the backlog took five more to clear. We did not find the cause. The simulator gives 444 ms from the offer.

`jittery` on twelve one-core virtual machines at MTU 1500, with up to 40 ms of jitter on each round trip, 2% loss each way, and uplinks shaped by `tc tbf`. One run, of a build
between `df5bd1b` and `bb7e46c`: share 0.998, nothing refused, no violation, p99 718 ms, and 739 ms from the offer. The worst window's p99 was 1.6 s. Clocks were compared across
the jitter, so the latencies are rough, and the machines' speeds vary.

## Still open

A buffer that is shallower than the jitter never shows its queue, and is found only by loss. `tallyrun-sim random --seeds 27` (12 ms of buffer, 15 of jitter, 2.5% loss) has a share of
0.82 and a p99 of 2.7 s; it had 0.09. Jitter on a member's own access line delays all probes alike, and is tested only in the unit test's model.
