# Opening the stores of earlier releases

## The problem

Release 0.1.0 refused every disk format but its own, so a change of format meant a new network. [Tags](tagged-formats.md) change seven records.

## Where to migrate

| option | why, or why not |
| --- | --- |
| A command that converts a store | One more step for sixty operators, and one more program that must survive a loss of power. Not built |
| Write a new directory, then rename it | It needs free space, and a node has two stores on two disks, which no rename switches together. Not built |
| **Migrate each record in the write that every start makes anyway** | Each copy already names its format, and is overwritten only while its twin is whole. It adds no write, no sync and no state |

`migration_test.cpp` cuts the power at every write and sync of the first start, with twenty different tears each, and again in the next start. It also starts on
a disk with no free byte. `upgrade_test.py` kills a real node after one step, then two, and so on, and discards unsynced writes each time.

## Format 3

We expected the stores of 88358b7 to be out of reach, since their rosters have another format and digest. But the blocks are the same, and so are the
rosters' bytes unless they retire a key or ratify a producer.

| what differs | what the migration does |
| --- | --- |
| The roster's digest has another tag | The step keeps its format, and its successor has format 4 |
| An attestation names no roster | It gets version 0, which the digest leaves out. Dropping them would have hidden an old disk during the upgrade |
| A consumer's position has 8 bytes of the hash, not 32 | It goes unchecked until the next commit |
| Nothing says how the last run ended | The first start hears every member |
| The streams' states have no seals | They are rebuilt from the blocks |
| A retired key or a ratified producer has a height, and no hash | **Refused.** A thief could sign other blocks up to that height, and nobody but the governors can name the right ones |

The last row showed a trap. A node's roster file may be older than its stored chain, and the stored chain was looked at only after the stores had been
opened, and so migrated. Neither release could then have read them. A node now checks its records and rosters before it writes anything.

Two checks were made by hand, since they need the old programs. 0.1.0 refuses a migrated store with "has disk format 6, but this program knows only
format 5", and changes no byte. And after today's release had refused the fixture with the retired key, 88358b7 started on it, and `tail --json` printed all 24 batches.
