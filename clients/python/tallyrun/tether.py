"""Cancels the calls at a node that the client has left.

One that is cut off from its peers cannot learn that it is replaced, and would keep them for ever.
"""

import weakref
from typing import Any


class Tether:
    """Takes no lock. A call is entered before the flag is read, and the flag is set before the calls are."""

    def __init__(self) -> None:
        self._calls: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()
        self._is_chosen = True

    def tie(self, call: Any) -> Any:
        self._calls[id(call)] = call
        if not self._is_chosen:
            call.cancel()
        return call

    def set_chosen(self, is_chosen: bool) -> None:
        self._is_chosen = is_chosen
        if not is_chosen:
            for reference in self._calls.valuerefs():
                if call := reference():
                    call.cancel()


class TetheredMethod:
    """Stands in for a stub's method. A call that blocks cannot be cancelled, and stays free."""

    def __init__(self, method: Any, tether: Tether) -> None:
        self._method, self._tether = method, tether

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        outcome = self._method(*arguments, **options)
        return outcome if hasattr(self._method, "future") else self._tether.tie(outcome)

    def future(self, *arguments: Any, **options: Any) -> Any:
        return self._tether.tie(self._method.future(*arguments, **options))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._method, name)
