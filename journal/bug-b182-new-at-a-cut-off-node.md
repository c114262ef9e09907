# B182: a new reader got old batches, or missed new ones

**Found by** outside tests of 0.6.0, and the second half by reading. Both were then shown on real processes.

| how it showed | cause |
| --- | --- |
| `tail --from new` began at once at a node that had been cut off for half a minute, or was just paused. It later printed all that the others had committed meanwhile. | A node that had once caught up was sure of a stream's end without a report of the voters. |
| A reader that was made while its node was down missed all that was saved until the node answered. | A reader has no cursor until then. The libraries called again, and "new" counted from the last call. |

The second is why the first was hard: whatever makes a reader wait also lets its call break.

## The rule

**A reader keeps the moment of its making, and every call is placed at that moment or before it.**

- Its first call stands for that moment. A node that is in touch answers from its own commit point, and no clock has a say. The libraries withdraw that call if it is unanswered when the constructor returns, since it may still be on its way.
- Each later call names the moment twice: by its age on a steady clock, and by its wall time (`waited_ms`, `made_at_ms`). So does `tail` if its node did not answer at first, and after a start that was merely slow it names the age.
- A node that cannot answer from its own knowledge asks the voters in the same two ways (`engine/hindsight.h`). Each voter takes the earlier of the two.
- If too few remember, the reader gets its node's own place of that moment. If the node has started since, that is its place at the start, provided that the block before it is stamped earlier than the moment. Otherwise the reader is refused for good.
- A recalled place no longer rises to a floor. A reader whose new batches were trimmed while it waited is told.
- A client that sends no `waited_ms` would lose batches by waiting. A node that is cut off refuses it, and names the upgrade.
- After a pause of over a lease, a node counts as out of touch for one exchange, since what it hears first has waited in its socket. So may a first call have. That counts from its wall time, or else from the pause's beginning.

## Why it misses nothing

A batch that is saved after the moment M commits after M. So it is enough that the place is a commit point which some honest node had reached by M.

1. A first call that is answered at once gets the node's commit point, before the constructor has returned.
2. A voter's timeline errs only low, and the node takes a value that more voters name than may lie. So it is enough that an honest voter looks up a moment no later than M.
3. By age, it does so unless the steady clock of the reader or its node has stood still since M, or the call was held up on its way.
4. By wall time, it does so unless the reader's clock was ahead of that voter's at M. Nothing that happens at the reader or its node after M changes that number.

The voter takes the earlier, so a batch is missed only if 3 and 4 fail together, and then only within the smaller of the pause and the clock's lead.
A node's place at its start is right if the node was down from M until then. It is wrong only if the node ran after M unreached, and it and most voters restarted, and the origin's clock was behind as well.

## Why nothing that answers can do better

Take a reader and its node on one machine that hears nobody. In one run the reader is made, and the machine is then paused for 20 s with its clocks. In the other it is paused first, and the reader is made afterwards, with a wall clock that was 20 s ahead before the pause.
Or shift the lead to the first run: every clock and message can be made the same in both. The batches of those 20 s are new in one run and old in the other. Only a refusal is right in both, and it would have to hit every reader whose node does not answer at once.
That stops programs that start together with their node, as the documents of 0.6.0 allow. It was weighed, and not built.

## What failed before

| option | what a tester of the fix found |
| --- | --- |
| The reader waits until the node is in touch, and the voters then say how far the stream had been committed at the time of the call (f1c3073e). | The time of the call was only in the node's memory. After a restart the libraries called again, and missed batches. |
| The reader is placed at once, and calls again with a reading of the node's steady clock. The node later moves the cursor on (50ad494e). | The node's machine was paused, clock and all. The moment then seemed too recent. |
| The same, but the reader times the outage (d83c0ff9). | The reader ran on the paused machine too. It missed 10 of 11 batches. |

All three measured a span, which a pause shortens. A wall time that was read at the start is not changed by a pause. Those testers' scripts now pass. Their pause is a SIGSTOP with a preloaded clock, and no real virtual machine.

A wrong guess on the way: a voter whose commit point was 1 took the stream for one that had never had a batch. But that point is 1 for an instant after every start, so late readers got whole histories. It now needs to have caught up.

## What a tester of this fix found

Release 0.6.0 served all of these rightly. Each was shown on real processes, and its script now passes.

| how it showed | cause | cure |
| --- | --- | --- |
| A first call waited for 8 s at a paused node, and missed all that was saved meanwhile. | The node had the voters recall the moment at which it read the call. | The pause counts, as above. |
| At a starting node of 0.6.0, a reader missed batches. | The library withdrew the first call, and that node counted from the second. | It withdraws none at an older node that answers. |
| A reader that started with a new network was refused in half of the runs, and with a restarted one always. | No voter remembered a time before its own start. | A founder knows that its streams were empty. A restarted node gives its place at the start. |
| At a member that is no voter, beside voters of 0.6.0, it was refused. | Only voters kept a timeline. | All do. |
| `tail` at 120 ms from a healthy node got the whole history, if its clock was an hour behind or the node's ahead. | Its slow start counted as a failure, and the node turned its own clock into an age. | A slow start names only its age, and only the voters' clocks judge a wall time. |

## Tests

`AReaderThatKeepsTime.…`, `ANewReader.ThatKeepsNoTimeIsRefusedAtANodeThatIsCutOff`, `Client.TakesForNewAlsoWhatCameBeforeItsNodeAnswered`, and `test_from_new_it_misses_nothing_though_it_is_made_while_its_node_is_down`.

## Cost

- A reader that waits while its node and most voters restart gets `FAILED_PRECONDITION`, if that node has lost its disk, or had a new batch before it stopped. A consumer that exists is not affected.
- So does a client of 0.6.0 at a node that is cut off, or in the first half second after a long pause. At such a node a newer reader has no cursor, and no tentative batches, until the node is back in touch.
- A reader that has had to wait gets older batches by as much as its wall clock, or its node's, is behind the voters'. In a busy stream it also gets up to a quarter of its wait more.
- Members that do not vote keep a timeline too, of up to 256 kB. A constructor whose node is silent takes up to a second more.
- Two fields in the request, and one in the question to the voters.

## What is left

- The two faults together, as above. The tester also showed the other case: an origin whose clock is behind, a reader that cannot reach its node, and a restart of all. A stored time of the node's last stop would close that.
- A node of 0.6.0 ignores the new fields, and a client of 0.6.0 sends none. Either way, a reader whose node is down misses batches as before: nothing tells that node that a call is not the first.
- Voters of 0.6.0 go by the age alone, so a paused machine is enough there. A node that is cut off does not count them, so its reader gets old batches as before.
- If most voters restart while it waits, a reader gets all that its node had missed.
- For a lease after it is cut off, a node takes itself for in touch, and so it does after a shorter pause. Its reader gets the batches of those seconds.
