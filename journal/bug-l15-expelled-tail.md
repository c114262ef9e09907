# L15: an expelled member's last batches were lost

**Found by** the outside review of 88358b7.

**How it showed.** A member saved batches while it was cut off, and was expelled meanwhile. It came back and had them, but nobody took them. If the governors named
its true end, readers waited for ever, without a word.

**Cause.** A removed member takes no part in the multicast, and nothing else carried blocks. `roster close` would not ask its node, nor move an end back.

**Fix.** `roster close` takes the end from the expelled node if it is pointed there. A node whose copy does not grow toward that end asks the member itself, in messages.
A hash proves backwards, so `retrieval` goes backwards first, a megabyte at a time, and keeps only where each stretch begins. The stretch that joins the node's copy goes
to the replicator, and the others follow. So every byte is proven before it is stored, and is still judged for validity and revocations. Once one member has it, the multicast spreads it.

If nothing comes for two leases, or the copy turns out to be of another history, readers get `INCOMPLETE`, status says so, and the log names `roster close --shorten`.
Bytes that are arriving put that off, for twenty leases and one more for every 64 kB.

Letting the member back into the multicast was not built: it would have had to be kept out of every part but repair. Nor was a forward trace, as for retired keys: a liar
can lead that astray until its very last block.

**Tests.** *Removal.AStreamThatIsClosedAtItsExpelledOriginReachesThatEnd*, the `ClosedAhead` stories, and `ExpelledMember` on real nodes.

**Cost.** Two new messages, a new kind of fault and a field of the status. All but the first megabyte travels twice, 30 kB in a round trip, within the tenth of the
expelled member's uplink that messages may use. A node holds two stretches at a time, each of a megabyte and a block.

## Faults in that fix

**Found by** a second reader of the fix.

- **A member that sent only just enough held up every other closed stream,** for hours, and their readers were told `INCOMPLETE`. There was one transfer, and it ended only in silence.
  There are now two, so no one member delays another. If a third stream waits, a transfer that has outlasted what its bytes have bought gives way. Two hostile members can still
  delay each stretch, by a lease for every 64 kB that they send. Tests: `ClosedAheadBesideTricklers`.
- **`INCOMPLETE` was said of an end that was only slow to come,** and the log advised giving it up. Silence now counts from when the member was first asked, and not while most
  peers say that they have more, or none is in reach. Tests: `ClosedAhead.AMemberThatMerelyLags…` and `ClosedAhead.ALargeBlockOnASlowPath…`.
- **`roster close` at an expelled node with an old or empty disk hid batches that all had delivered,** and readers were told that the stream had ended before them. No node can tell that its disk
  is old. So the command now takes that node's word only to move an end on, and the stream is closed at a member first. Test: `ExpelledMemberWithoutItsDisk`.
- **A tail of over a megabyte never arrived if it was under a retired key, or its producer was revoked and ratified.** Such blocks pass only if they are known to lead to the named one. A trace finds that out
  through the multicast, which the expelled member is not in. The way back now leaves the same marks, and is begun again when the roster names other blocks. Tests: `ClosedAheadOfManyStretches`.
- **An old disk could still move the end to another history,** if it ended in longer blocks that were lost and replaced since. Every reader of what was delivered then got `OTHER_HISTORY`.
  The command now asks whether that copy leads through the end that is named, and so does `retire-keys` at a node that is not ready. For that it needs the operator's role. Test: `ExpelledMemberOnAnOldDisk`.
- **A tail beyond its key's retirement was called missing,** and the log advised only to give it up. It now says that what came does not verify, and names `retire-keys`.
  Test: *ClosedAheadOfManyStretches.IsNotJustGivenUp…*.
