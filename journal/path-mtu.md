# Each path's MTU, from one number in the heartbeat

## The problem

`network.mtu` was one size for all. A site behind a tunnel of 1,400 bytes that sends no ICMP got our heartbeats and none of our
chunks, so it looked healthy and the network waited for it. `rough-core` delivered nothing at all, and 18 of 100 random networks
stayed under half of their optimum for that reason.

## The design

RFC 8899, with the details in [the wire format](../src/net/README.md#the-size-of-a-datagram). These alternatives were reasoned
through and not built.

- **How to see a black hole.** A threshold on reported loss fails on a sparse path, where 30 small probes a second hide the one
  large repair that never arrives. Probing again now and then is slow, or else costly. So the receiver names the largest datagram that it
  has had, in two bytes of each heartbeat. That is exact at any rate, and acknowledges probes as well. A false alarm costs one probe.
- **Lost probes look like congestion,** since the seal's counter shows a gap. A member behind a tunnel would see three lost from
  every sender in its first second. A byte that follows each probe excuses the gap.
- **One round for receivers of several sizes.** Cut for the usual size, a round of one full datagram would become two for a tunnel.
  So it is cut for the smallest, and packed again for a larger size only if that saves a datagram.
- **Control frames** always fit 1,200 bytes, so the report of a black hole gets through it.

## What was measured

`eight`, one **simulated** run each unless it says otherwise.

| network | share of the optimum | p99 ms |
| --- | --- | --- |
| MTU 1,500 | 0.935 | 286 |
| MTU 9,000, jumbo frames wherever they pass (e75ea3f) | 0.970 | **703** |
| MTU 9,000, jumbo frames only between fast links (kept) | 0.940 | 286 |
| ten times the rates, MTU 1,500 | 0.955 | 274 |
| ten times the rates, MTU 9,000 | 0.988 | 270 |
| MTU 9,000, with tunnels of 1,400 and 1,280 | 0.928 | 293 |
| the same in the **lab**, where the tunnels drop TCP too, before the rule for fast links | 0.930 | 303 |

## A wrong guess

We took larger for better. But a relay sends each datagram to everyone in turn, and at 4 Mbit/s one jumbo frame for seven
members takes 126 ms. Jumbo frames are now used only where such a round fits a sixteenth of the round trip.

## What is left

A path under 1,200 bytes does not work, and `doctor` says so. A black hole that opens under traffic is seen after one or two
heartbeats and a round trip, which is up to ten seconds among a thousand members. Only unit tests cover that case, since no scenario
changes an MTU while it runs.
