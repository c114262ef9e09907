# Six cases in which a client waited for good, kept quiet or misled

**Found by** an outside test of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Python's `close` said nothing of a batch that had lost its receipt, and `submit --wait saved` exited with 0. | Only a wait for commits reported the first such loss. | `close` logs it unless it was raised, and the command exits with 2. | `test_python_logs_a_loss_that_nobody_has_asked_about`, `test_the_command_fails_for_a_loss_though_it_was_to_wait_only_for_receipts` |
| At 4 Mbit/s, beside a subscriber that caught up, a producer learned of no commit. | Its questions had deadlines of one and two seconds, and the answers queued for longer. | Each `Await` gets twice the time that the last one took, up to 30 s. Python's greeting gets 30 s. | `test_both_producers_learn_of_a_commit_though_answers_take_seconds` |
| `flush` in a signal's handler never returned. | The signal had interrupted `future.done()`, whose lock the producer's thread needs. | After two seconds, that thread leaves the answer with a stand-in (`promise.py`). To release the lock instead could lose the interrupted call's wake-up. | `test_a_handler_may_flush_while_it_has_interrupted_a_future` |
| At an expelled node that had restarted, no batch was ever answered. | With a batch beyond its stream's end, that node says `recovering` for good, and a start is waited out. | A node that has left the roster gets only the producer's patience. Then what was sent is unknown, and the rest refused. | `test_a_node_that_has_left_and_never_recovers_keeps_no_batch_waiting`; none for C++ |
| `submit --repeat N A B` exited with 1, which means "not saved". | That check came before the status was set. | It exits with 2. | `test_a_repeat_of_two_batches_calls_neither_unsaved` |
| Until the node had answered, a C++ subscriber's `cursor` was the beginning. | It was set only by the first response. | It begins as the given one. | `Subscriber.StandsAtItsGivenCursorUntilTheNodeAnswers` |

A tester of the fix found that Python's longer greeting hung at a proxy's old upstream after a failover. It is now given up once a later call has been answered, and a break cancels the `Await`: `test_a_greeting_that_hangs_is_not_waited_out`.

**Cost.** A question to a node that has frozen behind a proxy can take 30 s to be asked again.

## Futures without locks

A tester of the fix found that `concurrent.futures.wait` holds the locks of all its futures, so a handler's `flush` took two seconds for each batch. One stop in four to eight took over 15 s.
We tried waiting only for the first lock. The 24th stop still took over 30 s, since the wait's own event has a lock too.

Now a producer's thread takes no lock that a caller can hold, and the timeout and the stand-in are gone. A future's lock only served to keep its state still for one reader, so each reader pins its own view instead.
A thread for each `wait` or `as_completed` takes that waiter's locks. One for the whole process would stop for good at a lock that `KeyboardInterrupt` has left behind.

**Cost.** In three alternating runs on a busy host, a future took 2.6 to 3.1 µs from its making to its result, and 5.4 to 6.4 before. A `wait` that finds unanswered futures starts a thread: 490 to 520 µs in a tight loop, and 7 to 14 before.

**Test.** `test_a_handler_may_flush_between_any_two_lines_of_a_wait_for_futures`.
