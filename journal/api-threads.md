# Which threads serve the API

Since [S4](bug-s4-clients-exhaust-memory.md) we no longer use gRPC's server. The loops remain, each with its own connections.

**The problem.** A node must answer at once when it is nearly idle (1,000 nodes with a batch every few seconds), cost
little when sixty share a machine, and stream gigabytes a second when it is large. gRPC 1.51 offers three ways to write
a server. The two programs behind the figures are in commit `4781ba0`. All were measured on a 32-core virtual machine
that was busy with other work, so trust the ratios more than the values.

**The callback interface** was the plan: it is the one that gRPC recommends. But on Linux this version runs callbacks on
threads that poll for a second and then sleep for 100 ms. We made 200 calls to an idle server, 0.5 to 2 s apart:

| server | median | calls over 10 ms | slowest |
| --- | --- | --- | --- |
| callbacks | 0.6 ms | 7 | 93 ms |
| completion queue | 0.6 ms | 0 | 0.9 ms |

A nap at the origin and another at the reader would take a third of the latency promise. **The synchronous interface**
needs a thread for each open call. So we run **completion queues** on our own threads (`rpc::Loop`). A call belongs to
one thread and needs no locks. gRPC's ready-made health and reflection services would each bring their threads back,
so we answer those two protocols ourselves, in about a hundred lines.

**One loop or two.** Reading for a subscriber may wait for a disk, and a receipt should not wait behind it, so we began
with a loop for each (until `9cd32e4`). But all of gRPC's queues share one epoll set, and two idle loops keep waking each
other to take turns at it. With 1,000 batches of 14 kB a second in and out, the API took 0.37 cores with two loops and
0.24 with one; in a second pair of runs, 0.19 and 0.11. So a node on links below 1 Gbit/s had one loop, and accepted
that a receipt may wait for one read. [That was a mistake](bug-read-on-the-api-thread.md), and our own loops share no epoll set: every node now keeps them apart.

**Smaller things.**

- `linger_ms = 5` cut the same load from 3,991 responses to 667, and the API from 0.34 cores to 0.22.
- Debian builds Abseil with its deadlock detector on, and it showed in the profile. Turning it off changed nothing at
  1,000 batches a second. With 512-byte batches at full speed the API took 15 and 20 µs a batch with it, and 15 and 11
  without: probably a gain, within much noise.
- gRPC keeps an idle thread for each core of the machine. We replace its `gpr_cpu_num_cores`; six threads of its own
  remain, and they wake about twice a second in all.

**A wrong guess.** We set the client's reconnection backoff to 250 ms and believed it. Tests then took five or ten
seconds each: gRPC completes a connection only while some thread waits on the channel, or else every five seconds, and
a call that fails at once does not wait. The client now waits.
