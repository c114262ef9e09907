# The lab's clients record intervals, not instants

**The problem.** A batch that a peer sees before its receipt was *sent* is a violation. The lab only knows when it *read*
each message, and it shares the machine with the nodes. Two sites may be 10 ms apart, so a producer that is 10 ms late
would invent a violation, and a late subscriber would hide one.

**Options.**

- The gRPC library, with a tolerance. Its own threads read the sockets, so there is no telling how long a message lay
  there, and any tolerance is either a blind spot or a source of false alarms. Not built.
- The kernel's receive timestamps. TCP merges what waits in a socket and keeps one time for it, so they are least exact
  just when the reader is late. Not built.
- Own the sockets, and speak gRPC through nghttp2. A thread polls without waiting, once a millisecond, so it knows when
  each socket was last empty. Every answer gets that time and the time it was read. **Chosen.** An order counts only if
  the intervals prove it, and overlaps are reported as `order_undecided`. It costs up to a millisecond on each time.

**What happened.** The first run of `five-continents` shared its 32 cores with compilers (load average 57). The clients
were late for 14.9% of their work and 3,619 orders were undecided; the run was marked invalid, and no violation was
invented. A nice value of -15 had not helped, probably because the kernel shares out time between sessions first, and
every node has its own. With real-time priority, `crashes` on a machine as busy had 0.02% late and none undecided.

**Wrong guesses.**

- *A backlog should be sent oldest first.* In `full-rate` the nodes read more slowly than the 700 MB/s offered, the
  client's queue grew to the 2 s deadline, and every batch then arrived with 1 ms left to be admitted. Nodes with room to
  spare refused about half of all that they read, and saving fell from 823 to 214 MB/s. Now a batch in the last quarter
  of its time goes behind the younger ones. It is still given up only at its deadline.
- *One thread for a connection is enough.* SHA-256 runs at 1.35 GB/s here, so signing alone takes half a core at
  700 MB/s, and a subscriber took 0.6 cores for each GB/s. Connections with large messages now get a second thread.
- *A node that has not been heard for 30 s has hung.* With 1,000 nodes on an overloaded machine the lab itself stalled
  for 30 s, asked nothing, and blamed every node. Silence now counts from the oldest unanswered question.
