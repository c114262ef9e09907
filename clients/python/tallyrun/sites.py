"""A connection to each of a member's nodes. Where there are several, a thread for each keeps asking how it is."""

import threading
import time
import weakref
from typing import Any

import grpc

from .choice import SECONDS_BETWEEN_QUESTIONS, Choice
from .connection import Channel, Connection, read_pipes
from .errors import Error, reason_of
from .process import check_own
from .tether import Tether
from .v1.monitoring_pb2 import GetStatusRequest

# A question that hangs is asked anew, perhaps with renewed files. That is no sign of the node's health.
_QUESTION_SECONDS = 10.0
_AWAY = "unavailable", "internal", "unknown"  # the last two: a proxy has reset the call


class Sites:
    """Once the first call has gone, no caller takes a lock: a signal's handler may wait for other callers."""

    def __init__(self, addresses: list[str], tls_files: list[Any]) -> None:
        self.has_choice = len(addresses) > 1
        tethers, piped = [Tether() for _ in addresses], read_pipes(tls_files)
        self._connections = [
            Connection(address, tls_files, piped, tether if self.has_choice else None)
            for address, tether in zip(addresses, tethers)
        ]
        self._lookout = _Lookout(self._connections, tethers, Choice(addresses))
        weakref.finalize(self, self._lookout.stop).atexit = False

    def channel(self) -> Channel:
        """To the chosen node. Its streams and futures are cancelled when another is chosen."""
        check_own(self._connections[0])
        return self._connections[self._lookout.await_choice() if self.has_choice else 0].channel()

    def close(self) -> None:
        self._lookout.stop()
        for connection in self._connections:
            connection.close()


class _Lookout:
    def __init__(self, connections: list[Connection], tethers: list[Tether], choice: Choice) -> None:
        self._connections, self._tethers, self._choice = connections, tethers, choice
        self._news = threading.Condition()
        self._asking_since = 0.0
        self._is_stopped = False

    def stop(self) -> None:
        self._is_stopped = True

    def await_choice(self) -> int:
        if not self._choice.is_in_use:
            self._await_first_answers()
        if self._choice.failure:
            raise Error("invalid_argument", self._choice.failure)
        return self._choice.chosen

    def _await_first_answers(self) -> None:
        with self._news:
            if not self._asking_since:
                self._asking_since = time.monotonic()
                for index in range(len(self._connections)):
                    threading.Thread(target=self._keep_asking, args=[index], name="tallyrun-node", daemon=True).start()
            while (left := self._asking_since + self._choice.first_wait() - time.monotonic()) > 0:
                self._news.wait(left)
            self._choice.is_in_use = True

    def _keep_asking(self, index: int) -> None:
        is_away = False
        while not self._is_stopped:
            if self._choice.is_worth_asking(index, time.monotonic()):
                is_away = not self._ask(index, waits_for_it=is_away)  # only such a call makes gRPC reconnect at once
            time.sleep(SECONDS_BETWEEN_QUESTIONS)

    def _ask(self, index: int, waits_for_it: bool) -> bool:
        """Returns whether the node may be there."""
        try:
            ask = self._connections[index].channel().monitoring.GetStatus
            status = ask(GetStatusRequest(brief=True), timeout=_QUESTION_SECONDS, wait_for_ready=waits_for_it)
        except ValueError:  # it is closed
            return True
        except grpc.RpcError as failure:
            if reason_of(failure) not in _AWAY:
                return True
            status = None
        with self._news:
            if status is None:
                self._choice.on_unreachable(index, time.monotonic())
            else:
                self._choice.on_answer(index, status, time.monotonic())
            for each, tether in enumerate(self._tethers):
                tether.set_chosen(each == self._choice.chosen and not self._choice.failure)
            self._news.notify_all()
        return status is not None
