"""gRPC's channels to one node. Each keeps the credentials that it was made with, so renewed files need more."""

import os
import ssl
import weakref
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, Optional

import grpc

from .process import check_own, is_inherited, own
from .tether import Tether, TetheredMethod
from .v1.audit_pb2_grpc import AuditStub
from .v1.cuts_pb2_grpc import CutsStub
from .v1.delivery_pb2_grpc import DeliveryStub
from .v1.monitoring_pb2_grpc import MonitoringStub
from .v1.order_pb2_grpc import OrderStub
from .v1.submission_pb2_grpc import SubmissionStub

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
    # A repeat that gRPC made by itself could leave a batch in doubt without our knowing.
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    # A machine that loses power closes nothing. Without pings, a subscriber would wait for it for ever.
    ("grpc.keepalive_time_ms", 5_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
]


def read_pipes(tls_files: list[Any]) -> dict[str, bytes]:
    """They can be read only once, however many connections need them."""
    return {os.path.abspath(file): Path(file).read_bytes() for file in tls_files if not os.path.isfile(file)}


def _open(address: str, tls_texts: list[bytes]) -> grpc.Channel:
    if not tls_texts:
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*tls_texts), _CHANNEL_OPTIONS)


class _Use:
    """Makes a channel's methods, and lives for as long as any of those or of their calls, which keep their parser."""

    def __init__(self, channel: grpc.Channel, tether: Optional[Tether]) -> None:
        self._channel, self._tether = channel, tether

    def __getattr__(self, kind: str) -> Callable[..., Any]:
        def make_method(name: str, response_deserializer: Callable[[bytes], Any], **options: Any) -> Any:
            def parse(response: bytes, _kept: _Use = self) -> Any:
                return response_deserializer(response)

            method = getattr(self._channel, kind)(name, response_deserializer=parse, **options)
            return TetheredMethod(method, self._tether) if self._tether else method

        return make_method


class Channel:
    def __init__(self, use: _Use) -> None:
        services: list[Any] = [SubmissionStub, DeliveryStub, CutsStub, AuditStub, MonitoringStub]
        self.submission, self.delivery, self.cuts, self.audit, self.monitoring = (each(use) for each in services)
        self.order = OrderStub(use)


class Connection:
    def __init__(self, address: str, tls_files: list[Any], piped: dict[str, bytes], tether: Optional[Tether]) -> None:
        """The files are the authority, the key and the certificate, or none."""
        self._piped, self._tether = piped, tether
        self._address, self._tls_files = address, [os.path.abspath(file) for file in tls_files]
        self._versions = self._versions_of_files()
        self._uses: dict[grpc.Channel, weakref.ref[_Use]] = {}
        self._connect()
        self._is_closed = False
        own(self)

    def channel(self) -> Channel:
        check_own(self)
        with suppress(OSError):  # a renewal is half done
            if not self._is_closed and (versions := self._versions_of_files()) != self._versions:
                authority, key, certificate = self._tls_files
                ssl.create_default_context(cafile=authority).load_cert_chain(certificate, key, password="")
                self._versions = versions
                self._connect()
        for channel, use in list(self._uses.items()):
            if use() is None and self._uses.pop(channel, False):
                channel.close()
        return self._channel

    def close(self) -> None:
        self._is_closed = True
        if not is_inherited(self):
            for channel in list(self._uses):
                channel.close()

    def _connect(self) -> None:
        channel = _open(self._address, [self._piped.get(file) or Path(file).read_bytes() for file in self._tls_files])
        self._uses[channel] = weakref.ref(use := _Use(channel, self._tether))
        self._channel = Channel(use)

    def _versions_of_files(self) -> list[int]:
        return [os.stat(file).st_ctime_ns for file in self._tls_files if os.path.isfile(file)]
