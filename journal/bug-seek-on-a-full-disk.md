# A node with a full disk answered `Seek` from an old end

An outside test of [the gate](bug-early-answers.md) found it. `Seek(now)` named batch 3 of 21. A reader of new batches got old ones in the same way.

**Cause.** `Gate::poll` keeps a goal once it is reached. A node that fell behind later, while it stayed in touch, still counted as caught up.

**Fix.** To name a stream's end, a node must also be level with the voters' last words but one. One that is behind still answers `Seek` if it has a block of that time: otherwise a node under a heavy load would never answer.

**Cost.** At such a node `Seek` is `UNAVAILABLE`, and "new" waits. The voters' words are some seconds old, and so may the end be.

**Tests.** `Seeking.NamesNoEndAtANodeThatHasFallenBehind`, `ANewReader.GetsNothingOldAtANodeThatHasFallenBehind`.
