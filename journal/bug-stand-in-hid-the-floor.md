# An unfinished stand-in kept `roster floor` from working

**Found by** an outside test of the core.

**How it showed.** The last keepers were lost while a stand-in was copying. The origin stayed `recovering` without advice, and `roster floor` proposed the old floor.

**Cause.** A copy with a hole was taken to have any batch, for ever. So no other copy counted as the longest.

**Fix.** Such a copy gives no floor, so holders leave it aside. The origin counts on it only while its recovery has advanced within two leases. It raises the floor by itself only if all have released the gap, as before.

**Test.** AStandIn.ThatTheLastKeepersLeaveUnfinishedHidesNoFloor (gone with [the keepers](watermarks.md)).
