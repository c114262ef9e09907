# What is sent must be acknowledged

## The problem

A session took one address at its key exchange, and sent there until its keys grew old, 45 minutes later. Four ordinary events cut a member off for that long or for good,
and `doctor` passed. Each was shown on real nodes in network namespaces, at a2d779ac.

| event | why nothing healed |
| --- | --- |
| One of a member's two providers fails. | Its peers hear it from the other address, so they have no reason to dial. |
| A port forward is gone for three seconds. | The gateway records the peers' flows as its own. They never pause or change port, so the records never expire. |
| A node on a service address restarts. | It dials from the host's other address, which the firewalls drop. Its peers still have keys, and do not dial. |
| A name stops resolving, and its node restarts. | The listener looks the name up in each exchange, and so refuses the call. |

There were six reasons to dial again, each added for one bug. All rested on what a node *hears*. But the question is whether it *is heard*.

## Options

Only the last was built. The costs are computed for `thousand`, where 50 hubs send to 950 members and most of those pairs carry traffic one way.

| option | cost | why, or why not |
| --- | --- | --- |
| Dial after silence, as WireGuard does | a key exchange for each silent pair | It misses the first two events, in which the peer is heard. And TCP that passes says nothing of UDP. |
| Reply to a datagram's source, as QUIC does when a peer migrates | none | It needs one working direction to start from. It also lets a stolen key draw the streams to any address. |
| Challenge each path every few seconds, as ICE's consent does | 24,000 datagrams a second at 4 s; and small networks pay too | The simplest that is right. |
| An acknowledgement in the heartbeat | none | Heartbeats take five seconds and go through hubs, and the transport would have to read them. |
| **A bit in the seal; challenges only when it stays away** | 12,000 a second; nothing where both sides talk | Chosen. The counter had two bits to spare. |

[The wire format](../docs/wire-format.md#paths) has the rule. Three choices in it are not QUIC's.

- **A response does not go back the way that the challenge came.** It takes its sender's own route, and rides on that sender's challenges. So each direction is found by itself,
  nothing is ever sent to a source address, and spare ports need no reader and no wake-up.
- **Path messages have a counter of their own.** Most challenges are meant to be lost, and gaps among the data are taken for congestion.
- **Each round takes a fresh port.** One spare port is not enough: the gateway that lost its forward would record that one too.

It replaced four of the six reasons to dial, the timer that looked up every peer's name, and the call-back by which any stranger could make a node dial all silent members.

## What was measured

Three nodes in namespaces (`tests/shipping/paths_test.py`), on a busy machine. Seconds from the fault, or the restart, until a batch has reached everybody, in three runs.

| fault | seconds |
| --- | --- |
| a member's first address drops everything, and its routes do not move | 2.8, 2.9, 3.0 |
| IPv4 carries only TCP, and IPv6 is listed second | 2.9, 2.9, 3.0 |
| the flows from port 7400 are dropped | 2.9, 3.0, 3.0 |
| a restart on a service address | 0.3, 0.3, 0.4 |
| a restart while the member's name does not resolve | 0.2, 0.4, 0.4 |
| a restart of a node that cannot dial | 5.4, 5.4, 5.4 |

For storms, a throwaway program ran 1,000 transports without engines on loopback, on eight shared cores. Ten hubs sent each of the others a datagram a second. One run each; figures are for one pair.

| phase | path messages a second | key exchanges, at first | with the budget (9aa4e508) | all pairs work after |
| --- | --- | --- | --- | --- |
| healthy | 0.23 | 0 | 0 | |
| 990 hosts get a turn every 3 s, for 20 s | 0.55 | 0 | 0 | |
| every 10 s, for 30 s | 0.94 | **2.5** | 0.02 | |
| 200 are dead, for 20 s | 0.36, and six failed dials for each of the dead | 0 | 0 | |
| they come back | 0.34 | 0.22 | 0.21 | 2.2 s |
| every flow dies at once, both ways | 0.71 | 0 | 0 | 7.8 s |

## Wrong guesses

- **That a back-off for each peer prevents storms.** Hearing a peer ends its back-off, and a host that stalls again and again is heard in between. Hence the budget for the whole node.
  Its price: among 1,000 members, if more than three that cannot dial restart at once, each further one waits ten seconds more.
- **That the bit could mean "data has come since I last said so".** A test with random failures found a late acknowledgement that vouched for a route five seconds after its death, and the search began anew. It now covers one second.
- **That `doctor` only had to try each address.** The echo left from the host's first address, so a healthy second one failed. It now leaves from the address that was called.

## What is left

- A route that carries some datagrams counts as working, however many it loses. Challenges are small, so a route that drops packets of 1,200 bytes counts too; `doctor` shows that.
- A name's last answer is not stored. A node that starts during a DNS outage cannot send to that member, unless the roster also lists an IP address.
- A member that once answered at an address, and has given it up, can keep traffic going there by acknowledging what it never got.
- The path messages of a hub were not measured in the lab's `thousand`.
