"""One node, as its clients know it."""

import asyncio
import contextlib
import hashlib
import json
import struct
import time
import tomllib
import zlib

import grpc
from tallyrun.v1 import delivery_pb2_grpc, monitoring_pb2_grpc, submission_pb2_grpc

from founding import API_NAME, PRODUCERS, SHIPPED
from journal import fingerprint_of_text

CALL_TIMEOUT_S = 10
OPTIONS = [
    ("grpc.ssl_target_name_override", API_NAME),
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
]


class Node:
    def __init__(self, folder, member, address, journal):
        roster = tomllib.loads((folder / "roster.toml").read_text())
        self.network = bytes.fromhex(roster["network"])
        self.origins = list(range(json.loads((folder / "network.json").read_text())["members"]))  # No guests.
        (own,) = (entry for entry in roster["member"] if entry["id"] == member)
        self.producers = {producer["name"]: producer["id"] for producer in own["producer"]}
        self.folder, self.member, self.address = folder, member, address
        self.note = journal.note
        self.closing = asyncio.Event()
        # A slow reader must not hold up the producers' connection.
        self.submission = submission_pb2_grpc.SubmissionStub(self.connect())
        self.delivery = delivery_pb2_grpc.DeliveryStub(self.connect())
        self.monitoring = monitoring_pb2_grpc.MonitoringStub(self.connect())

    def connect(self, name="api"):
        """With the certificate of that name, or with none."""
        own = [(self.folder / f"{name}.{part}").read_bytes() for part in ("key", "crt") if name]
        credentials = grpc.ssl_channel_credentials((self.folder / "api.crt").read_bytes(), *own)
        return grpc.aio.secure_channel(self.address, credentials, OPTIONS)

    @contextlib.contextmanager
    def call(self, event, **fields):
        """Notes one call, with its times and status. The caller adds what came back."""
        fields.update(began=time.time(), code="ABANDONED")
        try:
            yield fields
            fields.update(code="OK")
        except grpc.aio.AioRpcError as error:
            fields.update(code=error.code().name, message=error.details())
        finally:
            self.note(event, **fields)

    def digest(self, origin, batch):
        name = struct.pack("<IIQ", origin, batch.producer, batch.producer_sequence)
        payload = memoryview(batch.payload)
        leaves = [hashlib.sha256(payload[at : at + 4096]).digest() for at in range(0, len(payload), 4096)]
        return hashlib.sha256(b"tallyrun batch v2" + self.network + name + b"".join(leaves)).digest()

    def fingerprint(self, origin, batch):
        """Stands for the whole batch in the record: producer, number, digest and signature."""
        # Only founders run shipped clients, and only their first producers have ids in order.
        if origin in self.origins and batch.producer >= PRODUCERS.index(SHIPPED):
            return f"{batch.producer}:{batch.producer_sequence}:{fingerprint_of_text(batch.payload)}:{SHIPPED}"
        digest, signature = self.digest(origin, batch)[:8].hex(), zlib.crc32(batch.signature)
        return f"{batch.producer}:{batch.producer_sequence}:{digest}:{signature:x}"

    def note_run(self, run, **fields):
        self.note(
            "run",
            origin=run.origin,
            incarnation=run.incarnation,
            first=run.first_sequence,
            batches=[self.fingerprint(run.origin, batch) for batch in run.batches],
            **fields,
        )
