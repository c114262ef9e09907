"""A client of one Tallyrun node. The generated API is in tallyrun.v1, for whatever is not wrapped here."""

from .certificates import CertificateError, Roster
from .cuts import cursor_after, read_cut
from .errors import AlreadySaved, CursorError, Error, OutcomeUnknown, Refused, StreamFault
from .node import Cursor, Node, Position
from .producer import Producer
from .signing import read_key
from .subscriber import Batch, Subscriber

__all__ = [
    "AlreadySaved",
    "Batch",
    "CertificateError",
    "Cursor",
    "CursorError",
    "Error",
    "Node",
    "OutcomeUnknown",
    "Position",
    "Producer",
    "Refused",
    "Roster",
    "StreamFault",
    "Subscriber",
    "cursor_after",
    "read_cut",
    "read_key",
]
