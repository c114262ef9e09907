# A node that lagged moved a ratification or a retirement back

**Found by** a second reader of the fix for [closing at full disks](bug-closing-at-full-disks.md), on real processes.

**How it showed.** The governors ratified a late batch at its origin, and ran the command again at a node that did not have it yet. That took the first back without a word, and the batch reached nobody.
A repeated `retire-keys` did the same.

**Cause.** Both named the end of whichever copy was asked. Only `close` compared that with what the roster named already.

**Fix.** Both refuse a copy that is shorter than the named block, unless they are given `--shorten`.

**Test.** *NamedBlock.IsMovedBackToANodesShorterCopyOnlyIfTheGovernorsInsist*, on real nodes.

**Cost.** If the named block is lost, the operator needs that flag.
