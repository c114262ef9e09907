# Readers were told of a fault too soon, or of one that was none

**Found by** a tester of the clients, in two earlier fixes that did not reach real clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A library's subscriber without `on_fault` failed at `INVALID`, and never handed out the last valid batches. | They came in the same response, and a reader looks at the faults first. | `INVALID` and `INCOMPLETE` wait for the next response. | `Validity.IsNotReportedTogetherWithTheBatchesBeforeIt` |
| A reader of the oldest or of new batches got `OTHER_HISTORY` for a stream that was closed below its floor. | The API turns those starts into positions, and placed them beyond the end. | It places them at the end. | `Opening.PlacesNoReaderBeyondTheEndOfAStream` |

The first fix left out `DAMAGED`, as a second reader showed on real nodes. Now whatever a read runs into waits too: `StreamFaults.DamageNotTogetherWithTheBatchesBeforeIt`.

**Cost.** One more response.

Two more of that tester's leads changed no code.

- **A delayed commit.** We held one in a proxy until a later one was confirmed, and the cursor went back. The node sees just what it would if the client had meant to rewind, so [the API's page](../docs/api.md#reading-exactly-once) now says so.
- **`TRIMMED` for a newcomer's consumer, after its replicas were wiped.** We tried 48 timings. Each of the 31 consumers whose commit was confirmed could read on. The 11 that could not had all been told `OUT_OF_RANGE`.
