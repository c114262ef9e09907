# L15: an expelled member's last batches were lost

**Found by** the outside review of 88358b7.

**How it showed.** A member saved batches while it was cut off, and was expelled meanwhile. It came back and had them, but nobody took them. If the governors named
its true end, readers waited for ever, without a word.

**Cause.** A removed member takes no part in the multicast, and nothing else carried blocks. `roster close` would not ask its node, nor move an end back.

**Fix.** `roster close` takes the end from the expelled node if it is pointed there. A node whose copy does not grow toward that end asks the member itself, in messages.
A hash proves backwards, so `retrieval` goes backwards first, a megabyte at a time, and keeps only where each stretch begins. The stretch that joins the node's copy goes
to the replicator, and the others follow. So every byte is proven before it is stored, and is still judged for validity and revocations. Once one member has it, the multicast spreads it.

If nothing comes for two leases, or the copy turns out to be of another history, readers get `INCOMPLETE`, status says so, and the log names `roster close --shorten`.
Bytes that are arriving put that off, for at most twenty leases.

Letting the member back into the multicast was not built: it would have had to be kept out of every part but repair. Nor was a forward trace, as for retired keys: a liar
can lead that astray until its very last block.

**Tests.** `Removal.AStreamThatIsClosedAtItsExpelledOriginReachesThatEnd`, the `ClosedAhead` stories, and `ExpelledMember` on real nodes.

**Cost.** Two new messages, a new kind of fault and a field of the status. All but the first megabyte travels twice, 30 kB in a round trip, within the tenth of the
expelled member's uplink that messages may use. A node holds one stretch at a time: a megabyte and a block. Streams take turns by the stretch, so a hostile
member whose end the governors have named can slow another's handover, by sending only just enough.
