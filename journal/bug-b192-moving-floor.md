# B192: a moving floor passed for mending

**Found by** outside tests of 0.6.0.

**How it showed.** A ledger that the others had passed met a damaged block that only its node still had. It stayed at `DAMAGED`, and the node trimmed nothing of that stream, for as long as the origin went on saving.

**Cause.** A hole below the floor is given up after a lease without progress. Progress was the growth of the sound bytes below the floor, and those grow whenever the floor rises.

**Fix.** Both ends of the lease are measured below the floor as it was at its beginning.

**Test.** `ABusyStream.DoesNotKeepDamageBelowItsFloorFromBeingGivenUp`.

**Cost.** None.
