# Seeing "durable" from outside

**The problem.** Nothing may be acknowledged or forwarded before it is on the disk. The obvious test cuts the power and
looks for missing batches, but it can pass with no sync at all: a node that comes back fetches its own tail from its
peers, and only batches that nobody else had yet go missing. Most scenarios cut no power anyway.

**Options.**

- Ask the node. The scoring forbids trusting its claims.
- After a power loss, search what is left of the log for the recent batches. That looks at one instant of one site,
  and only in scenarios with that event. Not built.
- The library that makes power losses possible already journals every write and sync. Search each synced range for the
  signatures that the producer has sent, and give each batch the time at which its sync ended. **Chosen.** It checks every
  batch in every scenario, and knows nothing of the log's format, except that a signature is stored as it is.

**Numbers.** In `crashes` (60 sites, 8.3 MB/s saved) following all the disks took 7% of a core. The search grows with
the bytes saved, so above 100 MB/s only some sites are watched, and the report says how many. `--ignore-syncs` turns the
nodes' syncs into nothing; `Lab.CatchesNodesThatDoNotSync` shows that this is caught.

**Limits.** A log that compressed or encrypted its records would fail this check, though never pass it wrongly. Only the
signature's first eight bytes are sought, so a node that synced those and not the payload would be caught only by a real
`power_loss`.
