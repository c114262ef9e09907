# A planned stop on a slow disk was worse than a crash

**Found by** a tester of the core, by reading. A tester of the store showed it on real nodes.

**How it showed.** One of three members was dead, and another's syncs took four seconds. After a SIGKILL that node saved again. After a SIGTERM it waited for the dead member, and spoke of a loss of power (P18).

**Cause.** A stop raises [the mark](../docs/custody.md#the-mark) before it is stored, since the stopped disk may go to another machine. It did so while an earlier write was
still under way, and the process ended after five seconds, before the stop's own write had begun. The mark then fitted no disk.

**Fix.** A node begins its stop only when it can write at once, and otherwise ends as in a crash. Once it has begun, the process waits for that write.

**Test.** `DiskTrouble.AStopThatCannotBeStoredIsNoWorseThanACrash`. The longer wait was tried only by hand, with delayed syncs.

**Cost.** On a slow disk a stop can take 20 seconds more. If that very write fails, or the process is killed during it, the next start still hears every member.
