# H10: growth after a trim stopped a stream

**How it showed.** A founder that had trimmed alone was given a second member. Its floor had one signature and now needed two, so the newcomer never
took its stream, and not even its own ledger read on. And where a stream did wait for the governors, the log could fail to say so.

**Fix.** The only peer of a lone founder takes that founder's floor on its word, while it holds nothing of the stream. That erases nothing, and there is
nobody else to ask. The warning was lost because each copy of a lower floor that counted made the node forget the higher one that did not. It no longer does.

**Tests.** `Floor.OfAFounderThatWasAloneServesItsFirstPeer`, `Floor.ThatDoesNotCountIsLoggedThoughAPeerHasALowerOneThatDoes`.

**Cost.** In a network that has grown from one to two, the founder can make a new or wiped peer skip the founder's own batches. Its readers get an error.
`KnownIssue.AWipedNodeTakesALoneFoundersFloorOnThatOneSignature` shows that, and is expected to fail.

**Still open.** A network that grows until a floor's holders are under a weak quorum waits for `tallyrun roster floor`, as
`KnownIssue.GrowthPastAFloorsQuorumStopsItsStreamAtTheNewcomers` shows. Counting the floor under the older roster would let under a third of the present
voters make newcomers skip, and sign for it. The roster that adds the members would have to carry the floors.
