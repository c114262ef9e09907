# Leaving Python's `with Pool()` lost the records that its workers held

An outside test of the clients found it.

**Cause.** A pool ends its workers by SIGTERM, which runs no finalizer.

**Fix.** In a worker that leaves SIGTERM alone, a producer handles it. It finishes as at any other end, and then dies of that signal. A second one kills at once.

**Test.** `test_so_does_a_worker_that_its_pool_terminates`.

## A hang that the fix caused

A tester of the fix found it. In one run of 54, with no fault, leaving `with Pool()` never returned.

**Cause.** The first handler was in Python, which runs it only between two steps of the main thread. The signal came just before that thread blocked on the pool's lock, which `terminate` never gives back.
And only the main thread can set such a handler, so a producer of another thread had none.

| way out | verdict |
| --- | --- |
| `set_wakeup_fd` and a thread | There is only one, asyncio takes it away, and it too needs the main thread. |
| `sigwait` | Every thread must block the signal, and programs that the worker starts inherit that. |
| a handler in C | Chosen. The package has no C of its own, so it is `sigignore`: the signal leaves itself ignored, and a thread looks for that. |

**Cost.** A worker that has had a producer wakes twenty times a second. Its task runs on while the producers finish, and is held back at its next `send` or `submit`.
A call of C that keeps the interpreter's lock still delays the end, since the records are in Python's memory.

**Tests.** `test_so_does_a_terminated_worker_whose_main_thread_never_returns_to_python`, `test_so_does_a_terminated_worker_whose_producer_another_thread_has_made`, and `test_a_workers_own_handler_prevails` for what must not change.

## A loss that the second fix caused

Its tester set a handler for one step, and put the old one back. Python took that for the default, so a SIGTERM within the next 50 ms killed at once.
Python is now shown a handler of its own to put back. At the next look ours replaces it again, and wakes the main thread in case it has blocked with that handler due.
The looks go on after the last producer has closed, since the tester brought the old hang back by putting the handler back then.
The 50 ms remain if the producer was made during that step, or on another thread.

**Test.** `test_so_does_a_terminated_worker_that_has_just_put_the_old_handler_back`.

## What is left

The same tester had a worker set a handler around each `send`, ten times a second. Nine of thirty such workers ran on after `terminate`, and none did with the first fix.
The signal's only trace is its own disposition, which `signal.signal` wipes. A trace elsewhere takes a handler of our own in C, or the state of some other function of the C library. Neither was tried.
The second fix stays, since the first one's hang needed no handler at all.
