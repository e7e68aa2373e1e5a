"""Group commit: the writes that arrive during one call go into the next."""

import threading
import time
from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass

from ledgerlog._replicas import ATTEMPT_SECONDS, AttemptFailed, Replicas, back_off
from ledgerlog.errors import LedgerError, Overloaded, error_in, error_of
from ledgerlog.v1 import ledger_pb2, stream_pb2

UNDERSTANDS = 8  # the cluster version whose operations and outcomes this client knows
_MAX_BATCH, _MAX_BATCH_BYTES = 4096, 256 << 10  # short ids triple in the server's encoding, which takes 1 MiB
_MAX_QUEUED = 100_000


@dataclass(slots=True)
class _Write:
    encoded: bytes  # a SubmitRequest with one operation; such messages merge by concatenation
    after: int | None
    deadline: float  # on the monotonic clock
    result: "Future[ledger_pb2.Receipt]"


class Batcher:
    """Sends writes in their order, with one batch in flight. Every write gets a receipt or an error."""

    def __init__(self, replicas: Replicas, timeout: float) -> None:
        self._replicas = replicas
        self._timeout = timeout
        self._queue: deque[_Write] = deque()
        self._changed = threading.Condition()
        self._closed = False
        self._last_failure = stream_pb2.Failure()  # of the latest attempt; empty if that one succeeded
        self._thread = threading.Thread(target=self._run, name="ledgerlog-batcher", daemon=True)
        self._thread.start()

    def submit(self, operation: ledger_pb2.Operation, after: int | None) -> "Future[ledger_pb2.Receipt]":
        result: Future[ledger_pb2.Receipt] = Future()
        result.set_running_or_notify_cancel()  # a write cannot be taken back
        encoded = ledger_pb2.SubmitRequest(operations=[operation], after=after).SerializeToString()
        with self._changed:
            if self._closed or not self._thread.is_alive():
                raise RuntimeError("the client is closed, or was made before this process forked")
            if len(self._queue) >= _MAX_QUEUED:
                result.set_exception(Overloaded(f"{_MAX_QUEUED} writes are waiting in this client: await some before you submit more"))
            else:
                self._queue.append(_Write(encoded, after, time.monotonic() + self._timeout, result))
                self._changed.notify()
        return result

    def check_may_wait(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a future's callback must not wait for a write: use submit")

    def close(self) -> None:
        self.check_may_wait()
        with self._changed:
            self._closed = True
            self._changed.notify()
        self._thread.join()

    def _run(self) -> None:
        while batch := self._take():
            try:
                self._send(batch, in_doubt=False)
            except Exception as error:  # such as a malformed response
                _fail([write for write in batch if not write.result.done()], stream_pb2.Failure(message=repr(error)), in_doubt=True)

    def _take(self) -> list[_Write]:
        """Waits for the next batch, whose writes have the same `after`. It is empty once the client is closed."""
        with self._changed:
            self._changed.wait_for(lambda: self._queue or self._closed)
            batch: list[_Write] = []
            size = 0
            while self._queue and len(batch) < _MAX_BATCH and size < _MAX_BATCH_BYTES:
                if batch and self._queue[0].after != batch[0].after:
                    break
                batch.append(self._queue.popleft())
                size += len(batch[-1].encoded)
            return batch

    def _send(self, batch: list[_Write], in_doubt: bool) -> None:
        """Settles a batch. in_doubt says that an earlier attempt may have committed."""
        failures = 0
        while batch := self._drop_late(batch, in_doubt):
            request = b"".join(write.encoded for write in batch) + _OPTIONS
            try:
                response = self._replicas.attempt("Submit", request, ATTEMPT_SECONDS)
            except AttemptFailed as failed:
                in_doubt |= failed.in_doubt
                if not failed.retryable:
                    self._isolate(batch, failed.failure, in_doubt)
                    return
                self._last_failure = failed.failure
                back_off(failures)
                failures += 1
                continue
            self._last_failure = stream_pb2.Failure()
            receipts = ledger_pb2.SubmitResponse.FromString(response).receipts
            for write, receipt in list(zip(batch, receipts, strict=True)):
                _settle(write, receipt, error_in(receipt))
            return

    def _drop_late(self, batch: list[_Write], in_doubt: bool) -> list[_Write]:
        now = time.monotonic()
        if batch[0].deadline > now:
            return batch
        cause = self._last_failure
        if not cause.message:
            cause = stream_pb2.Failure(reason=stream_pb2.REASON_OVERLOADED, message="the write has waited too long behind others")
        _fail([write for write in batch if write.deadline <= now], cause, in_doubt)
        return [write for write in batch if write.deadline > now]

    def _isolate(self, batch: list[_Write], failure: stream_pb2.Failure, in_doubt: bool) -> None:
        """One bad operation makes a replica refuse its whole batch, so the halves are sent apart."""
        if len(batch) == 1:
            _fail(batch, failure, in_doubt)
        else:
            self._send(batch[: len(batch) // 2], in_doubt)
            self._send(batch[len(batch) // 2:], in_doubt)


_OPTIONS = ledger_pb2.SubmitRequest(accepts_expired=True, understands=UNDERSTANDS).SerializeToString()


def _settle(write: _Write, receipt: ledger_pb2.Receipt, error: LedgerError | None) -> None:
    if error is None:
        write.result.set_result(receipt)
    else:
        write.result.set_exception(error)


def _fail(writes: list[_Write], failure: stream_pb2.Failure, in_doubt: bool) -> None:
    for write in writes:
        write.result.set_exception(error_of(failure, in_doubt))
