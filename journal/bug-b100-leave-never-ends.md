# B100: a planned removal never ended, and status named nobody

Outside tests of commits, disks and operations found it. The leaver waited until all appointed keepers but one had every stream from its floor. Nobody fetches what all have released, and stand-ins did not count.

Now it waits only for the unreleased part of what it holds itself, counts any ranked member's copy, and names the keepers that it waits for. It asks a few more members meanwhile.
Tests: Keepers.LeaveWithoutSuccessorsForWhatAllHaveReleased (gone with [the keepers](watermarks.md)) and `Watermarks.LetAMemberLeaveWhileTwoOthersAreAway`.
