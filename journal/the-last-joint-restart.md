# What the last joint restart must contain

**None of this is built, modelled or measured.** It is argued from the code as it stands, at wire format 10 and disk format 8.

## The problem

Members should upgrade one at a time, and be able to go back until the governors raise the feature level. Today only rosters and archives read that level.
`src/store/mirror.cpp` stamps every write with the program's own format, so the first start rules out going back. Only a test's made-up release asks `wire_version_with` what to send.

What the *earlier* program must tolerate has to be in it beforehand. What the *later* program does can come with that program. So the restart needs less than it seems.

## What must be in the restart

| | today | needed |
| --- | --- | --- |
| blocks | An unknown flag makes a block unreadable. | [Extensions](one-order.md#what-the-joint-restart-must-contain), which the digest covers and verifiers skip. A tag that bears on validity counts by the level of the roster that its *block* names, so all nodes judge alike at any time. A node that lacks that level waits, and accuses nobody. |
| votes | An unknown entry spoils its frame (`parse_votes`). | Entries from 227 on have a length, and are skipped. |
| readiness | Heartbeats give a node's highest level, but a standby sends none. | The greeting carries it too, so that a member is ready only if all its nodes are. |
| the roster | Nothing checks that the members have a level before it is raised. | A roster that raises the level lists the members that it leaves behind. A voter prevotes for it only if every other member has said that it is ready. |
| records | An earlier program drops an unknown field, but leaves an unknown record, which then goes stale. | Each start notes its program's level in the hard state. A later program then knows that an earlier one has run, and discards what only it maintains. |
| the mark | It outlives a change of program, and has no tags. | Tags, so that both programs read it. Otherwise each upgrade would count as a reboot. |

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
