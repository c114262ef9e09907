# Reading a link's capacity off its queue

## The problem

The promise leaves 10%, and headers take 5.5 of that. So a node must pace within a percent or two of a capacity that nobody told it, and
that changes. Pacing above it is no answer: a drop-tail buffer then loses a datagram in every block.

## Options

| option | why, or why not |
| --- | --- |
| Back off on loss | It runs with the buffer full and losing, and mistakes random loss for congestion. Not built. |
| Hold a small standing queue | The link is never idle, but the least delay is never seen again, so the baseline creeps. Not built. |
| Creep up until a short queue forms, read the capacity, drain, restart at 99% | Chosen. While a queue stands, what leaves the link *is* its capacity. |

Stamps go to three neighbours at the same moment. The least of their extra delays is our uplink's queue, and the least over the stamps that
reach us is our downlink's. Only changes in delay are used, so clocks need not agree. Growth starts at 0.4% a second and rises e-fold about
every half second without a queue, so a steady link is disturbed little and a tripled one is found in three seconds. In the simulator, the
uplinks of `five-continents` are idle 0.8% of the time, and `misinformed` scores the same as if it were told the truth.

## What failed

| we guessed | what happened | now |
| --- | --- | --- |
| The nearest peers are the best witnesses. | On symmetric links all their downlinks were full, and a 64 Mbit/s uplink was measured as 49. | One witness is chosen for having room. |
| 99% is safe on any link. | With a 10 ms buffer, a downlink lost 7% for ever: sixty senders' bursts overflow it well below its capacity. | After overflow we aim lower, and origins smooth their blocks. |
| So aim lower after every queue. | `narrow-downlink` fell from 0.94 to 0.855. | Only loss, or a queue that will not drain, lowers the aim: 0.93. With a 15 ms buffer, 0.92. |
| Three delayed samples mean a busy link. | Among 1,000 nearly idle nodes somebody always had three, and its estimate halved. | A short delay on an idle link is ignored. |
| A floor of half our use protects us from TCP. | The floor sank with us. One transfer into one member took the whole network to 0.64. | See below. |
| A relay answers within its least round trip. | A 50 ms queue on its downlink looked like a stall; resends made up to 27% of the traffic, and fed the queue. | Relays are timed by their real answers. |

## Sharing with TCP

TCP fills the buffer however far we yield. Once we have yielded enough to drain the queue twice over and it still stands, it is not ours,
and we hold up to half of the link. In the lab, on `eight`, with CUBIC for 30 s (e05da65, one run each):

| shared link | TCP gets | our share | p99 |
| --- | --- | --- | --- |
| a 40 Mbit/s uplink | 19.6 Mbit/s | 0.81 of the undisturbed optimum | 423 ms |
| a 60 Mbit/s downlink, of which we need 19 | 40.6 Mbit/s | 0.92 | 420 ms |

A path that keeps queueing or losing while both edges are fine is slowed: the relay skips rounds, and the receiver fetches them nearby. With
one path of `eight` cut to 1 Mbit/s we put 0.5 on it and kept a share of 0.91, but p99 was 900 ms.
