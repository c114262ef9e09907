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

## The design that stays

The same tester had a worker set a handler around each `send`, ten times a second. Nine of thirty such workers ran on after `terminate`: the signal's only trace was its own disposition, which `signal.signal` wipes.
Both races came from looking later for what had happened earlier. So nothing looks any more, and one rule replaces the second and third fix: **in a worker, SIGTERM's default action is our handler.**

- The handler is our own C (`clients/python/native.cpp`). While a producer is open, it writes to a pipe that a thread reads. Otherwise, at a second signal, and in a forked child, it kills.
- A worker's `signal.signal` is wrapped. When the program asks for the default, it gets that handler, and the true default is never in place between the two. It still sees `SIG_DFL`.

| also weighed, by reading | why not |
| --- | --- |
| `faulthandler.register` on a pipe, a handler in C that Python ships | It writes nothing on a thread of gRPC's. With `all_threads` it walks other threads' frames without the interpreter's lock. |
| our handler, without the wrapper | No handler survives a program that sets the default, and a producer of another thread cannot show Python anything else to put back. |

**Cost.** The package has a compiled library, which [the check of zstd frames](bug-b72-zstd-releases-differ.md#one-walk-for-both) shares. An idle worker no longer wakes.
C code that sets the default through the C library has asked for the true one, and gets it until the next producer is made.

**Tests.** `test_also_if_it_has_made_the_producer_under_its_own_handler`, `test_or_on_another_thread`, `test_a_handler_that_is_set_after_the_signal_does_not_undo_it`.
