# When a link collapses

## The problem

A link that loses two thirds of its capacity overflows its buffer within 20 to 90 ms, long before any rate can follow. Batches in flight were
1 to 2.3 s late, so the last window before each change of `drift` failed, and `recovery_s` was infinite. Steering faster cannot help those
batches: they are on their way already.

## What we chose

- **An uplink.** Its relay gives back all that it sent since the link was last known to be clear, and its queue too. Origins keep finished
  chunks for a round trip, and send them through others. A chunk that arrives behind its successors gets a head start in a relay's queue,
  which needs no word on the wire. For a moment the relay reports a long queue, and sends well below its first estimate.
- **A downlink.** Its member asks the relays to only *tell* it what they send, for one round trip, and fetches that from its neighbours,
  oldest first, at the link's rate. The origins slow down to 35% of the link until it has caught up. Relays oblige at most a quarter of
  their receivers, or there would be nobody to fetch from.

## What each step gave

Simulated, on the sixty sites of `drift`, as the mean of six to eight seeds. The figure is the part of the batches, saved in the two seconds
before the drop, that took over two round trips. The score allows 1%. Smaller changes lie between the rows.

| | late |
| --- | --- |
| Eight uplinks fall from 200 to 60 Mbit/s; the relays give back | 1.7% |
| and do not wait for answers to probes that the link has dropped | 0.95% |
| and report a long queue, so that what they gave back does not come to them again | 0.5% |
| and read the capacity low | 0.3% |
| A downlink falls from 200 to 70 Mbit/s; the origins slow down, and gaps are asked for early | 1.8% |
| and the relays withhold 60% | 1.0% |
| and they withhold everything | 0.2% |

`drift` now recovers in 1.9 to 2.9 s on four simulated seeds, and in 2.7 s in the lab (74c49e2, one run). On 18 drawn networks with drops,
which had not been used for tuning, the slowest batch went from 7.3 to 3.9 round trips on average, and the share from 0.913 to 0.905.

## Wrong guesses

- Sending what came back through the best-placed relays, whatever their price, made it worse (1.4% against 0.9%). Everybody chose the same ones.
- The witnesses' count of lost datagrams gave estimates up to twice too high, and the link went on overflowing.
- A collapse looked like a shallow buffer, and left the aim at 0.85 for ten seconds.

## Where it is weak

Where several large relays fall at once among fewer than about forty members, the rest are too few or too far, and 2 to 5% are late. Those
networks still score an infinite `recovery_s` for the change before.
