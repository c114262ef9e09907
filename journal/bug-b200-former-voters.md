# B200: the order needed its former voters

**Found by** outside tests of 0.6.0.

**How it showed.** A vote was moved in a quiet spell, and the former voter was shut down. When one more voter died, nothing was ordered, though a quorum ran. Status named only the dead one.

**Cause.** An opening needs a quorum of each generation since the last decided slot, and nothing is decided without batches.

**Fix.** A cut is due when the voters have changed. Until it is made, status names the former voters that take no part too.

A term could be opened and decided without a numbered cut. But timeouts, acceptances and the stored page all go by cuts, and a request for one was there already.

**Test.** `OneOrder.NeedsNoFormerVoterAfterAChangeInAQuietSpell`.

**Cost.** One cut without batches after each change of voters in a quiet spell.
