# An expelled node never saw its last batches commit

**Found by** an outside test of the core.

**How it showed.** A member missed the votes for its last batch, and was removed. It learned the end of its stream, but its client waited for that commit in vain.

**Cause.** A removed node hears no votes.

**Fix.** It takes the voters' boundary as a commit, if that lies on its log.

**Test.** `Removal.ShowsTheMemberThatItsLastBatchIsCommittedThoughItHasMissedTheVotes`.

**Cost.** None.
