# The governors gave up batches without being told

## `--trim` erased what a member still lacked

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A member answered, but held only 14 of an expelled member's 41 batches, for its disk was full. `roster close --trim` at another node named nobody. The others erased their copies, and its ledger got `TRIMMED`.

**Cause.** The comparison of copies listed who holds more, another history, or is silent. Nobody asked who holds less.

**Fix.** `CompareCopies` also lists who is `behind`. Beside such a member `--trim` is refused, unless the governors insist with `--shorten`, or the stream has forked. Then they are warned.

**Tests.** `Naming.HasNoStreamErasedUnaskedOfWhichAMemberLacksAPart`, `Census.TellsAShorterHistoryFromACopyThatLags`.

**Cost.** A new field in the API, which a node of an earlier release leaves empty. The answer is of the moment of the proposal, and says nothing of damage in a member's copy.

## One flag accepted every loss

**Found by** a reader of the commands.

**How it showed.** A command named only its first reason to refuse. `--shorten` then overrode all of them, and several without a word: moving an end, a retirement or a ratification back, or to another history.

**Fix.** The commands collect all that would be given up. A refusal lists it all, and with `--shorten` each is a warning.

**Test.** `Naming.ListsEveryLossThatOneFlagAccepts`.

**Cost.** A command that will refuse first asks the members, which can take a lease.
