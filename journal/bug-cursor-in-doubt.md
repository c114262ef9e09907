# A cursor was doubted after a mere loss of power

**Found by** the fault simulator: seed 63689 of 37fd3e2e, and two of 4,000 later ones.

**How it showed.** A node lost power, and then said that its disk lacked its consumers' last positions. They could not resume until they had committed again.

**Cause.** A node sends its attestation to the voters only once it has synced it. But a voter that is catching up asks for everybody's, and was given the node's newest, synced or not.
After the crash that voter showed an attestation which the disk did not have, and that is the proof of a disk that has gone back.

**Fix.** A node shows only the attestation of its own that it has stored.

**Test.** `Consumer.IsNotDoubtedForAnUnsyncedCommitThatAWipedPeerAskedAbout`. **Cost.** None.
