# Revocation by position, modelled before it is built

## The problem

Today a revocation takes effect when each node hears of it. A node that comes later cannot tell a genuine old block from a thief's, which is why vouching and
`roster ratify` exist, and two known issues. The design that replaces them freezes the stream: each voter stops voting and signs its tip, and a *cut* that covers
a quorum of those tips ends what the old roster judges. Nobody had checked that against lost disks, or an origin that opens an epoch meanwhile.

## What the model found

[`freeze.pml`](../model/freeze.pml) has a hostile origin, one revoking roster and one cut. The design as first written allowed four readings that break agreement.
We suspected the first three. The fourth was our own first model, and SPIN found it after 833,005 states.

| reading | what happens | the rule |
| --- | --- | --- |
| A voter freezes once it knows that the roster is committed | It signs its tip, loses its disk, fetches the roster without knowing that it is committed, and votes again | Freeze on *holding* the roster |
| Each stream catches up by itself | The same voter is current on the frozen stream before it has the rosters | Vote on no stream before being current on the rosters |
| A later epoch covers the cut, as it covers any block | An epoch that was opened before the freeze, on an earlier parent, replaces the cut | After a cut, only a chain that contains it is valid |
| A voter that holds a revoked block drops all after the cut | Its old vote still counts for a sound block in between, which commits. Its next promise names a lower tip, and the next epoch replaces that block | Drop only from the first block that the new roster rejects |

With those rules it is safe among three voters with a second epoch (2.9 million states, also beside a liar), with a lost disk (132,060), and among four (652,013).
A second epoch together with a lost disk was stopped after 7.2 million states, without an error. The model leaves out progress, the rosters' own epochs, and handovers.

The rule that was built is simpler, and the model has followed it: see [revocation by position](revocation-by-position.md).
