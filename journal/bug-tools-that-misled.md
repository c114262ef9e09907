# `consumer list`, `verify` and the example ledger misled

**Found by** a tester of the clients, and one of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `consumer list` gave a current consumer of one stream thousands of unread batches, so beside a full disk the wrong one would be removed. | It counted the streams that the consumer does not hold. | `ListConsumers` says whether a consumer holds only some. | `Command.ListsAsUnreadOnlyWhatAConsumerHolds` |
| `verify` exited with 0 though every file of the origin log was gone. | It audited only directories with a store's files. | An `origin` beside `replicas` is audited too. | `test_an_origin_log_that_has_lost_every_file…` |
| The example ledger started from too old a backup if its node was recovering, and then held back trimming for good. | With any cursor it believed the node at once, which on an empty disk does not know what is trimmed. | It does so only if the node has kept its consumer, and otherwise waits until that knows where the streams begin. | `test_a_backup_that_is_too_old_fails…` |
| With the first form of that fix, the example did not go on after a lost disk while its node could not save. A second reader found that. | It waited for `serving`, which a node without a majority or with a full disk is not. | It waits only until a subscription at `START_OLDEST` begins. | `test_it_goes_on_after_a_lost_disk…` |
| An expelled node said that its last batch "will not be delivered". It was signed anew, the end was moved on, and ledgers read both. | The node cannot know what a silent member has read, or what the governors will do. | The sentence and the guide say so. | none; it is a wording |

**Cost.** One field more in the API. After a lost disk the example waits until its node knows where the streams begin.
