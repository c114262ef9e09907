# A waiver replaced a batch that a majority held

**How it showed.** Three of five members held a batch, and its client had been told so. The origin lost its disk, and its operator waived the two other holders, as status suggested.
The next batch took the same place, and two ledgers differed. Waiving the only holder of a tail forked the stream in the same way.

**Cause.** `waive` meant two things. After a loss of power it is the operator's word that the disk is the last, which an operator can know. In a recovery it was a guess about what absent members hold, which nobody can know.

**Fix.** `Startup::check_waiver` refuses in two cases.

- The node knows that its disk is old or empty. Waivers from before it learned that end too.
- The node and the waived members are a majority. Otherwise some holder of every such batch answers, so even a wrong word about the disk cannot replace one.
  At first a wiped member counted as heard, so a snapshot, a wiped holder and one waiver among five still forked a stream. A member that answers that it has lost its memory now counts with the waived.
  Refusing alone would not do, since that answer may come after the waiver: it then ends the waivers.

A node whose stream has forked may still waive, since it saves no more, and so may one that names only itself.

| option | why not |
| --- | --- |
| Refuse only in a recovery, and only where the waived could be a majority | Our first plan. The only holder's ledger has still read what is replaced. And a restored backup need not know that it is old. |
| Refuse every waiver | With somebody always down, no node would save again after a loss of power. |

**Tests.** ~~Waiver.…~~, ~~WaiverOnAnOldDisk.…~~ and ~~Command.WaivingDoesNotLet…~~. Many tests and the fault simulator made their forks with a waiver. They now call `Engine::force_waiver`, which no API offers.
Where a node refuses, the simulator's operator has dead and lying members removed.

## What is left

A node that has lost its disk saves nothing while any member is away, until the governors remove that member. Among three members, nor does one that has lost power.

An operator can still waive on a restored snapshot, against what status says. If that is from the last lease of its run, nobody who answers need know better, and what only the waived members hold is replaced.
No such batch was ever confirmed as held by a majority, and the fork is reported. To close this, ledgers must read only what a quorum holds.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
