# In ksh, `tail --consumer` committed what its reader never took

**Found by** a tester of the clients.

**How it showed.** The reader took one payment and ended. `tail` had committed fifty, and the next run began at the 51st.
The other way round, a slow reader with a backlog had nothing committed for minutes, and every restart repeated it all.

**Causes.** `hand_over` waited only for a pipe, and ksh joins two programs by a pair of sockets. The cursor went to the `Committer` only after a whole response, which has up to 10,000 batches.

**Fix.** `hand_over` also waits until a Unix socket is empty, and sees whether the reader emptied it by closing it. Each batch that is taken moves the cursor.

**Tests.** `tests/shipping/tail_test.py`.

**Cost.** Into a Unix socket, as into a pipe, a consumer's batches go one at a time. What the far end of a TCP connection has read, no writer can know.
