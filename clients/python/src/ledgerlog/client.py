"""The client, and its ids."""

import copy
import os
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

from google.protobuf.message import Message

from ledgerlog._batcher import UNDERSTANDS, Batcher
from ledgerlog._replicas import ATTEMPT_SECONDS, AttemptFailed, Replicas, back_off
from ledgerlog.errors import error_of
from ledgerlog.v1 import ledger_pb2 as pb

UNLIMITED = -1  # as an overdraft

_Response = TypeVar("_Response", bound=Message)
_UNARY_READS = {"GetBalance", "Lookup", "BatchGetBalance", "BatchLookup", "GetHold", "ReadCut", "ReadLog", "Statement",
                "Activity", "ListAccounts", "ListHolds"}
# A replica sends a heartbeat each second, but may wait 8 s for the archive.
_TAIL_IDLE_SECONDS = 10.0


def new_id() -> str:
    """Returns a UUIDv7, the cheapest id for the cluster to remember. Store it before the first attempt."""
    noise = os.urandom(10).hex()
    millis = f"{time.time_ns() // 1_000_000:012x}"
    return f"{millis[:8]}-{millis[8:]}-7{noise[:3]}-{'89ab'[int(noise[3], 16) % 4]}{noise[4:7]}-{noise[8:]}"


class Client:
    """A connection to a cluster. Share one among a process's threads, and make it after any fork.

    A write returns the receipt of an applied operation. Otherwise it raises Declined, Refused or OutcomeUnknown.
    """

    def __init__(self, addresses: str | Sequence[str], certs: str | os.PathLike[str] | None, *,
                 name: str = "write", timeout: float = 10.0, log_id: str | None = None) -> None:
        """Connects on the first call.

        addresses: HOST:PORT of each front or replica, the nearest first. A string may have several, with commas.
        certs: the directory of ca.crt, NAME.crt and NAME.key. None means plain text, which `ledgerlog dev` accepts.
        timeout: for how many seconds a call begins new attempts. The last attempt may take two more.
        log_id: refuses a cluster that holds any other log.
        """
        listed = [address.strip() for address in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not listed or not all(listed) or not timeout > 0:
            raise ValueError("give at least one address, none of them empty, and a timeout above zero")
        self._timeout = timeout
        self._replicas = Replicas(listed, None if certs is None else Path(certs), name, log_id)
        self._batcher = Batcher(self._replicas, timeout)

    def open_account(self, id: str, currency: str, overdraft: int = 0, *, after: int | None = None) -> pb.Receipt:
        """Opens an account, whose id is also the operation's."""
        return self.write(pb.Operation(open_account=pb.OpenAccountRequest(id=id, currency=currency, overdraft=overdraft)), after=after)

    def transfer(self, id: str, debit: str, credit: str, amount: int, memo: str | None = None, *, after: int | None = None) -> pb.Receipt:
        """Moves an amount in minor units, such as cents. However often it is called with one id, the money moves once."""
        transfer = pb.TransferRequest(id=id, debit=debit, credit=credit, amount=amount, memo=memo)
        return self.write(pb.Operation(transfer=transfer), after=after)

    def write(self, operation: pb.Operation, *, after: int | None = None) -> pb.Receipt:
        """Commits any operation. For `after`, see SubmitRequest in the schema."""
        self._batcher.check_may_wait()
        return self.submit(operation, after=after).result()

    def submit(self, operation: pb.Operation, *, after: int | None = None) -> "Future[pb.Receipt]":
        """Is write without the wait, for high rates. Operations are sent in the order of these calls.

        The future's callbacks run on the client's thread, and must not block. In asyncio, use asyncio.wrap_future.
        """
        return self._batcher.submit(operation, after)

    def account(self, id: str) -> pb.Account | None:
        """Reads an account, with every write that was acknowledged before this call."""
        response = self.read("GetBalance", pb.GetBalanceRequest(id=id), pb.GetBalanceResponse)
        return response.account if response.HasField("account") else None

    def lookup(self, id: str, *, after: int | None = None) -> pb.Record | None:
        """Finds an operation's record. None means that it has not committed yet."""
        response = self.read("Lookup", pb.LookupRequest(id=id, understands=UNDERSTANDS, after=after), pb.LookupResponse)
        return response.record if response.HasField("record") else None

    def read(self, method: str, request: Message, response: type[_Response]) -> _Response:
        """Makes any read of LedgerService, such as read("Statement", request, StatementResponse). It sets `understands`, unless you have."""
        if method not in _UNARY_READS or (request.DESCRIPTOR.name, response.DESCRIPTOR.name) != (method + "Request", method + "Response"):
            raise ValueError(f"give one of {sorted(_UNARY_READS)}, with its own request and response")
        if "understands" in request.DESCRIPTOR.fields_by_name and not getattr(request, "understands"):
            request = copy.copy(request)
            setattr(request, "understands", UNDERSTANDS)
        deadline, seconds, failures = time.monotonic() + self._timeout, ATTEMPT_SECONDS, 0
        while True:
            try:
                return response.FromString(self._replicas.attempt(method, request.SerializeToString(), seconds))
            except AttemptFailed as failed:
                back_off(failures)
                left = deadline - time.monotonic()
                if not failed.retryable or left <= 0:
                    raise error_of(failed.failure) from None
                if failed.timed_out:  # the read may need the archive
                    seconds = max(ATTEMPT_SECONDS, min(2 * seconds, left))
                failures += 1

    def tail(self, start: int = 0, log_id: str = "", ownership: int = 0) -> Iterator[pb.TailResponse]:
        """Follows the log from a position, without gaps or repeats. Zero is the oldest that is retained.

        It waits out any outage. While the log is idle, responses have no records. Store `next` and `log_id`
        with what you have read, and resume with them: after a restore, WrongLog then says how far to rewind.
        A party stores `ownership` too: after an assignment, Reassigned then says how to go on.
        """
        request = pb.TailRequest(log_id=log_id, ownership=ownership, understands=UNDERSTANDS, heartbeats=True)
        failures = 0
        while True:
            setattr(request, "from", start)  # which is a keyword in Python
            try:
                for encoded in self._replicas.stream("Tail", request.SerializeToString(), _TAIL_IDLE_SECONDS):
                    response = pb.TailResponse.FromString(encoded)
                    start, request.log_id, failures = response.next, response.log_id, 0
                    request.ownership = response.ownership or request.ownership
                    yield response
            except AttemptFailed as failed:
                if not failed.retryable:
                    raise error_of(failed.failure) from None
                back_off(failures)
                failures += 1

    def close(self) -> None:
        """Waits for the writes that were submitted, and disconnects."""
        self._batcher.close()
        self._replicas.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
