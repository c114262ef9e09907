# What the last joint restart must contain

This was argued from the code at wire format 11 and disk format 9. [What was then built](rolling-upgrades.md) needed less.

## The problem

Members should upgrade one at a time, and be able to go back until the governors raise the feature level. Today only rosters and archives read that level.
`src/store/mirror.cpp` stamps every write with the program's own format, so the first start rules out going back. Only a test's made-up release asks `wire_version_with` what to send.

What the *earlier* program must tolerate has to be in it beforehand. What the *later* program does can come with that program. So the restart needs less than it seems.

## What must be in the restart

We first listed six things. On a second look only one is the earlier program's to know, and it is in wire format 11.

| | we thought | but |
| --- | --- | --- |
| votes | Unknown entries need a length, so that they can be skipped. | That holds, and is built. |
| blocks | They need extensions that verifiers skip. | No honest block has a new part before the level allows it, and by then no earlier program runs. |
| readiness | The greeting must carry the level, since a standby sends no heartbeats. | The key exchange already shows a node's highest wire format. A level can come with one. |
| the roster | Its voters must check that the members are ready. | Only a program that has the level votes on such a roster. |
| records | Each start must note its program's level. | An earlier program drops a field that it does not know. So a later one sees by that gap that it has run. |
| the mark | It needs tags. | A later program can go on writing this layout, and keep what it adds in a second file. |

## Who reads the level

One value, derived from the last roster that is **committed and stored**, is handed to each part. A proposal in a roster file does not count. No part compares releases.

| part | what the level decides |
| --- | --- |
| `store` | the format that it writes, as an argument. An empty disk is formatted at its roster's level, and not its program's |
| `custody/keeping`, orphans' files | which records and fields may be relied on |
| `custody/saving` | which extensions a block may carry |
| `quorum` | the rules of votes and promises. A level that changes one begins a [handover](../docs/custody.md#handovers), so that votes under two rules never add up |
| trimming | whatever lets a node erase on a peer's word |
| `archiving`, certificates | the formats that they give to outsiders |

The multicast needs no level. Its mistakes cost only time, so each pair's wire format is enough.

## When a disk migrates

| when | |
| --- | --- |
| at the first start, as now | There is no way back. |
| at each start, and back by a command | A program that crashes cannot run that command. |
| writing both formats | It doubles the syncs, and the two can differ. |
| **once the roster that raises the level is stored** | The earlier program already refuses such a store, so nothing more is lost. |

The node stores that roster in both stores, in the old format. It then rewrites each record, and only after that uses what the level allows. Each copy names its own format, so a start finishes what a crash has interrupted. Segments are never rewritten, so every later program must read their blocks.

A member may go back just after it has said that it is ready. It then logs `upgrade_needed` and counts as away, which costs time but no batch.
A program keeps one earlier level. It refuses an older store unchanged, and names the release to run first.

The order is a fitting first test of all this: its messages change the wire, and its consumers' records the disk.
