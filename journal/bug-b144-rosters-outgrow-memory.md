# B144: rosters outgrew the memory limit

**Found by** an outside test of the admitted limits. Among a thousand members, some hundred changes took a node beyond 256 MB.

**Cause.** Every version was kept whole, as its successor's parent: 500 kB each. A member that added producers one by one cost the square of their number.

**Options.** Some forty places look members up in earlier versions, so keeping only the changes would have touched them all. A pointer for each member, copied on writing, still takes 16 kB a version, and lets a reference that was taken before a copy change both.

**Fix.** A finished version (`ledger::share`) keeps only the members and producers that differ from its parent's, and a table of the runs that lie in earlier versions. When that table has grown too long, one version is kept whole again.
Any copy is a plain vector, so drafts are edited as before. With 400 changes the same node takes 48 MB, as it does with one.

**Test.** `LongChain.TakesMemoryOnlyForWhatHasChanged`.

**Cost.** A member is found by a search through that table. The chain still grows by its changes and signatures, as its file does. With a hundred voters that is an estimated 15 kB a version.

The other half of this bug is [the numbers of many producers](bug-large-checkpoints.md#true-numbers-took-many-times-their-size).
