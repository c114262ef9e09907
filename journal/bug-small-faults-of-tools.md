# Small faults of the operator's tools

**Found by** a tester of the operator's tools, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `verify` passed over a damaged store that was linked to, and failed at a `lost+found` (P57). | Its search followed no links, and entered everything. | It follows each once, and skips that name. | `test_a_store_that_is_linked_to…` |
| It still passed over a link that led nowhere, as a second reader of that fix found. | | That is an error. | `test_a_link_that_leads_nowhere…` |
| `doctor` passed stores that were swapped, or of another format (P57). | It read no manifest. | It makes the node's own check. | `Doctor.FindsStoresThatAreSwapped` |
| `consumer list` showed nothing unread of a removed member's batches. | It counted only present members. | It counts all. | `…KnowAFormerMemberByItsNumber…` |
| `retire-keys` and `ratify`, given a former member's number, changed the newcomer that had its name. `floor` and `lost-key` took no number. | They found the stream by number, and the member by name. | Edits go by id. | the same, for the number; the types rule out the rest |
| `lost-key`, as `sign` advised for a member that joined anew under its name, marked the newcomer. The log advised commands with a name that a newcomer had taken. | | `lost-key` goes by the roster before. Such a former member is called `NAME#ID`, which commands take. | `Proposals.TheLostKeyOfAMember…` |
| `close`, `release`, `retire-keys` and `ratify` took a block from a node of another network. | They found the member by its name. | They fetch the node's roster, so all four need the operator's role. | `Naming.TakesNoBlockFromANodeOfAnotherNetwork` |
| `close` ended a stream at a node that followed a rival roster, under which the member was still saving. We found that with the last. | It compared only the versions. | It compares the digests, as do `release` and `retire-keys`. | `Naming.DoesNotEndAStreamAtANodeThatFollowsARival` |
| SIGHUP in a node's first 80 ms ended it, and systemd takes that for a clean exit (P60). | No program can block a signal before it is loaded. | The unit restarts it. | none: it needs a running systemd |
| A dialler of another wire version logged only OpenSSL's words. | | It says which to upgrade. | none |

**Cost.** None.
