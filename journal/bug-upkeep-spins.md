# Upkeep never rested on a full disk

**Found by** the fault simulator: seed 1097 of a build between commits broke "bounded work".

**Cause.** On a full disk the compactor unfolds index files, to find segments that are worth copying. If it had the room for none, `Log::tidy` folded them again and called that work. So the next step followed at once, for ever.

**Fix.** The compactor remembers a search that was in vain. It unfolds nothing more until a stream is trimmed or cut, other streams may move, or there is more room.

**Test.** `FullDiskWithIndexFiles.UpkeepRestsUntilThereIsRoomToCopyASegment`. **Cost.** None.
