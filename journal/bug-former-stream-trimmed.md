# A former member's stream was trimmed without the governors

The manual of 0.4.0 said that nodes keep a closed stream until `roster close --trim`. With [watermarks](watermarks.md), 0.5.0 trimmed it after the retention, and changed the manual instead.

## How we knew

`tests/audit run --seed 911 --only guests_come_and_go` broke promises 32, 33 and 34. All three have this one cause.

| promise | what it showed | why |
| --- | --- | --- |
| 34 | All 532 batches were gone within a minute of the removal. | The retention was over. |
| 33 | A reader got `NOT_FOUND` "too soon", 1,578 times. | The end that it named was true. But the reader began at the oldest batch, and there was none. |
| 32 | The stream did not reach every reader in two minutes. | The same: a reader that gets no batch has not read to the end. No subscription stayed open. |

We had guessed that 32 was a bug of its own, and that the other two checks were out of date. No check has changed.

## The fix

Nothing of a former member's stream is *ripe* until the governors order it erased (`Ages::height_ripe`). So no watermark passes it, the longest lag does not count it, and nobody is named for holding it.
What was signed before the removal still counts. Voters of 0.5.0 wait for the watermarks too, so one upgraded member that is not suspended keeps the stream everywhere, unless there is a longest lag.

It cannot fill a disk for good. Such a stream no longer grows, is as large as it was on the day of the removal, and goes at the governors' word.

We did not put the rule into the node's own retention, which would have taken one line. A node must still give up damage below a floor of that stream, and that waits for the retention.

`Watermarks.KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer` fails without it. The fault simulator checks it too: `sim/planted/former-stream-trimmed.patch`.
