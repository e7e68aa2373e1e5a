"""Failover: one connection at a time, to each address in turn."""

import contextlib
import random
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import grpc
from google.protobuf import any_pb2, empty_pb2
from google.protobuf.unknown_fields import UnknownFieldSet

from ledgerlog.v1 import stream_pb2

# No replica holds a write for longer, so only a silent replica makes an attempt last this long.
ATTEMPT_SECONDS = 2.0
_FIRST_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.005, 0.25
_REREAD_SECONDS = 1.0  # of ca.crt
_SERVICE = "/ledgerlog.v1.LedgerService/"
_CHANNEL_OPTIONS = (
    ("grpc.use_local_subchannel_pool", 1),  # a shared connection would keep an earlier channel's backoff
    ("grpc.max_receive_message_length", 64 << 20),  # 1,024 records with many legs
)
_DOUBTFUL = (stream_pb2.REASON_UNSPECIFIED, stream_pb2.REASON_OUTCOME_UNKNOWN)


class AttemptFailed(Exception):
    """One attempt's failure. If no replica has answered, the failure has no reason."""

    def __init__(self, failure: stream_pb2.Failure, timed_out: bool = False) -> None:
        super().__init__(failure.message)
        self.failure = failure
        self.timed_out = timed_out
        self.in_doubt = failure.reason in _DOUBTFUL
        transient = self.in_doubt or failure.reason in (stream_pb2.REASON_NOT_READY, stream_pb2.REASON_OVERLOADED)
        self.retryable = transient and not (failure.id_expired or failure.id_in_doubt or failure.time_in_doubt)
        self.blames_replica = self.retryable and (failure.reason != stream_pb2.REASON_OVERLOADED or failure.try_another)


class Replicas:
    """Makes single attempts at the current replica, and moves to the next after a failure. It is safe for concurrent use."""

    def __init__(self, addresses: list[str], certs: Path | None, name: str, log_id: str | None) -> None:
        self._addresses = addresses
        self._certs = certs
        self._authorities, *self._pair = [b""] if certs is None else [(certs / file).read_bytes() for file in ("ca.crt", f"{name}.key", f"{name}.crt")]
        self._reread_at = time.monotonic() + _REREAD_SECONDS
        self._metadata = (("ledgerlog-log-id", log_id),) if log_id else ()
        self._lock = threading.Lock()
        self._closed = False
        self._current = self._connect(0)

    def _connect(self, index: int) -> tuple[int, grpc.Channel]:
        if self._certs is None:
            return index, grpc.insecure_channel(self._addresses[index], _CHANNEL_OPTIONS)
        return index, grpc.secure_channel(self._addresses[index], grpc.ssl_channel_credentials(self._authorities, *self._pair), _CHANNEL_OPTIONS)

    def _follow_authorities(self) -> bytes:
        """Connects anew if ca.crt has changed, so that a server of a removed authority gets no further call. Returns that file."""
        with self._lock:
            if self._certs is not None and time.monotonic() >= self._reread_at:
                self._reread_at = time.monotonic() + _REREAD_SECONDS
                with contextlib.suppress(OSError):  # the file may be missing or empty while it is replaced
                    authorities = (self._certs / "ca.crt").read_bytes()
                    if authorities and authorities != self._authorities and not self._closed:
                        self._authorities = authorities
                        self._current = self._connect(self._current[0])
            return self._authorities

    def attempt(self, method: str, request: bytes, seconds: float) -> bytes:
        """Makes one call. It raises AttemptFailed."""
        self._follow_authorities()
        used, checksum = self._current, ("ledgerlog-crc32", f"{zlib.crc32(request):x}")
        try:
            return bytes(used[1].unary_unary(_SERVICE + method)(request, timeout=seconds, metadata=(*self._metadata, checksum)))
        except grpc.RpcError as error:
            raise self._failed(used, error) from None

    def stream(self, method: str, request: bytes, idle_seconds: float) -> Iterator[bytes]:
        """Makes one endless call. It raises AttemptFailed, also if a response is awaited for idle_seconds."""
        trusted = self._follow_authorities()
        used = self._current
        call = used[1].unary_stream(_SERVICE + method)(request, metadata=self._metadata)
        try:
            while True:
                watchdog = threading.Timer(idle_seconds, call.cancel)
                watchdog.start()
                try:
                    response = next(call, None)
                finally:
                    watchdog.cancel()
                if response is None or self._follow_authorities() != trusted:
                    raise AttemptFailed(stream_pb2.Failure(message="the stream has ended"))
                yield response
        except grpc.RpcError as error:
            raise self._failed(used, error) from None
        finally:
            call.cancel()

    def _failed(self, used: tuple[int, grpc.Channel], error: grpc.RpcError) -> AttemptFailed:
        failure = _failure_in(error)
        failure.message = f"{self._addresses[used[0]]}: {failure.message or error.details()}"
        failed = AttemptFailed(failure, error.code() == grpc.StatusCode.DEADLINE_EXCEEDED)
        with self._lock:
            # A new channel connects at once, and a load balancer may give it another front. The old one closes with its last call.
            if failed.blames_replica and self._current is used:
                self._current = self._connect((used[0] + 1) % len(self._addresses))
        return failed

    def close(self) -> None:
        with self._lock:
            self._closed = True
        self._current[1].close()


def back_off(failures: int) -> None:
    """Sleeps with exponential backoff and full jitter."""
    time.sleep(random.uniform(0, min(_FIRST_BACKOFF_SECONDS * 2 ** min(failures, 16), _MAX_BACKOFF_SECONDS)))


def _failure_in(error: grpc.RpcError) -> stream_pb2.Failure:
    """Finds the Failure among the details of a google.rpc.Status, which are its field 3."""
    failure = stream_pb2.Failure()
    status = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
    fields = UnknownFieldSet(empty_pb2.Empty.FromString(status))
    for i in range(len(fields)):
        if fields[i].field_number == 3:
            any_pb2.Any.FromString(fields[i].data).Unpack(failure)
    return failure
