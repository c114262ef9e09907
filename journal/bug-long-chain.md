# A long chain of rosters never arrived

**Found by** a reader of the code.

**How it showed.** In a test, 59 far holders offered a chain of 1.9 MB. No copy became whole in twice the time that one takes. That breaks P40.

**Cause.** Lest a liar hold a roster off, a further holder is asked in each exchange. Together their copies passed 8 MiB, and whoever had sent most was dropped, each time.

**Fix.** One holder, of those drawn by lot, is never dropped, as long as it fills a window in each lease. The drawing goes on beside it.

**Test.** `GreedyHolder.IsNotMistakenForEachOfManyWhoOfferTheSameLongRoster`.

**Cost.** A liar that is drawn can keep that place while it sends 4 MiB, for up to 550 leases. That holds up only chains that never arrived before, and leaves half of the room for short ones.
