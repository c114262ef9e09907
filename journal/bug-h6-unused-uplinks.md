# H6: uplinks that fell and came back stayed unused

**Found by** the outside review of 88358b7.

**How it showed.** Four of eight uplinks fell from 40 to 0.4 Mbit/s for 15 s. The network then carried 0.44 of its optimum for good.

**Cause.** An estimate climbed only while its link was well used, and no origin gives work to a relay that is so slow. Each waited for the other.

**Fix.** An uplink that has fallen and is little used drifts back towards what it was, by a tenth a second, while no queue shows (`Capacity::drift_back`). Once origins use it,
the usual climb takes over. A downlink needs none of this, since origins cannot choose to avoid it.

**Test.** `Promises.HoldAsBeforeWhenUplinksThatFellFarAreBack`.

**Cost.** A link that is still narrow finds that out by a queue, which makes some batches late. So it first rests for as long as it has kept falling, up to two minutes.
Simulated, once each, over 200 s:

| the four uplinks | before: share, p99 in ms | with a fixed rest of 5 s | now |
| --- | --- | --- | --- |
| never fall | 0.823, 516 | 0.817, 462 | 0.817, 462 |
| fall to 0.4 Mbit/s for 15 s | 0.453, 1,079 | 0.801, 464 | 0.798, 471 |
| fall to 0.4 for good | 0.863, 1,021 | 0.845, 1,260 | 0.843, 1,279 |
| fall to 4 for good, under a light load | 1.001, 377 | 1.001, 559 | 1.001, 418 |

The last two columns include [the fix of H14](bug-h14-false-echoes.md).

## A gap in the fix

**Found by** a tester of the core.

An uplink that is not declared had nothing to drift back to after its first fall. After 10 s of heavy loss its estimate stayed at 50 to 100 kB/s on a perfect network.
And any uplink stuck where repairs and heartbeats used over 60% of it, too much to drift, and under 80%, too little to climb.
An uplink now drifts whenever it does not climb, an undeclared one to the first guess of 20 Mbit/s: `Capacity.OfAnUnknownUplinkDriftsBack…`. An undeclared uplink that is truly narrower pays as one that was declared too wide.
The table above was measured before this.
