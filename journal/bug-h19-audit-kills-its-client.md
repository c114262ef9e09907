# H19: the audit killed its own client

**Found by** the audit, with seed 807, and traced by the outside review of 88358b7.

**How it showed.** Seed 807 ended without a verdict. A guest's node ran, but its client left no record, and three waits for it ran out.

**Cause.** An episode admitted a guest, waited for its node, and two or three seconds later sent its recorder SIGUSR2 to start a flood.
On an overloaded machine the recorder was still importing gRPC by then. It had no handler, so the signal killed it.
SIGUSR1 and SIGTERM could do the same.

**Fix.** A recorder prints a line once it has its handlers, and `Clients.record` returns only after that line. Members' and guests' recorders all start there.

**Test.** `tests/audit/clients_test.py` starts a real recorder and sends it all three signals at once. Without the wait, the first one kills it.

**Cost.** None to the product. The audit starts its recorders one after another.

## Two more flaws of the audit

- **A whole run could not finish.** Its episodes invited seven guests, and it wired namespaces for six. The latest rounds played a few episodes at a time, and so missed it. There is now room for all.
- **Promise 5 at seeds 201, 202 and 205** cannot be settled. Attempts went unanswered for 45 s while the clients themselves stood still, and those records are gone.
  A recorder now notes each of its own stalls, and a complaint under promise 5 says how much of the silence they explain. They excuse nothing.
- **Promise 65 at seeds 30213 and 30214.** On a busy machine `pay_across_restarts` outlasted the retention, so the client's last `Await` was rightly told that a batch was trimmed.
  A consumer at another node now holds that stream meanwhile, and the check is unchanged. With pauses added to the episode, the C++ client broke 65 without the consumer, and kept it with.

## The four seeds again

At 343851b, with a load of 60 to 390 on 32 cores. A whole run has 79 episodes, and there was time for none. So each seed's own order was played in part, and then judged. No run was repeated.

| seed | episodes | verdict | [its episode](promise-checks.md#the-seeds-of-issue-31) alone, starved |
| --- | --- | --- | --- |
| 802 | 1 to 28; in another run, 42 to 54 | kept, both | kept |
| 803 | 1 to 29 | **15 broken** | kept |
| 807 | 1 to 29 | kept | kept |
| 811 | 1 to 28; in another run, 62 to 76 | kept; the second was cut off, and has **68 broken** | kept |

No seed played episodes 30 to 41, 55 to 61 or 77 to 79 in its order. The old breaks did not show. The new ones were seen once each, at a load above 300:

- **15.** Seven seconds after its stores were damaged, a node had got too little of one step of mending within a lease. Its ledger was told `DAMAGED` for two seconds, and then went on. The API says so, and the check was wrong to know no cause for it. It now knows that one, at that node and until every ledger has read on.
- **68.** For two minutes, an origin of weight 3 saved 131 MB and one of weight 1 saved 103. [Simulated busy hosts do the same](bug-starved-repair.md#weights-on-a-busy-host), and the check stays as it is.

That second run of 811 ended in its 77th episode, because it was started from a copy of the audit without the documents. Its clients never finished, so 1, 14, 19 and 42 show as broken, and it says nothing of those.
