# A node counted orphans in its cuts

**Found by** a second reader of the order, who read the code and then built the case in the test network. It lies within the faults that commits bear.

**How it showed.** A suspended member alone got the last blocks of an origin that then lost its disk. While the member was cut off, those blocks were replaced, and the stream was trimmed.
It came back, jumped to the floor, and saw that commit. Its next three cuts had other counts and digests than everybody else's.

**Cause.** The transcript keeps a note of each stored block, and gives the rule those up to the commit point's *height*. A jump left the notes of the old blocks, though no hash leads to them from the floor.
The first block after the floor cleared them. So it took a stream that rests at its floor, and voters' streams that somebody still keeps.

**Fix.** A jump drops the notes below the floor. The node then takes the voters' cut, as it always should have.

**Test.** `OrphansBelowAFloor.CountInNoCut`. Its first forms passed without the fix: the orphans were saved again at once, and later each had one batch, like the blocks that replaced them.

We looked at the other readers of the commit point. Footholds and a reader's batches are checked against the copy's beginning, and a copy keeps only committed blocks before an omission.
