# Every bug, and what became of it

Outside tests and readings of release 0.2.0 (141f985d) listed 145 bugs and some suspicions. Later ones tested the fixes. "Outside" means by somebody who had not written that code.
Each entry says who found the bug, how it showed, its cause, and the fix. Names in quotation marks are rows of [the known issues](../docs/known-issues.md).
Tests named `KnownIssue…`, and those said to fail, are expected to fail. Not every other test was seen to fail without its fix: some came after the change that had removed the cause.

## The bugs of 0.6.0, and of the work on 0.7.0

Outside tests and readings of 2265124f listed B146 to B230. Later ones found B231 to B255, and some two dozen gaps or regressions in the fixes, which the entries tell. Each entry names its tests.

| | state | entry |
| --- | --- | --- |
| B146 | fixed; the case of NFS was shown with a filter of system calls, and not on NFS | [b146-failed-sync](bug-b146-failed-sync.md) |
| B147 | fixed | [rewind-to-a-cut](bug-rewind-to-a-cut.md) |
| B148 | fixed | [b148-commit-at-a-standby](bug-b148-commit-at-a-standby.md) |
| B149 | fixed | [b149-consumers-unasked](bug-b149-consumers-unasked.md) |
| B150 | fixed for a member that was current when it went; "a passed member's last blocks" is left | [b150-last-blocks](bug-b150-last-blocks.md) |
| B151 | fixed; a misspelt name only gets a warning | [b151-exempt-star](bug-b151-exempt-star.md) |
| B152 to B155 | fixed | [b152-what-a-node-owes](bug-b152-what-a-node-owes.md) |
| B156 | one seed fixed; two were beyond the fault bound; three of earlier commits are not traced | [b156-three-seeds](bug-b156-three-seeds.md) |
| B157 to B159 | fixed; "a late resumption" is left beside 0.6.0 | [b157-replaced-cuts](bug-b157-replaced-cuts.md) |
| B160 | fixed from level 5 on | [b160-equal-counts](bug-b160-equal-counts.md) |
| B161 | partly: it ends in an error, and not in silence | [b161-shortened-voter](bug-b161-shortened-voter.md) |
| B162 | fixed | [b162-stream-left-out](bug-b162-stream-left-out.md) |
| B163, B164 | fixed | [b164-clients-at-the-wrong-node](bug-b164-clients-at-the-wrong-node.md) |
| B165 | partly: "a wrong address alone" | [b164-clients-at-the-wrong-node](bug-b164-clients-at-the-wrong-node.md) |
| B166 | fixed | [b166-resubmit-lets-the-last-copy-go](bug-b166-resubmit-lets-the-last-copy-go.md) |
| B167 | fixed, but for "a copy under 0.6.0" | [b167-removal-forgets-a-batch](bug-b167-removal-forgets-a-batch.md) |
| B168 | fixed; the bound now grows with the disk | [b168-orphans-dropped](bug-b168-orphans-dropped.md) |
| B169 | fixed | [b169-three-faults](bug-b169-three-faults.md) |
| B170, B171, B174 | fixed | [b170-a-fork-ends-only-commits](bug-b170-a-fork-ends-only-commits.md) |
| B172 | different batches at one place: fixed. "Withheld votes" is left | [b172-changing-sides](bug-b172-changing-sides.md) |
| B173 | partly: "a fork beside the order", "a forked member's own ledger" | [b173-order-beside-a-fork](bug-b173-order-beside-a-fork.md) |
| B175 | fixed | [b175-settlement-drops-payments](bug-b175-settlement-drops-payments.md) |
| B176 | partly: "a late commit" is rarer, and "older clients' numbers" is open | [rewind-undone](bug-rewind-undone.md), [example-reuses-a-number](bug-example-reuses-a-number.md) |
| B177 | fixed, but for "an archive in pieces" | [b177-archive-in-pieces](bug-b177-archive-in-pieces.md) |
| B178 | fixed | [b178-cut-line-after-half-a-batch](bug-b178-cut-line-after-half-a-batch.md) |
| B179 | fixed | [b179-fault-for-a-current-reader](bug-b179-fault-for-a-current-reader.md) |
| B180 | fixed | [b180-b204-roster-files](bug-b180-b204-roster-files.md) |
| B181, B184, B201 | fixed | [b181-blocks-without-batches](bug-b181-blocks-without-batches.md) |
| B182 | fixed, with the reader that is made while its node is down; "a new reader that waits" is left | [b182-new-at-a-cut-off-node](bug-b182-new-at-a-cut-off-node.md) |
| B183 | the skip is fixed; "a time far ahead" is open, and skips nothing | [b183-clocks-and-seek](bug-b183-clocks-and-seek.md) |
| B186 | the refetching is fixed, and the quota on NFS was; the reordered records are open. Their fix is the commit "Let no batch overtake a refused one of its producer", which is held back until somebody else has tested it | [b186-refetching-a-fork](bug-b186-refetching-a-fork.md) |
| B185 | fixed | [b179-fault-for-a-current-reader](bug-b179-fault-for-a-current-reader.md), [b185-unsafe-advice](bug-b185-unsafe-advice.md) |
| B187 | fixed | [b187-order-without-room](bug-b187-order-without-room.md) |
| B188 | fixed | [busy-streams-untrimmed](bug-busy-streams-untrimmed.md) |
| B189 | fixed | [b189-absent-non-voters](bug-b189-absent-non-voters.md) |
| B190 | fixed | [b190-large-checkpoints-stop-trimming](bug-b190-large-checkpoints-stop-trimming.md) |
| B191 | fixed | [b191-longest-lag-and-consumers](bug-b191-longest-lag-and-consumers.md) |
| B192 | fixed | [b192-moving-floor](bug-b192-moving-floor.md) |
| B193 | fixed | [b193-room-of-a-lost-log](bug-b193-room-of-a-lost-log.md) |
| B194 | partly: "many new disks" | [b194-twice-the-room](bug-b194-twice-the-room.md) |
| B195 | fixed | [b195-old-log-set-aside](bug-b195-old-log-set-aside.md) |
| B196 | fixed for one fault | [b196-rounds-of-floors](bug-b196-rounds-of-floors.md) |
| B197 | fixed | [b197-refilling-freezes](bug-b197-refilling-freezes.md) |
| B198 | fixed | [crawling-backlog](bug-crawling-backlog.md) |
| B199 | open: "a long history" | |
| B200 | fixed | [b200-former-voters](bug-b200-former-voters.md) |
| B202, B203 | fixed | [b202-order-reader-waits](bug-b202-order-reader-waits.md) |
| B204 | partly: "an earlier archive" | [b180-b204-roster-files](bug-b180-b204-roster-files.md) |
| B205 | the stranded voters are fixed; the rota is left | [b205-stranded-voters](bug-b205-stranded-voters.md) |
| B206 | fixed | [b206-briefing-without-decisions](bug-b206-briefing-without-decisions.md) |
| B207 | open, and no safe count mends it: "one standby" | [b207-one-standby](bug-b207-one-standby.md) |
| B208 | fixed, but for a standby that is down when the level rises: "an old standby" | [b208-old-standby](bug-b208-old-standby.md) |
| B209 | fixed | [b209-second-site-with-tls](bug-b209-second-site-with-tls.md) |
| B210 | fixed | [b210-replacement-blocked](bug-b210-replacement-blocked.md) |
| B211 | partly: "hung replicas"; a fix was undone | [b211-failed-replicas](bug-b211-failed-replicas.md) |
| B212, B213 | fixed | [b164-clients-at-the-wrong-node](bug-b164-clients-at-the-wrong-node.md) |
| B214 | fixed | [b214-first-process](bug-b214-first-process.md) |
| B215 | fixed; not run again at that size | [b215-wide-order](bug-b215-wide-order.md) |
| B216 | fixed | [b168-orphans-dropped](bug-b168-orphans-dropped.md) |
| B217 | partly: a chain of over 4 MiB is left | [b217-apply-among-many-producers](bug-b217-apply-among-many-producers.md) |
| B218 | partly: the stored lists and the drifting clocks | [b218-lists-and-counters](bug-b218-lists-and-counters.md) |
| B219 | fixed, but for the corners in its entry | [b219-names-with-one-tag](bug-b219-names-with-one-tag.md) |
| B220 | open: "hellos" | [b141-hellos-keep-a-client-out](bug-b141-hellos-keep-a-client-out.md) |
| B221 | partly: the order's memory, but not beside a liar; the API's sum is open | [b221-standing-order-memory](bug-b221-standing-order-memory.md) |
| B222 | open: "former keys", "a false beginning" | [b222-two-forgeries](bug-b222-two-forgeries.md) |
| B224 | open, not tried | |
| B223 | fixed | [b223-revoked-key-returns](bug-b223-revoked-key-returns.md) |
| B225 to B227 | open: the hangs after several faults | |
| B228 | one lead was real, and is fixed; two were mended already | [b228-backlog-of-a-restarted-voter](bug-b228-backlog-of-a-restarted-voter.md), [orphans-in-a-cut](bug-orphans-in-a-cut.md), [b172-changing-sides](bug-b172-changing-sides.md) |
| B229 | both were real, and are fixed; so were false `unknown_producer` and `left` | [b229-conflict-at-a-cut-off-node](bug-b229-conflict-at-a-cut-off-node.md), [b175-settlement-drops-payments](bug-b175-settlement-drops-payments.md) |
| B230 | fixed; the early `Seek` shows only after `INCOMPLETE`, as the manual says | [b152-what-a-node-owes](bug-b152-what-a-node-owes.md) |
| B231 | fixed | [rewind-to-a-stored-cursor](bug-rewind-to-a-stored-cursor.md) |
| B232 | fixed | [b167-removal-forgets-a-batch](bug-b167-removal-forgets-a-batch.md) |
| B233 | fixed | [b233-receipt-beyond-the-end](bug-b233-receipt-beyond-the-end.md) |
| B234 | fixed | [b166-resubmit-lets-the-last-copy-go](bug-b166-resubmit-lets-the-last-copy-go.md) |
| B235 | fixed | [b235-missing-proposal](bug-b235-missing-proposal.md) |
| B236 | fixed | [archive-count-hides-a-gap](bug-archive-count-hides-a-gap.md) |
| B237 | fixed | [waiting-for-all-after-a-trim](bug-waiting-for-all-after-a-trim.md) |
| B238 | fixed | [b238-conflict-never-ends](bug-b238-conflict-never-ends.md) |
| B239 | fixed | [b239-two-quick-admissions](bug-b239-two-quick-admissions.md) |
| B240 | fixed | [b240-damaged-end-of-two](bug-b240-damaged-end-of-two.md) |
| B241 | fixed | [b179-fault-for-a-current-reader](bug-b179-fault-for-a-current-reader.md) |
| B242 | fixed | [b242-wait-for-all](bug-b242-wait-for-all.md) |
| B243 | partly: "an idle origin", "a full member past the lag" | [b242-wait-for-all](bug-b242-wait-for-all.md) |
| B244 | fixed | [b244-tentative-reader-at-a-standby](bug-b244-tentative-reader-at-a-standby.md) |
| B245 | fixed | [b245-set-since-by-a-short-name](bug-b245-set-since-by-a-short-name.md) |
| B246, B247, B253 | fixed | [b246-settlement-after-a-snapshot](bug-b246-settlement-after-a-snapshot.md) |
| an unfit standby; two gauges | fixed, but for "a node's own files" | [unfit-standby](bug-unfit-standby.md) |
| B248, B249, B255 | fixed, if the node has a seal | [b177-archive-in-pieces](bug-b177-archive-in-pieces.md) |
| B250 | fixed | [expelled-members-archive](bug-expelled-members-archive.md) |
| B251 | fixed | [b186-refetching-a-fork](bug-b186-refetching-a-fork.md) |
| B252 | fixed | [b252-clients-at-a-full-node](bug-b252-clients-at-a-full-node.md) |
| B254 | fixed | [b254-piped-key-and-two-addresses](bug-b254-piped-key-and-two-addresses.md) |
| two halves of a cut | fixed | [two-halves-of-a-cut](bug-two-halves-of-a-cut.md) |
| room that was shared out twice | fixed | [room-shared-out-twice](bug-room-shared-out-twice.md) |
| the hang in CI | fixed | [resumption-below-a-floor](bug-resumption-below-a-floor.md) |
| seed 1479 | fixed | [stable-cut-asked-first](bug-stable-cut-asked-first.md) |
| a roster at the memory bound | fixed | [roster-at-the-memory-bound](bug-roster-at-the-memory-bound.md) |

