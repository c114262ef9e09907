"""gRPC's channel to a node. It keeps the credentials that it was made with, so renewed files need another."""

import os
import ssl
from contextlib import suppress
from pathlib import Path
from typing import Any

import grpc

from .process import check_own, is_inherited, own
from .v1.audit_pb2_grpc import AuditStub
from .v1.cuts_pb2_grpc import CutsStub
from .v1.delivery_pb2_grpc import DeliveryStub
from .v1.monitoring_pb2_grpc import MonitoringStub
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


class Channel:
    def __init__(self, address: str, tls_files: list[Any]) -> None:
        if tls_files:
            credentials = grpc.ssl_channel_credentials(*(Path(file).read_bytes() for file in tls_files))
            channel = grpc.secure_channel(address, credentials, _CHANNEL_OPTIONS)
        else:
            channel = grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        self.close = channel.close
        services: list[Any] = [SubmissionStub, DeliveryStub, CutsStub, AuditStub, MonitoringStub]
        self.submission, self.delivery, self.cuts, self.audit, self.monitoring = (each(channel) for each in services)


class Connection:
    def __init__(self, address: str, tls_files: list[Any]) -> None:
        """The files are the authority, the key and the certificate, or none."""
        self._address, self._tls_files = address, [os.path.abspath(file) for file in tls_files]
        self._versions = self._versions_of_files()
        self._channels = [Channel(address, tls_files)]  # the earlier ones may still have calls
        self._is_closed = False
        own(self)

    def channel(self) -> Channel:
        check_own(self)
        with suppress(OSError):  # a renewal is half done
            if not self._is_closed and (versions := self._versions_of_files()) != self._versions:
                authority, key, certificate = self._tls_files
                ssl.create_default_context(cafile=authority).load_cert_chain(certificate, key, password="")
                self._versions = versions
                self._channels.append(Channel(self._address, self._tls_files))
        return self._channels[-1]

    def close(self) -> None:
        self._is_closed = True
        if not is_inherited(self):
            for channel in self._channels:
                channel.close()

    def _versions_of_files(self) -> list[int]:
        return [os.stat(file).st_ctime_ns for file in self._tls_files if os.path.isfile(file)]
