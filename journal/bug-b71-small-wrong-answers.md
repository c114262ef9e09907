# B71: small wrong answers of the auditor's commands

**Found by** an outside test of the operator's commands.

| how it showed | fix | test |
| --- | --- | --- |
| `verify` passed a node whose origin log was gone, or whose replicas' directory was empty. | A store's partner must pass too, if its directory exists or `node.toml` names it. Without either it may be on another disk, and `verify` only says that it is missing. | `test_a_store_that_is_empty_or_gone_is_not_passed_over` |
| `tail --archive --since` did not say that the archive begins later. | It says so, unless the first block is earlier than that time. | `test_a_reader_is_told_that_an_archive_may_begin_after_its_time` |
| A former member and its namesake were printed under one name. | The former is numbered, as in the logs. | `MemberNames.OfAFormerMemberIsNumberedOnceItIsTaken` |

Two more were gone already: `tail --since` asks for trims after its seek, and `waive` no longer exists.

**Cost.** None.
