# B40 and B41: nobody made up a keeper's copy

**Found by** outside tests of the admitted limits and of operations. The last two rows were suspected from the code, and then shown by the tests below.

| how it showed | cause |
| --- | --- |
| B40: four keepers lost their disks 15 s apart, and an absent member's batch was gone, beside six healthy members. | Only a keeper that the roster appointed fetched what it had trimmed. |
| B41: the keepers of a former member's stream were removed in turn, and no newcomer became healthy. | Nobody fetched what all had released. But only an origin raises a floor, and a newcomer begins there. |
| Two keepers whose consumers lagged left before their successors had copies. | A leaver awaited heirs only for what it had released. |
| A successor filled its disk, and refused its own clients' batches. | It fetches as a mender does, which may use the reserve. |

**Fix.** One rule: a node fetches a stream again if fewer than four members above it have it whole or are fetching it. A stand-in first waits three leases, and each further candidate one more.
It needs a peer that has the blocks, and room for all of them beside the reserve. What all have released is exempt only while the origin is in touch.
A leaver awaits heirs for all that was committed when it began to leave.

Letting keepers raise a former member's floor would also free that room. But a floor needs a weak quorum's signatures, and from thirteen voters on too few still hold those blocks.

**Tests.** AStandIn.… (gone with [the keepers](watermarks.md)), `Watermarks.KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer` and Keepers.DoNotLeaveBeforeTheirSuccessorsHaveWhatTheirOwnConsumersHoldBack (gone with [the keepers](watermarks.md)).

**Cost.** If a keeper is away for some twenty seconds while another member lags beyond the retention, that backlog is copied once more. Until then the stand-in's status counts it as damaged.

**What is left.** Four keepers that are lost faster than one copy is made. Room is checked when the fetching begins, so new blocks may take it meanwhile.
Full keepers still erase what all have released before the floor follows. If all three do, and the origin then loses its disk, it [makes a new floor](bug-no-keeper-left.md).
