"""No wait in a test lasts for ever. One that gives up says what the test's processes were doing."""

import contextlib
import signal
import time
import unittest
from typing import Callable, Iterator, NoReturn

# Of a whole case. CTest's limit is 1,500 s, and tells nothing.
CASE_SECONDS = 600

_witnesses: list[Callable[[], str]] = []
_deadlines: list[tuple[float, str]] = []


def give_up(what: str) -> NoReturn:
    raise AssertionError("\n\n".join([f"gave up waiting for {what}", *(tell() for tell in _witnesses)]))


@contextlib.contextmanager
def deadline(seconds: float, what: str) -> Iterator[None]:
    """Interrupts whatever the main thread waits for. It fires again until it is left, since clean-ups may hang too."""
    entry = time.monotonic() + seconds, what
    _deadlines.append(entry)
    _set_timer()
    try:
        yield
    finally:
        _deadlines.remove(entry)
        _set_timer()


def watch(test: unittest.TestCase, tell: Callable[[], str]) -> None:
    """Gives the case its deadline, and adds a process's state to the message of any wait that gives up."""
    if not _witnesses:
        test.enterContext(deadline(CASE_SECONDS, "the case to end"))
    _witnesses.append(tell)
    test.addCleanup(_witnesses.remove, tell)


def _set_timer() -> None:
    signal.signal(signal.SIGALRM, lambda *_: give_up(min(_deadlines)[1]))
    left = max(min(_deadlines)[0] - time.monotonic(), 0.001) if _deadlines else 0
    signal.setitimer(signal.ITIMER_REAL, left, 60)
