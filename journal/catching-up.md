# Catching up without making it worse

## The problem

A member that comes back must fetch its backlog while the live streams go on, and the network is usually full. Live chunks that lie beyond a
gap cannot be delivered yet. They must be kept, or fetched again.

## What we chose

A member that is behind reports a smaller intake, so the origins slow down. That costs no goodput in a full network, since nothing counts as
delivered before the last member has it. It keeps live chunks while it has room; if they overflow, it asks the relays to leave it out and
fetches everything. Requests go to the nearest holders, and spill over to farther ones as those fill.

## What went wrong on the way

Figures are from the flow simulator, one run each, except where the audit is named.

| we guessed | what happened | now |
| --- | --- | --- |
| A restarted relay can start its price at zero. | The others' prices float far above. Everybody piled onto it: bystanders' p99 1,124 ms at peak load, and its own stream all but stopped for ten seconds. | It offers nothing until it has heard the going price: 402 ms (ad7db36). |
| A gap in a peer's counter is loss. | When a cut healed, 53 gaps at once looked like a policer, and seven downlinks were estimated at an eighth. Catching up took 18 s. | What went missing during a silence does not count: 6 s (8e11ffe). |
| Keeping 30% of the downlink always outruns the live streams. | The audit left a member one peer. It fell behind for ever, and slowed nobody. | A member that reaches few, and is not gaining, reports what it really gets (f7d1bf6). |
| So any member that is not gaining should do that. | A member that had been cut off came back with an intake of almost nothing, and `crashes` took 26 s to recover. | The rule is only for those who reach some members, but under half. |
| Two neighbours, then the origin, is a fine order for every request. | The audit gave a cut-off origin a 16 MiB batch. Only one member had it, each piece was refused twice before that member was asked, and three others got nothing for two minutes. | After a large request is lacked, whoever last supplied the stream is asked first (ca52ffb). |
| 30% is also enough to keep the live chunks in memory. | With three members at 1 Gbit/s, a backlog of a fifth of a second overflowed it, and the network stayed at half its rate. | The live share shrinks, down to 35%, until they fit (ede0394). |
| After a cut, each member can fetch the origin's backlog itself. | The audit lost a 16 MiB block in a storm of cuts. Seven copies had to pass one uplink, and the stream stood for 146 s. | A tail that nobody holds goes through the relays again (606ace1). |
| A busy holder's refusals should not count against it twice. | Without that brake the same network did worse: a share of 0.53 against 0.67. | They count. |

## Where it is weak

In that three-member network, a pause of 0.7 s at full load took 12 s to recover from at ede0394, and 4 s at ab5c403. The member that is behind is given a *higher* rate
for its own stream, as the optimum demands of a narrow downlink, and that takes the uplinks which its repairs need. [The story goes on](sharing-a-downlink.md).
