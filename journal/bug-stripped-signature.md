# A roster that had lost a signature could not get it back

**Found by** a reviewer, by reading; shown in a test.

**How it showed.** Only the recovery quorum's signatures take a node off a void roster, and whoever passes a replacement on can drop one. If no honest node had got them all, that node stayed in a conflict, which was reported.
Applying the whole replacement again at any other node answered that it was in force, and did nothing.

**Cause.** A node ignored a roster whose digest it had.

**Fix.** It adds the signatures that an operator gives it for the roster in force. Peers need not pass them on: a node on a void roster asks each of them, so one whole copy is enough.
Once a later roster is in force, apply the file at the node that is in conflict.

A restart at first lost them again, if the node's roster file was the stripped copy; a second reader of the fix showed that in a test. A start now adds the stored signatures to the file's.

**Tests.** *StrippedReplacement.…*.

**Cost.** None. No format changed.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
