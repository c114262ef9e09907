"""A client of one Tallyrun node. The generated API is in tallyrun.v1, for whatever is not wrapped here."""

from .certificates import CertificateError, Roster
from .cuts import cursor_after, read_cut
from .envelope import BadEnvelope, pack_records, unpack_records
from .errors import AlreadySaved, CursorError, Error, OutcomeUnknown, Refused, StreamFault
from .node import Cursor, Node, Position
from .order import CutPart, read_order
from .producer import Producer
from .record_answers import RecordFuture, RecordReceipt, RecordsUnknown
from .record_producer import RecordProducer
from .record_reader import Record, RecordReader
from .signing import read_key
from .subscriber import Batch, Subscriber

__all__ = [
    "AlreadySaved",
    "BadEnvelope",
    "Batch",
    "CertificateError",
    "Cursor",
    "CursorError",
    "CutPart",
    "Error",
    "Node",
    "OutcomeUnknown",
    "Position",
    "Producer",
    "Record",
    "RecordFuture",
    "RecordProducer",
    "RecordReader",
    "RecordReceipt",
    "RecordsUnknown",
    "Refused",
    "Roster",
    "StreamFault",
    "Subscriber",
    "cursor_after",
    "pack_records",
    "read_cut",
    "read_key",
    "read_order",
    "unpack_records",
]
