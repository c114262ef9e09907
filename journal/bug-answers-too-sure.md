# Four answers to clients said more than was known

**Found by** a tester of the clients, as leads, and shown by a second reader.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| At a halted origin, `Await` said `NOT_FOUND` of a batch that a peer had delivered. | It looked only at its own history. | After a fork that answer is `FAILED_PRECONDITION`. | `AnOriginThatHasJustHalted.DoesNotDeny…` |
| `tail --origin NAME` at a wiped node printed the stream of the former member of that name. | It looked the name up in the roster that the node had before its recovery. | With a name it waits for the recovery. | `test_a_name_is_not_looked_up…` |
| `RemoveConsumer`, called again after `UNAVAILABLE`, said `NOT_FOUND` while a crash could still bring the consumer back. | It looked at what was not yet confirmed. | `NOT_FOUND` waits until the last removal is confirmed. | `Consumer.IsNotSaidToBeGone…` |
| A Python `Subscriber` that had raised a fault ended the next loop as if it had been closed. | That is what a generator does. | It raises the same again. | `test_a_subscriber_that_has_failed…` |

**Cost.** To read one stream during a recovery, `tail` needs the member's number.