## The bugs of 0.2.0

| | state | entry | test |
| --- | --- | --- | --- |
| B1 | partly: each method is bounded, but their sum is only measured | [b1-flood-passes-memory](bug-b1-flood-passes-memory.md) | `Flood.ThatFillsEveryBoundAtOnceStaysWithinTheLeastLimit`, `Archives.KeepNoBlockInMemory…` |
| B2 | partly: two causes are mended, and the rest is "busy host" | [b2-one-site-saved-little](bug-b2-one-site-saved-little.md) | `AHost.AmongFewTakesInAll…` |
| B3 | fixed | [b3-test-outran-its-stop](bug-b3-test-outran-its-stop.md) | `test_no_ending_of_a_program_loses_a_record_in_silence` |
| B4 | fixed | [b4-repeat-renumbers](bug-b4-repeat-renumbers.md) | `Client.GivesNoOtherNumberToABatchThatTheCallerHasNumbered` |
| B5 | fixed | [b5-repeat-takes-anothers-number](bug-b5-repeat-takes-anothers-number.md) | `test_a_repeated_batch_whose_number_went_to_another_is_not_saved` |
| B6 | fixed | [b6-retrying-proxy](bug-b6-retrying-proxy.md) | `tests/shipping/proxy_test.py` |
| B7 | fixed | [b7-submit-stopped-by-signal](bug-b7-submit-stopped-by-signal.md) | `test_a_signal_leaves_no_saved_line_without_its_receipt`, `test_a_signal_ends_the_wait_for_input_and_saves_the_records_that_linger` |
| B8 | fixed | [b8-random-nonces](bug-b8-random-nonces.md) | `test_already_saved_is_said_only_of_that_very_batch` |
| B9 | fixed | [b9-revoked-key-cannot-repeat](bug-b9-revoked-key-cannot-repeat.md) | `test_a_revoked_key_finds_out_what_it_has_saved_and_saves_no_more` |
| B10 | fixed | [b10-archive-behind-a-hole](bug-b10-archive-behind-a-hole.md) | `test_an_archive_stops_when_its_folder_is_moved` |
| B11 | fixed | [b11-volume-mounted-late](bug-b11-volume-mounted-late.md) | `OnARealDisk.LeavesAloneADirectoryThatTakesItsPlace` |
| B12 | fixed | [b12-receipts-into-deleted-files](bug-b12-receipts-into-deleted-files.md) | `OnARealDisk.ConfirmsNothingIntoADeletedSegment` |
| B13 | fixed | [b13-renew-erased-a-key](bug-b13-renew-erased-a-key.md) | `test_a_renewal_keeps_a_files_owner_mode_and_other_contents` |
| B14 | fixed | [b14-renew-as-root](bug-b14-renew-as-root.md) | `test_a_renewal_keeps_a_files_owner_mode_and_other_contents` |
| B15 | fixed | [b15-archive-after-rotations](bug-b15-archive-after-rotations.md) | `test_an_archive_with_a_closed_stream_outlasts_new_keys` |
| B16 | fixed | [b16-archive-begun-early](bug-b16-archive-begun-early.md) | `test_an_archive_whose_first_cut_had_no_streams_gets_them_later` |
| B17 | fixed | [b17-archive-gaps](bug-b17-archive-gaps.md), [b17-removed-members-consumers](bug-b17-removed-members-consumers.md), [archive-waits-for-a-certificate](bug-archive-waits-for-a-certificate.md) | `test_an_archive_goes_on_past_a_gap_and_names_it`, `test_a_bad_file_hides_no_later_one`, `ARemovedMembersConsumer.…` |
| B18 | fixed | [b18-backup-without-tls](bug-b18-backup-without-tls.md) | `test_a_backup_without_tls_files_restores_a_node` |
| B19 | fixed | [b19-cuts-skip-a-closed-stream](bug-b19-cuts-skip-a-closed-stream.md), [erased-too-soon](bug-erased-too-soon.md) | `Commits.AStreamThatIsToBeErased…`, `Commits.ALedgerOfCutsIsTold…` |
| B20 | fixed for clients with a fence, and unavoidable for others: "a late commit" | [rewind-undone](bug-rewind-undone.md) | `test_a_commit_from_an_older_connection_does_not_undo_a_rewind` |
| B21 | fixed | [anothers-consumer](bug-anothers-consumer.md) | `OwnedConsumer.StaysItsOwnersThroughLostDisks` |
| B22 | fixed | [doubts-about-consumers](bug-doubts-about-consumers.md) | `Consumer.DoesNotGoBackWithTwoBackupsBesideAVoterThatWasAway` |
| B23 | fixed | [b23-new-reader-skips](bug-b23-new-reader-skips.md) | `Opening.OfNewBatchesAtAStartingNodeSkipsNoneThatReplaceItsTail` |
| B24 | fixed | [b24-half-read-has-no-hash](bug-b24-half-read-has-no-hash.md) | `test_a_half_read_batch_of_another_history_is_a_fault`, `Records.OfABatchThatHasReplacedAHalfReadOneAreNotSkipped` |
| B25 | fixed | [b25-new-begins-late](bug-b25-new-begins-late.md) | `test_new_is_what_comes_after_it_was_made`, `Client.TakesForNewWhatComesAfterItsSubscriberIsMade` |
| B26 | fixed | [b26-half-line-of-unreadable](bug-b26-half-line-of-unreadable.md) | `test_nor_a_part_of_the_line_of_an_unreadable_batch` |
| B27 | fixed; its outside case was not run again | [replaced-before-quorums](bug-replaced-before-quorums.md), [b28-majority-without-a-commit](bug-b28-majority-without-a-commit.md) | `HeldByAMajority.IsNotReplacedByRemovingItsHolders` |
| B28 | fixed; its outside case was not run again | [replaced-before-quorums](bug-replaced-before-quorums.md), [b28-majority-without-a-commit](bug-b28-majority-without-a-commit.md) | `AMajorityThatIsNoQuorum.…` |
| B29 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `OldCopy.OfARunningNodeWaitsForTheHolder` |
| B30 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Electorate.ColdBackupsCommitNoSecondHistory` |
| B31 | fixed | [b31-damaged-voter-votes-twice](bug-b31-damaged-voter-votes-twice.md) | `GoneBack.IsACopyThatHasGivenUpADamagedEnd` |
| B32 | fixed | [b32-rewind-hidden](bug-b32-rewind-hidden.md) | `GoneBack.IsABackupOfTheReplicasThoughTheOwnLogHasGrownUnnoticed`, `GoneBack.IsAVolumeThatWasAwayThoughItHoldsNoFewerBlocks`, `GoneBack.IsABackupOfTheReplicasWhoseOrphansMakeUpForWhatItLacks` |
| B33 | fixed as far as is possible | [b33-commit-published-unstored](bug-b33-commit-published-unstored.md) | `ACommitJustBeforeACrash.…`, `AnUnstoredCommit.…` |
| B34 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Succession.ChoosesOneOfTwoRivals…` |
| B35 | fixed as far as is possible: limit 32 | [b35-closed-before-a-commit](bug-b35-closed-before-a-commit.md) | `Removal.EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat`, `Commits.OutlastAnEndThatTheGovernorsPutBeforeThem`, `ALostTail.…` |
| B36 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `ReplacedBlock.IsNotReadByAMemberThatHasLostItsDisk` |
| B37 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `SecondNode.NeverSavesWhileTheFirstStillDoes` |
| B38 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md), [two-last-resorts](bug-two-last-resorts.md) | `Succession.LetsNeitherSideOfAPartitionRemoveTheOther`, `TwoLastResorts.…` |
| B39 | unavoidable; our clients send such batches again | [replaced-before-quorums](bug-replaced-before-quorums.md), [orphans](orphans.md) | `tests/shipping/orphans_test.py` |
| B40 | fixed | [b40-keepers-lost-in-turn](bug-b40-keepers-lost-in-turn.md) | AStandIn.… (gone with [the keepers](watermarks.md)) |
| B41 | fixed | [b40-keepers-lost-in-turn](bug-b40-keepers-lost-in-turn.md) | `Watermarks.KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer` |
| B42 | fixed | [b42-erased-without-a-floor](bug-b42-erased-without-a-floor.md) | `Watermarks.KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer` |
| B43 | fixed | [b43-rival-rosters-erased](bug-b43-rival-rosters-erased.md) | KeepersAnswer.UnderARivalRosterCostsNoCopy (gone with [the keepers](watermarks.md)) |
| B44 | fixed | [b44-void-copy-counts](bug-b44-void-copy-counts.md) | `ACopyOfALostHistory.…` |
| B45 | fixed | [b45-halted-copy-is-trimmed](bug-b45-halted-copy-is-trimmed.md) | `LostCommit.IsKeptByTheNodeThatKnowsOfItThoughThatIsSuspended` |
| B46 | fixed | [b43-rival-rosters-erased](bug-b43-rival-rosters-erased.md) | `Succession.ChoosesOneOfTwoRivals…` |
| B47 | not traced; three like seeds of later code were B44 and limit 35 | [b47-untraced-seeds](bug-b47-untraced-seeds.md) | none |
| B48 | fixed | [b48-producer-dropped-at-exit](bug-b48-producer-dropped-at-exit.md) | `test_one_that_does_not_close_its_producer_saves_all` |
| B49 | fixed | [b49-worker-runs-no-atexit](bug-b49-worker-runs-no-atexit.md) | `test_so_does_a_worker` |
| B50 | fixed | [b50-inherited-producer](bug-b50-inherited-producer.md) | `test_a_forked_child_neither_uses_nor_closes_its_parents_clients` |
| B51 | fixed | [b51-endless-patience](bug-b51-endless-patience.md) | `test_so_does_one_with_endless_patience` |
| B52 | fixed | [b52-one-failure-of-five](bug-b52-one-failure-of-five.md) | `test_each_of_several_failures_is_raised_or_logged` |
| B53 | fixed | [b53-flush-in-a-handler](bug-b53-flush-in-a-handler.md) | `test_a_handler_may_send_and_flush_between_any_two_lines_of_a_send` |
| B54 | fixed | [b54-commit-passes-for-all](bug-b54-commit-passes-for-all.md) | `Client.DoesNotTakeACommitForDeliveryToAll` |
| B55 | fixed | [false-confirmations](bug-false-confirmations.md) | `Confirmation.IsNotGivenWithoutAKeyOfTheRoster`, `tests/shipping/keys_test.py` |
| B56 | fixed | [false-confirmations](bug-false-confirmations.md) | `Confirmation.OfACommitDoesNotFollowFromATrim` |
| B57 | fixed | [saved-of-another-batch](bug-saved-of-another-batch.md) | `RivalProducers.MayHaveSharedEvenAnIdThatFollowsFromItsKey` |
| B58 | fixed | [false-confirmations](bug-false-confirmations.md) | `Confirmation.OutlastsARestartThoughTheDiskWasFullWhenAFloorCame` |
| B59 | fixed | [early-answers](bug-early-answers.md) | `ANewReader.…` |
| B60 | fixed | [early-answers](bug-early-answers.md) | `test_seek_waits_for_a_start` |
| B61 | fixed | [early-answers](bug-early-answers.md) | `test_tail_tells_of_a_trim_that_its_node_has_yet_to_learn` |
| B62 | fixed | [early-answers](bug-early-answers.md) | `Refilling.GivesNoCutThatIsOlderThanTheLostDisk` |
| B63 | fixed | [early-answers](bug-early-answers.md) | `test_an_empty_disk_lists_no_consumers`, `tests/shipping/every_method_test.py` |
| B64 | fixed | [early-answers](bug-early-answers.md) | `Departure.RefutesNoCutAtANodeWhoseRosterMayBeOld` |
| B65 | fixed | [early-answers](bug-early-answers.md) | `test_a_node_that_is_cut_off_denies_no_member` |
| B66 | fixed | [early-answers](bug-early-answers.md) | `Opening.OfNewBatchesWaitsForPeers…`, `Opening.OfTheOldestBatchesWaitsForPeers…` |
| B67 | fixed | [b67-verify-passed-a-false-receipt](bug-b67-verify-passed-a-false-receipt.md) | `test_a_true_certificate_vouches_for_nothing_that_stands_beside_it`, `test_nothing_passes_that_a_parser_would_drop` |
| B68 | fixed | [b68-former-voters-certify](bug-b68-former-voters-certify.md) | `tests/shipping/former_keys_test.py`, `AnArchiveThatStopsBeforeAFormerMembersEnd.…` |
| B69 | fixed | [b69-archive-cut-at-its-beginning](bug-b69-archive-cut-at-its-beginning.md) | `test_an_archive_that_is_cut_does_not_pass_for_one_that_began_late`, `test_an_earlier_releases_archive_gets_its_beginning_signed` |
| B70 | fixed | [b70-padded-cut](bug-b70-padded-cut.md) | `Certificates.HaveNoFieldThatNobodyHasSigned`, `test_no_field_passes_that_nobody_has_signed` |
| B71 | fixed | [b71-small-wrong-answers](bug-b71-small-wrong-answers.md) | `test_a_store_that_is_empty_or_gone_is_not_passed_over`, `test_a_reader_is_told_that_an_archive_may_begin_after_its_time`, `MemberNames.…` |
| B72 | fixed | [b72-zstd-releases-differ](bug-b72-zstd-releases-differ.md) | `test_no_flipped_bit_of_a_compressed_one_gives_other_records`; `test_a_damaged_frame_without_a_checksum_is_malformed` |
| B73 | fixed | [b73-slow-start-reorders](bug-b73-slow-start-reorders.md) | `test_after_a_break_no_batch_overtakes_one_that_the_starting_node_turns_away` |
| B74 | fixed | [b74-lines-from-windows](bug-b74-lines-from-windows.md) | `test_a_line_may_end_as_on_windows` |
| B75 | fixed | [b75-status-blames-the-innocent](bug-b75-status-blames-the-innocent.md) | `Watermarks.CeaseToNameAMemberWhoseConsumerHasGoneOn` |
| B76 | fixed | [b76-healthy-without-inodes](bug-b76-healthy-without-inodes.md) | `test_a_disk_without_inodes_is_full`, `ADisk.HasNoRoomWhileItsUsersQuotaIsUsedUp` |
| B77 | fixed | [b77-ready-with-an-expired-certificate](bug-b77-ready-with-an-expired-certificate.md) | `test_a_node_whose_certificate_has_expired_is_unready_until_it_is_renewed`, `Validity.EndsWithTheFirstIssuerThatExpires` |
| B78 | fixed | [doubts-about-consumers](bug-doubts-about-consumers.md) | `Consumer.OutlastsACrashOfTheLastMember` |
| B79 | fixed | [halts-that-were-gone](bug-halts-that-were-gone.md) | `Retirement.GivesAThiefNoWayToHaltACopyNorToAlarmItsReaders` |
| B80 | fixed | [doubts-about-consumers](bug-doubts-about-consumers.md) | `AHaltedOriginsConsumer.…` |
| B81 | fixed; the false "stalled" did not show | [b81-doctor-passes-without-a-key](bug-b81-doctor-passes-without-a-key.md), [doubts-about-consumers](bug-doubts-about-consumers.md), [halts-that-were-gone](bug-halts-that-were-gone.md) | `Consumer.ThatBeganAheadOfItsNodeIsNotToldOfALostDisk`, `test_the_list_tells_of_a_lost_disk`, `tests/shipping/founding_test.py` |
| B82 | not traced, and not seen again in 27,000 seeds of the rewritten code | [b47-untraced-seeds](bug-b47-untraced-seeds.md) | none |
| B83 | fixed | [b83-backlog-never-committed](bug-b83-backlog-never-committed.md) | `AKeptBacklog.IsReadThoughItIsLargerThanTheDisk` |
| B84 | fixed | [b84-no-cut-of-a-backlog](bug-b84-no-cut-of-a-backlog.md) | `AMemberWithoutRoom.GivesCutsOfItsBacklog` |
| B85 | partly: "short copy" | [b85-reinstated-member-stays-out](bug-b85-reinstated-member-stays-out.md), [b107-short-copies](bug-b107-short-copies.md) | `AStrandedTail.…`, `AShortCopy.…` |
| B86 | fixed | [b86-replicas-crowd-out-the-log](bug-b86-replicas-crowd-out-the-log.md) | `AMemberWithoutRoom.GetsItsOwnLogBackBeforeReplicasFillIt` |
| B87 | fixed | [b87-ledger-ahead-of-its-node](bug-b87-ledger-ahead-of-its-node.md) | `AMemberWithoutRoom.CatchesUpWithALedgerThatCommits`, `AMemberWithoutRoom.CatchesUpWithALedgerThatOnlyWaits` |
| B88 | fixed | [b88-votes-need-room](bug-b88-votes-need-room.md) | `TwoVotersWithoutRoom.VoteForWhatTheyHoldOfTheirBacklog` |
| B89 | open: "filled disks" | [b89-filled-disks](bug-b89-filled-disks.md) | `KnownIssueOfFilledDisks.…` |
| B90 | partly: "trimming without a quorum" | [b90-suspension-between-two](bug-b90-suspension-between-two.md) | `ASuspension.FreesRoom…`, `SuspensionsWithoutAQuorum.…`, `KnownIssueOfNoQuorum.…` |
| B91 | fixed by [watermarks](watermarks.md) | [b91-kept-batch-never-certified](bug-b91-kept-batch-never-certified.md) | `Watermarks.LeaveABatchCertifiable…` |
| B92 | partly: "a diskful at a time" | [b92-absence-fills-disks](bug-b92-absence-fills-disks.md) | `MostlyPinned.GivesBackTheRestOnceTheDiskFills`, `KnownIssueOfASmallDisk.…` |
| B93 | not traced, and not seen again in 27,000 seeds of the rewritten code | [b47-untraced-seeds](bug-b47-untraced-seeds.md) | none |
| B94 | not traced; like seeds of later code are, and some are open: "an unfinished start", "a restart while catching up" | [b47-untraced-seeds](bug-b47-untraced-seeds.md) | none |
| B95 | fixed | [b95-handover-forgotten](bug-b95-handover-forgotten.md) | `EightMembers.NeedNoOldVoterAfterACrashOnceTheyHaveLoggedTheEndOfTheHandover`, `AnEndThatOnlyFormerVotersKnow.IsReachedAgainAfterTheNewVotersHaveCrashed`, `FourVoters.OneOfThreeNewVotersTellsAnotherOfTheEnd` |
| B96 | fixed | [b96-handover-overtaken](bug-b96-handover-overtaken.md) | `AnEndThatOnlyFormerVotersKnow.HoldsUpNoFurtherHandover` |
| B97 | unavoidable; the false status is fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Electorate.SaysThatNothingCommitsWhileItNeedsAVoterThatHasOnlyItsLostKey` |
| B98 | unavoidable; a single node no longer waits | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Electorate.NeedsEveryVoterOrTheOperatorsWord…`, `MinorityAbsent.…` |
| B99 | open: "a ring" | [standstill-unreported](bug-standstill-unreported.md) | `KnownIssueOfARing.OfNineCommits` |
| B100 | fixed | [b100-leave-never-ends](bug-b100-leave-never-ends.md) | Keepers.LeaveWithoutSuccessorsForWhatAllHaveReleased (gone with [the keepers](watermarks.md)), `Watermarks.LetAMemberLeaveWhileTwoOthersAreAway` |
| B101 | fixed | [b101-halted-node-gives-no-cuts](bug-b101-halted-node-gives-no-cuts.md) | `HaltedAtALostCommit.…` |
| B102 | fixed | [b102-halted-leaver](bug-b102-halted-leaver.md) | `LostCommit.OfALongerHistoryHaltsItsNodeWhichCanThenLeave` |
| B103 | fixed | [halts-that-were-gone](bug-halts-that-were-gone.md) | `LostBlock.IsDroppedThoughAKeyThatPromisedIsRetired` |
| B104 | fixed | [b104-full-replicas-give-no-cut](bug-b104-full-replicas-give-no-cut.md) | `DiskTrouble.ThatSomethingElseFillsBeforeTheFirstCommitStopsNoCut`, `DiskTrouble.ThatKeepsACutFromBeingRecordedIsNamed` |
| B105 | fixed | [halts-that-were-gone](bug-halts-that-were-gone.md) | `AWipedNode.…`, `AHolderWithoutALease.…` |
| B106 | fixed | [suspicions-about-commits](bug-suspicions-about-commits.md) | `Succession.LetsNoProducerOfALosingRival…` |
| B107 | partly: "short copy", "short majority", "no floor" | [b107-short-copies](bug-b107-short-copies.md), [no-floor-past-damage](bug-no-floor-past-damage.md) | `AShortCopy.…`, `KnownIssueOfAShortCopy.…`, `KnownIssueOfAShortMajority.…`, `KnownIssueOfTheLastResort.…` |
| B108 | fixed | [b33-commit-published-unstored](bug-b33-commit-published-unstored.md) | `AllPeersDown.ANodeOffersItsLedgerWhatThatHadRead…` |
| B109 | fixed | [halts-that-were-gone](bug-halts-that-were-gone.md) | `AHaltedOrigin.SaysThatItCanNeverTellOnceItsLogIsLost` |
| B110 | fixed | [b110-old-damage-starves-mending](bug-b110-old-damage-starves-mending.md) | `OldDamage.…` |
| B111 | fixed | [b111-scrub-chases-an-end](bug-b111-scrub-chases-an-end.md) | `Damaged.IsFoundBehindAStreamThatGrowsFasterThanItIsScrubbed` |
| B112 | fixed by [watermarks](watermarks.md) | [b112-lost-records-stop-a-stream](bug-b112-lost-records-stop-a-stream.md) | `Watermarks.LetANodeGoOnThatHasLostEveryCheckpoint…`, ANodeWithoutCheckpointsOrRoom.… (gone with [the keepers](watermarks.md)) |
| B113 | fixed | [b113-dead-and-damaged](bug-b113-dead-and-damaged.md) | `DeadMember.APeersDamagedEndLetsASoundNodeGetHealthy`, `DeadMember.APeerWithADamagedEndVouchesForNoWipedNode` |
| B114 | partly: "a dead member's damage" | [b114-damage-beside-a-lone-block](bug-b114-damage-beside-a-lone-block.md) | `DeadMember.…`, `DamageAcrossAnEnd.…`, `KnownIssueOfADeadMember.…` |
| B115 | fixed, though the first run was not repeated | [starved-repair](bug-starved-repair.md) | `Requester.MendsALargeBlock…` |
| B116 | partly: "large batches beside a liar", "large backlog" | [b116-narrow-origins](bug-b116-narrow-origins.md) | `LiningUp.WaitsForNarrowUplinks…`, `KnownIssueOfLiningUp.…`, `KnownIssueOfADrippedBlock.…`, `KnownIssueOfALargeBacklog.…` |
| B117 | fixed | [b117-large-batch-crowded-out](bug-b117-large-batch-crowded-out.md) | `Saving.ABatchThatIsLargerThanTheQueueWaitsBehindSmallOnes` |
| B118 | fixed | [b118-route-without-large-packets](bug-b118-route-without-large-packets.md) | `PathTest.AvoidsAnAddressForAsLongAsItDropsLargeDatagrams` |
| B119 | fixed | [b119-start-without-a-resolver](bug-b119-start-without-a-resolver.md) | `TransportTest.AnswersAMemberWhoseNameHasNeverResolvedWhereItCalledFrom` |
| B120 | fixed | [b120-loss-outlasts-itself](bug-b120-loss-outlasts-itself.md) | `Capacity.IsBackSoonAfterAHeavyLossThatYieldingDidNotEnd` |
| B121 | fixed, though the first stall was not repeated | [b121-flooded-and-starved](bug-b121-flooded-and-starved.md) | `StarvedRequester.…` |
| B122 | partly: "empty hubs" | [b122-holders-out-of-reach](bug-b122-holders-out-of-reach.md) | `Watermarks.KeepABacklogAtTheOnlyNeighbour…`, `KnownIssueOfEmptyHubs.…` |
| B123 | fixed | [b123-child-exit-stalls-parent](bug-b123-child-exit-stalls-parent.md) | `test_a_forked_child_neither_uses_nor_closes_its_parents_clients` |
| B124 | fixed | [b124-renewed-certificate-unread](bug-b124-renewed-certificate-unread.md) | `test_readers_use_renewed_certificates` |
| B125 | fixed | [b125-reset-by-a-proxy](bug-b125-reset-by-a-proxy.md) | `test_a_cut_is_read_on` |
| B126 | fixed | [b126-backlog-starves](bug-b126-backlog-starves.md) | `test_an_overdue_batch_in_doubt_may_wait_at_the_node_as_long_as_a_new_one` |
| B127 | fixed | [b127-flush-starved](bug-b127-flush-starved.md) | `test_a_flush_does_not_wait_for_later_batches`, `Client.FlushesWhileLaterBatchesKeepComing` |
| B128 | fixed | [b128-flush-in-a-callback](bug-b128-flush-in-a-callback.md) | `test_a_flush_in_a_callback_raises_and_stops_nothing` |
| B129 | fixed | [b129-errors-not-unpickled](bug-b129-errors-not-unpickled.md) | `test_they_reach_another_process_whole` |
| B130 | fixed | [b130-token-never-returns](bug-b130-token-never-returns.md) | `Token.IsFoundAgainBesideAnIdleSigner`, `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone` |
| B131 | fixed | [b131-non-blocking-output](bug-b131-non-blocking-output.md) | `test_it_and_submit_wait_for_room_in_a_pipe_that_does_not_block` |
| B132 | fixed | [b132-borrowed-port](bug-b132-borrowed-port.md) | `test_is_only_for_the_node` |
| B133 | fixed | [b133-python-ended-sessions](bug-b133-python-ended-sessions.md) | `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone` |
| B134 | fixed | [b134-uri-named-another-device](bug-b134-uri-named-another-device.md) | `test_a_uri_that_names_another_device_finds_none` |
| B135 | fixed | [b135-uri-became-a-file](bug-b135-uri-became-a-file.md) | `test_no_spelling_of_a_uri_becomes_a_file` |
| B136 | partly: "a secret for a public key", which only a break could stop | [b136-secret-key-in-a-proposal](bug-b136-secret-key-in-a-proposal.md) | `NewKey.IsNotTheSecretOfAListedOneThoughThatLooksPublic`, `NewKey.IsNotOneWhoseSecretAnyRosterHasShown`, `NewKey.IsNeverASecretOneNorOneThatCannotSign`, `NewAddress.IsNoOtherMembersThoughTwoMaySwap` |
| B137 | fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Revocation.BindsThoughACutOffVoterLosesItsOriginLog` |
| B138 | fixed | [b138-silent-directory](bug-b138-silent-directory.md) | `test_a_silent_one_keeps_only_its_own_users_waiting` |
| B139 | fixed | [b139-denied-for-good](bug-b139-denied-for-good.md) | `test_a_user_is_not_denied_while_a_local_groups_remote_members_are_unknown`, `LocalUser.PassesOnlyAsRootOrTheNodesOwnUserOrGroup` |
| B140 | fixed | [b140-supplementary-groups](bug-b140-supplementary-groups.md) | `test_on_a_unix_socket_the_groups_of_the_process_count` |
| B141 | partly: "hellos" | [b141-hellos-keep-a-client-out](bug-b141-hellos-keep-a-client-out.md) | `Lobby.LetsASlowVisitorOutlastTheManyWhoFollowFromItsMachine` |
| B142 | fixed | [b142-foreign-host](bug-b142-foreign-host.md) | `test_on_loopback_it_answers_to_no_name_that_a_stranger_could_point_there` |
| B143 | fixed | [b143-cut-readers-exceed-memory](bug-b143-cut-readers-exceed-memory.md) | `Flood.OfCutReadersWithHugeCursorsIsRefusedInTheEnd`, `Cuts.AreResumedWithoutKeepingABlock` |
| B144 | fixed, from feature level 4 on | [b144-rosters-outgrow-memory](bug-b144-rosters-outgrow-memory.md), [large-checkpoints](bug-large-checkpoints.md) | `LongChain.TakesMemoryOnlyForWhatHasChanged`, `GapBudget.…`, `ManyProducers.…` |
| B145 | fixed | [b145-verify-took-a-gigabyte](bug-b145-verify-took-a-gigabyte.md) | `test_a_file_of_brackets_costs_no_more_than_one_of_spaces` |

## Steps that are gone

Some [outside scripts](outside-scripts.md) rest on a step that no longer exists.

- There is no waiver. Where the scripts of B31 and B34 waived, the origin starts on its old disk by itself, or is falsely declared current; no second batch commits. A wiped origin that once replaced a majority's batch after a waiver now waits.
- There is no consumer `(lost)` (B80). One is removed by its name at a halted node, and stays removed.
- A roster in force cannot be replaced (B46, B57). The withdrawn retention never takes effect, and three ways to give a producer's id to a second key are refused.
- A removed member's node cannot close its stream (B64). The governors move the end back and on, and a node with the old end waits.
- The records of reservations are gone (B137). A voter that loses every record it has vouches for no revoked producer.

## The suspicions

| suspicion | outcome | entry | test |
| --- | --- | --- | --- |
| Unknown epochs compare equal. | reproduced, and fixed | [replaced-before-quorums](bug-replaced-before-quorums.md) | `Tracker.AddsUpNoVotes…` |
| A promise does not stop votes for an older epoch. | refuted by reading, and by a test | [replaced-before-quorums](bug-replaced-before-quorums.md) | `FourVoters.AWipedVoterKeepsThePromiseThatItHasForgotten` |
| After the governors' floor, nodes vote for a block that they never held. | refuted by reading, unless the origin is removed | [replaced-before-quorums](bug-replaced-before-quorums.md) | none |
| A lagging `GetCut` over large tips never completes. | reproduced, and fixed | [suspicions-about-commits](bug-suspicions-about-commits.md) | `Requests.ACutIsSigned…` |
| While commits stand still, the floor stops short of them. | reproduced, and fixed | [b90-suspension-between-two](bug-b90-suspension-between-two.md) | `SuspensionsWithoutAQuorum.…` |
| A leaver goes before its successor has a copy. | reproduced, and fixed | [b40-keepers-lost-in-turn](bug-b40-keepers-lost-in-turn.md) | Keepers.DoNotLeaveBeforeTheirSuccessors… (gone with [the keepers](watermarks.md)) |
| A keeper's answer is delayed across a change of roster. | refuted for the present code, by a test | [b43-rival-rosters-erased](bug-b43-rival-rosters-erased.md) | KeepersAnswer.ThatIsDelayed… (gone with [the keepers](watermarks.md)) |
| A wiped origin cannot fetch its log from full keepers. | reproduced, and fixed | [no-keeper-left](bug-no-keeper-left.md) | Keepers.ThatAreFullAndHavePassedTheFloor… (gone with [the keepers](watermarks.md)) |
| A take-back fills the reserve. | reproduced, and fixed | [b40-keepers-lost-in-turn](bug-b40-keepers-lost-in-turn.md) | AStandIn.ThatHasNoRoom… (gone with [the keepers](watermarks.md)) |
| A full ZFS cannot record a trim. | unexamined | [h9-full-disks](bug-h9-full-disks.md) | none |
| A batch is saved though its key's record was not. The book of cut-offs drops an error. | refuted for the present code: both records are gone | [saved-of-another-batch](bug-saved-of-another-batch.md), [revocation-by-position](revocation-by-position.md) | none |
| New consumers outgrow a full disk's room. | reproduced, and fixed | [false-confirmations](bug-false-confirmations.md) | `NewConsumers.…`, `AConsumerAmongHundreds.…` |
| `submit` does not sync its files. | true by reading, and fixed | [false-confirmations](bug-false-confirmations.md) | none |
| A hole across the floor is never mended. | reproduced, and fixed | [b110-old-damage-starves-mending](bug-b110-old-damage-starves-mending.md) | `OldDamage.InTheSameHoleLetsTheRestBeMended` |
| Damage at the own floor stops a start. | refuted by a test | [halts-that-were-gone](bug-halts-that-were-gone.md) | `DamageAtTheOwnFloor.StopsNoStart` |
| A starved new keeper says `DAMAGED` without damage. | unexamined | none | none |
| The settlement books differ after etcd is restored. | reproduced with a stand-in for etcd, and partly fixed: "a restored etcd" | [settlement-after-a-snapshot](bug-settlement-after-a-snapshot.md) | `tests/shipping/settlement_test.py` |
| A record reader's cursor changes in place. | true by reading; fixed in Python, and kept on purpose in C++ | [b24-half-read-has-no-hash](bug-b24-half-read-has-no-hash.md), [small-wrong-answers-of-clients](bug-small-wrong-answers-of-clients.md) | none |
| The last number wraps. | refuted for the present code, by reading and a test of Python | none | `test_the_count_does_not_wrap_after_the_last_number` |
| One far-future time spoils `Seek`. | reproduced; fixed for a start, and documented for a batch | [wrong-clocks](bug-wrong-clocks.md) | `Seeking.IsNotMisledByTheClockOfAStartThatSavedNothing` |
| `tail --origin` follows a former namesake. | refuted for the present code, by reading | none | none |
| A signal leaves half a line in `tail`'s file. | reproduced, and fixed | [signals-and-output](bug-signals-and-output.md) | `test_a_signal_leaves_no_half_line_in_a_file` |
| Any failure of `sock_diag` is a final denial. | refuted by a test | [b139-denied-for-good](bug-b139-denied-for-good.md) | `LocalUser.IsNotDeniedWhileTheKernelCannotBeAsked` |
| A slow replay uses up all subscribers' budget. | unexamined; an outside test once saw stalled readers delay a fast one | none | none |
| A healthy node ends calls with "Socket closed". | a likely cause was reproduced, and fixed | [socket-closed](bug-socket-closed.md) | `Protocol.OutlastsTheReset…` |
| Resuming a consumer throws. A cut's check outlives its backend. Jobs read a `Context` that changes. | refuted by reading | [halts-that-were-gone](bug-halts-that-were-gone.md) | none |
| Look-ups in the roster are unchecked. | one was reproduced, and fixed; the rest are refuted by reading | [b81-doctor-passes-without-a-key](bug-b81-doctor-passes-without-a-key.md) | `TransportTest.RefusesToProbe…` |
| Keepers lie. | reproduced, and fixed | [lying-keeper-strips-a-floor](bug-lying-keeper-strips-a-floor.md) | LyingKeeper.… (gone with [the keepers](watermarks.md)) |
| A hostile origin makes a node skip batches. | reproduced, and fixed | [alone-with-a-liar](bug-alone-with-a-liar.md), [proposals-believed](bug-proposals-believed.md), [feigned-starts](bug-feigned-starts.md), [full-node-blames-the-keepers](bug-full-node-blames-the-keepers.md) | `FalseCheckpoint.…`, `SilentLiar.…` |
| A liar claims copies, gives a wiped node another history, causes `STALLED`, or falsely acknowledges an address. A stranger takes all turns for briefings. | unexamined; limits 19 and 20 admit the first two | none | none |
| Six old seeds failed. | unexamined; a seed does not replay on later code | [fault-simulator](fault-simulator.md), [stalls](stalls.md) | none |
| A batch spreads before its client has read the receipt. | true, and unavoidable | [contradictions](contradictions.md) | none |
| The documents contradict each other in 19 places. | true; one stays open, as B39 | [contradictions](contradictions.md) | none |

The checks that excused too much have their verdicts in [one entry for the simulator](bug-the-oracles-excuses.md), and [one for the rest](checks-that-excused.md).

## What outside tests of the fixes found

| a test of | how it showed | state | entry | test |
| --- | --- | --- | --- | --- |
| a fix | A commit that waited inside the node undid a rewind. | fixed | [rewind-undone](bug-rewind-undone.md) | `Consumer.IsNotMovedAfterARewind…` |
| a fix | Restored replicas passed for intact beside a grown log. | fixed | [b32-rewind-hidden](bug-b32-rewind-hidden.md) | `GoneBack.IsABackupOfTheReplicasThough…` |
| a fix | A restored node denied a consumer to its owner. | fixed | [anothers-consumer](bug-anothers-consumer.md) | `OwnedConsumer.IsNotDeniedToItsOwnerOnTheWordOfAnOldDisk` |
| a fix | A halted node's archive and cuts lacked that stream in silence. | fixed | [b101-halted-node-gives-no-cuts](bug-b101-halted-node-gives-no-cuts.md), [archives-and-their-consumers](bug-archives-and-their-consumers.md) | `HaltedAtALostCommit.…`, `test_an_archive_that_lacks_a_halted_stream_does_not_pass` |
| a fix | A node was ready with an expired issuer. | fixed | [b77-ready-with-an-expired-certificate](bug-b77-ready-with-an-expired-certificate.md) | `Validity.EndsWithTheFirstIssuerThatExpires` |
| a fix | `verify` passed an archive with an emptied stream. | fixed | [b69-archive-cut-at-its-beginning](bug-b69-archive-cut-at-its-beginning.md) | `test_a_stream_that_is_emptied_does_not_pass` |
| a fix | `Seek` named an old end on a full disk. | fixed | [seek-on-a-full-disk](bug-seek-on-a-full-disk.md) | `Seeking.NamesNoEndAtANodeThatHasFallenBehind` |
| a fix | A node that was cut off skipped batches that its peers held. | fixed | [b107-short-copies](bug-b107-short-copies.md) | `ACopyThatIsCutOff.…` |
| a fix | Beside an omission, `--since` and "new" began before it. | fixed | [since-before-a-gap](bug-since-before-a-gap.md) | `AShortCopy.HasATimeLie…`; none for "new" |
| a fix | `verify` called a store with an omission damaged. | fixed | [gap-taken-for-damage](bug-gap-taken-for-damage.md) | `test_a_gap_in_a_nodes_copy…` |
| a fix | Just after a restart, "new" gave old batches. | fixed | [early-answers](bug-early-answers.md) | `ANewReader.GetsNothingOldWheneverItComesToARestartedNode` |
| a fix | After a start, "new" skipped batches that were saved since the call. | fixed | [new-by-the-clock](bug-new-by-the-clock.md) | `AnEarlyReader.…` |
| a fix | One full member kept `close --trim` from erasing anywhere. | fixed | [erased-too-soon](bug-erased-too-soon.md) | `AnUnreadStreamToErase.PassesThrough…` |
| a fix | Standbys from before the upgrade formed a second network. | fixed, by undoing that fix | [standbys-from-an-old-copy](bug-standbys-from-an-old-copy.md) | `UpgradedDisks.StaySparesSinceAllMayBeCopies` |
| a fix | Behind a link that dropped large packets, a node skipped batches. | fixed | [omitted-behind-a-black-hole](bug-omitted-behind-a-black-hole.md) | `ACopyThatGetsOnlySmallPackets.…` |
| a fix | Two restored members kept an upgraded network from starting. | fixed | [upgrade-never-starts](bug-upgrade-never-starts.md) | `UpgradedRosters.…`, `UpgradedBackups.…`, `AnOldEnd.…` |
| a fix | Leaving `with Pool()` now and then never returned. | fixed | [terminated-workers](bug-terminated-workers.md) | `test_so_does_a_terminated_worker_whose_main_thread_never_returns_to_python` |
| a fix | After the upgrade, a finished archive locked its successor out. | fixed | [two-archives-one-name](bug-two-archives-one-name.md) | `test_nor_if_both_are_of_an_earlier_release` |
| operations | A removal beside an absent voter stopped all commits. | partly: "several removals" | [removal-beside-an-absent-voter](bug-removal-beside-an-absent-voter.md) | `ARemovalBesideAnAbsentVoter.…`, `KnownIssueOfSeveralRemovals.…` |
| operations | An archive never passed a block that was given up. | fixed | [archive-waits-for-a-certificate](bug-archive-waits-for-a-certificate.md) | `test_an_archive_takes_what_lies_before_damage…` |
| operations | An empty archive took the real one's consumer. | fixed | [archive-takes-a-rewound-consumer](bug-archive-takes-a-rewound-consumer.md) | `test_nor_does_it_take_that_consumer…` |
| operations | `verify` passed an archive without a stream's first batches. | fixed | [gap-before-the-first-batch](bug-gap-before-the-first-batch.md) | `test_an_archive_reports_a_streams_first_batches…` |
| operations | A reinstated member with an archive stayed stalled. | fixed | [archive-waits-for-a-certificate](bug-archive-waits-for-a-certificate.md) | `test_an_archive_takes_what_no_voter_can_certify…` |
| operations | A restart ended the alarm for batches that were set aside. | fixed | [set-aside-forgotten](bug-set-aside-forgotten.md) | `Orphans.ThatAreSetAsideRaise…` |
| operations | An idle member was blamed for pinning the log. | fixed | [idle-origin-blamed](bug-idle-origin-blamed.md) | `Watermarks.NameNoOrigin…` |
| operations | A new archive took a consumer whose name was abbreviated. | fixed | [archives-and-their-consumers](bug-archives-and-their-consumers.md) | `test_nor_if_the_voters_have_abbreviated_its_name` |
| operations | The upgrade left nodes with two addresses standing by. | fix undone, as it lost data; the upgrade has a step for it | [upgrade-stands-by](bug-upgrade-stands-by.md) | `UpgradedDisks.GoOnOnceAQuorumIsDeclaredCurrent` |
| operations | A finished archive spoiled itself and its successor. | fixed | [archives-and-their-consumers](bug-archives-and-their-consumers.md) | `test_a_finished_archive_does_not_move…` |
| operations | An archive dropped the batches before a gap. | fixed | [archive-drops-kept-batches](bug-archive-drops-kept-batches.md) | `test_an_archive_keeps_what_its_node_has_kept…` |
| operations | A backup of an archive or of its node locked the archive out. | fixed | [two-archives-one-name](bug-two-archives-one-name.md) | `test_a_backup_from_before_the_upgrade_goes_on` |
| operations | A leaver's archive failed `verify`. | fixed | [leavers-archive-unproven](bug-leavers-archive-unproven.md) | `Removal.LeavesTheMemberACut…` |
| operations | An archive of a lost history passed, or stopped on all streams. | fixed | [archive-of-a-lost-history](bug-archive-of-a-lost-history.md) | `test_an_archive_with_a_lost_history…` |
| operations | `resubmit` handed out a damaged payload. | fixed | [damaged-orphans-handed-out](bug-damaged-orphans-handed-out.md) | `test_a_damaged_one_is_neither…` |
| operations | `plan` sized disks too tightly. | fixed | [plan-sizes-disks-too-tightly](bug-plan-sizes-disks-too-tightly.md) | `Planning.AllowsForTheLag…` |
| operations | A proposal took an address that nobody can call. | fixed | [address-nobody-can-call](bug-address-nobody-can-call.md) | `NewAddress.IsOneThatPeersCanCall` |
| operations | Alerts fired for good in a healthy network. | fixed | [alerts-that-never-end](bug-alerts-that-never-end.md) | `monitoring/alerts_test.yml` |
| operations | Sound archives of 0.2.0 failed `verify` at feature level 2. | fixed | [archives-and-their-consumers](bug-archives-and-their-consumers.md) | `test_a_finished_archive_gets_its_beginning_signed_and_no_gap` |
| operations | `archive` and `verify` of 0.2.0 failed on new blocks. | partly: the old `archive` still exits, and the changelog has the step | [archives-and-their-consumers](bug-archives-and-their-consumers.md) | `test_an_earlier_release_is_told…` |
| operations | At another node, `resubmit` called committed batches refused. | fixed | [small-wrong-answers-of-clients](bug-small-wrong-answers-of-clients.md) | `test_another_members_node_judges_no_batch` |
| operations | `TallyrunDiskFilling` never fired. | fixed | [trims-hid-a-filling-disk](bug-trims-hid-a-filling-disk.md) | `ForecastTest.CountsThat…` |
| operations | The upgrade let a revoked producer's batch commit. | fixed as far as is possible: limit 9 | [upgrade-reopens-revocations](bug-upgrade-reopens-revocations.md) | `UpgradedRevocation.…` |
| failover | With standbys, both halves of a split committed. | fixed | [standbys-across-a-split](bug-standbys-across-a-split.md) | `TwoSites.…` |
| a fix | An expelled member's stream ended without what an absent member held. | fixed as far as is possible: limit 6 | [absent-holder](bug-absent-holder.md) | `AnExpulsion.…`, `AHolderThatStaysAway.…` |
| the clients | `close` in a signal's handler hung. | fixed | [handlers-break-producers](bug-handlers-break-producers.md) | `test_a_handler_may_close_in_the_midst_of_a_submit` |
| the clients | `submit` in a handler dropped its batch. | fixed | [handlers-break-producers](bug-handlers-break-producers.md) | `test_a_handler_may_submit…` |
| the clients | A start with the clock ahead spoiled `Seek`. | fixed | [wrong-clocks](bug-wrong-clocks.md) | `Seeking.IsNotMisledByTheClockOfAStartThatSavedNothing` |
| the clients | With the clock set back, `--since` hid trimmed batches. | fixed | [wrong-clocks](bug-wrong-clocks.md) | `Seeking.HidesNoTrim…` |
| the clients | A young orphan was set aside as too old. | fixed | [wrong-clocks](bug-wrong-clocks.md) | `Orphans.AreNoOlderThanTheBlocksBeforeThem` |
| the tools | A standby never got a roster. | fixed | [standby-without-rosters](bug-standby-without-rosters.md) | `Standby.…` |
| the tools | A standby did not take over from a node behind a closed port. | fixed | [deaf-incumbent](bug-deaf-incumbent.md) | `TransportTest.WelcomesASecondNode…` |
| the tools | A standby's status misled, and a fork's alert never ended. | fixed | [standbys-answers](bug-standbys-answers.md) | `ASecondSite.…`, `Metrics.…` |
| the clients | With a slow token, `submit` saved nothing. | fixed | [slow-token-saves-nothing](bug-slow-token-saves-nothing.md) | `Client.GetsReceiptsWhileASlowTokenSignsABacklog` |
| the clients | Of five lost receipts, the clients named one. | fixed | [one-lost-receipt-of-five](bug-one-lost-receipt-of-five.md), [small-wrong-answers-of-clients](bug-small-wrong-answers-of-clients.md) | `test_python_names_each_batch_that_is_lost_after_its_receipt` |
| the clients | Workers of "forkserver" and of pools lost records. | fixed | [worker-forgets-its-finalizer](bug-worker-forgets-its-finalizer.md), [terminated-workers](bug-terminated-workers.md) | `test_so_does_a_worker_whose_module_makes_the_producer`, `test_so_does_a_worker_that_its_pool_terminates` |
| the clients | Six cases in which a client waited for good, kept quiet or misled. | fixed | [producers-that-wait-or-keep-quiet](bug-producers-that-wait-or-keep-quiet.md) | in that file |
| the clients | After a failover, running clients stayed at the replaced node. | fixed | [clients-stay-at-a-replaced-node](bug-clients-stay-at-a-replaced-node.md) | `tests/shipping/second_site_test.py` |
| the clients | A TLS key from a pipe aborted the command. | fixed | [b124-renewed-certificate-unread](bug-b124-renewed-certificate-unread.md) | `test_a_tls_key_may_come_from_a_pipe_or_be_taken_away` |
| the clients | C++ forgot a TLS key whose file had gone. | fixed | [b124-renewed-certificate-unread](bug-b124-renewed-certificate-unread.md) | `test_a_tls_key_may_come_from_a_pipe_or_be_taken_away` |
| the clients | `wait_for` failed for good after a trim. | fixed | [confirmed-receipt-asked-again](bug-confirmed-receipt-asked-again.md) | `test_a_producer_does_not_ask_again…` |
| the clients | A busy producer learned of no slow commit. | fixed | [late-commits](bug-late-commits.md) | `test_newer_receipts_do_not_displace_the_question_about_a_commit` |
| the clients | Behind nginx, a dead ledger's commit undid a rewind. | fixed for clients with a fence, and unavoidable for others: "a late commit" | [rewind-undone](bug-rewind-undone.md) | `tests/shipping/proxy_test.py` |
| the clients | `result()` in a handler hung. | fixed | [small-wrong-answers-of-clients](bug-small-wrong-answers-of-clients.md) | `test_a_handler_may_wait_for_its_own_answer` |
| the clients | On a slow link, the second large batch was never saved. | fixed | [socket-closed](bug-socket-closed.md) | `Protocol.OutlastsTheReset…` |
| the clients | After a kill, `tail` glued a batch to half a line. | fixed | [tail-glues-a-line](bug-tail-glues-a-line.md) | `test_no_batch_is_glued…` |
| the core | Restored replicas with orphans passed for intact. | fixed | [b32-rewind-hidden](bug-b32-rewind-hidden.md) | `GoneBack.IsABackupOfTheReplicasWhoseOrphans…` |
| the core | A member released its orphans' sequences. | fixed | [orphans-released](bug-orphans-released.md) | `Orphans.ReleaseNone…` |
| the core | An expelled node never saw its last commit. | fixed | [expelled-node-sees-no-commit](bug-expelled-node-sees-no-commit.md), [await-at-a-removed-member](bug-await-at-a-removed-member.md) | `Removal.ShowsTheMember…`, `AwaitAtARemovedMember.…` |
| the core | After a restart on a full disk, a tail did not commit. | partly: "an unfinished start" | [tail-waits-for-a-start](bug-tail-waits-for-a-start.md) | `Leeway.…`, `KnownIssueOfAnUnfinishedStart.…` |
| the core | A restart beside full disks stopped a stream for good. | partly: "an unfinished start" | [tail-waits-for-a-start](bug-tail-waits-for-a-start.md) | `AnOriginThatRestarts.…` |
| the core | One lying keeper kept a wiped member from recovering. | fixed | [lying-keeper-strips-a-floor](bug-lying-keeper-strips-a-floor.md) | LyingKeeper.… (gone with [the keepers](watermarks.md)) |
| the core | A liar stopped trimming, and status blamed the honest. | fixed | [proposals-believed](bug-proposals-believed.md) | `HostileOrigin.WhoseWatermarksNameNoTrueBlock…` |
| the core | A hostile origin made a returning member skip batches. | fixed | [proposals-believed](bug-proposals-believed.md) | FalseCheckpoint.CannotMakeAKeeperDeny… (gone with [the keepers](watermarks.md)) |
| the core | A made-up proposal had batches released at once. | fixed | [proposals-believed](bug-proposals-believed.md) | `FalseCheckpoint.HasNothingAnnouncedWithinTheRetention` |
| the core | After `roster floor`, a consumer's commits were refused. | fixed | [ordered-floor-signed](bug-ordered-floor-signed.md) | `TheGovernorsFloor.IsNobodysRelease` |
| the core | A slow link made a node skip batches below the governors' floor. | fixed | [empty-copy-skipped-below-a-floor](bug-empty-copy-skipped-below-a-floor.md) | `AnEmptyCopyThatGetsOnlySmallPackets.…`, `AWipedOrigin.…` |
| the core | A slow link had a closed stream erased unread. | fixed | [slow-link-gave-up-a-closed-stream](bug-slow-link-gave-up-a-closed-stream.md) | `AnOrderToErase.WaitsForAConsumerWhoseNodeFetchesSlowly` |
| the core | Keepers erased a closed stream that a confirmed commit held. | fixed | [hold-after-an-order-to-erase](bug-hold-after-an-order-to-erase.md) | `AnOrderToErase.RefusesAHold…`, `AnEarlyOrderToErase.…` |
| the core | A stand-in called itself stalled, and refused `Seek`. | fixed | [stand-in-called-stalled](bug-stand-in-called-stalled.md) | AStandIn.IsNotStalled… (gone with [the keepers](watermarks.md)) |
| the core | An unfinished stand-in kept `roster floor` from working. | fixed | [stand-in-hid-the-floor](bug-stand-in-hid-the-floor.md) | AStandIn.ThatTheLastKeepers… (gone with [the keepers](watermarks.md)) |
| operations | Status briefly blamed members that kept up. | fixed | [blamed-for-an-old-word](bug-blamed-for-an-old-word.md) | `AStoppedLedger.…` |
| a fix | After a failover, `archive` stayed at the replaced node. | fixed | [archive-stays-at-a-replaced-node](bug-archive-stays-at-a-replaced-node.md) | `test_running_clients_leave_the_replaced_node` |
| a fix | A worker lost its records, or forgot a SIGTERM, if it had just changed its handler. | fixed | [terminated-workers](bug-terminated-workers.md#the-design-that-stays) | `test_or_on_another_thread`, `test_a_handler_that_is_set_after_the_signal_does_not_undo_it` |
| a fix | Python read compressed records at 5 MB/s. | fixed | [b72-zstd-releases-differ](bug-b72-zstd-releases-differ.md#one-walk-for-both) | none; measured |
| a design | A forking voter left ledgers at different places. | fixed for one liar; for two, by the governors | [withheld-vote](bug-withheld-vote.md) | `WithheldVotes.…` |

What the fault simulator, the model and CI found meanwhile is in [the index](README.md#bugs), as are the finds of earlier outside tests.
