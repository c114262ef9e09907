# B42: full keepers erased a former member's stream beyond its floor

**Found by** an outside test of absences and full disks.

**How it showed.** No member that returned or lost its disk could begin that stream again.

**Cause.** A full keeper erases what all have released, and trusts that a floor follows. Only an origin proposes one.

**Fix.** It does so only while the origin is a member.

**Cost.** Such a stream takes its room at the keepers until the governors close it with `--trim`.

**Test.** `Watermarks.KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer`.
