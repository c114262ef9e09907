# B214: as a container's first process, commands did not end at SIGTERM

Outside tests of 0.6.0 found that `tail >FILE` froze, and that `archive` and an idle `submit` ran on.

The kernel drops a signal for process 1 unless it has a handler. Most commands had none, and `tail` raised the signal again with its output locked.

As process 1, every command now begins with a handler that exits with 128 and the signal's number. `tail` ends by the same function. Other processes are as before.

Test: `FirstProcess` in `tests/shipping/first_process_test.py`.
