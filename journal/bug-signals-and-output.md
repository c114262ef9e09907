# A signal did not end `submit`, and cut `tail`'s last line

**Found by** outside tests of the clients. `submit` ignored SIGTERM while nobody read its output. The half line was suspected, and showed with a batch of 16 MiB.

**Cause.** `submit` prints every receipt before it ends, and waited for the pipe without a bound. And the kernel ends a write to a file at a fatal signal.

**Fix.** After a signal, `submit` gives up an output that takes nothing for five seconds. Its exit status then says that receipts are missing. If `tail` writes to a file, the signal takes effect between two writes.

**Cost.** One `poll` for each receipt.

**Tests.** `test_a_signal_ends_it_though_nobody_reads_its_output` and `test_a_signal_leaves_no_half_line_in_a_file`.
