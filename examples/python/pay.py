"""Opens two accounts, and sends one transfer between them twice. The money moves once.

It uses stock grpcio, with code that is generated from the schema. Start `ledgerlog dev`, and then
run examples/python/run.
"""

import os
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import grpc
import status_pb2
from google.protobuf.message import Message
from ledgerlog.v1 import ledger_pb2, ledger_pb2_grpc, stream_pb2

addresses = os.environ.get("LEDGERLOG_ADDRESS", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
certs = Path(os.environ.get("LEDGERLOG_CERTS", ".ledgerlog-dev/certs"))
tls = grpc.ssl_channel_credentials(*((certs / name).read_bytes() for name in ("ca.crt", "write.key", "write.crt")))
replicas = [ledger_pb2_grpc.LedgerServiceStub(grpc.secure_channel(address, tls)) for address in addresses.split(",")]

FINAL = {
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.ALREADY_EXISTS,
    grpc.StatusCode.OUT_OF_RANGE,
    grpc.StatusCode.FAILED_PRECONDITION,
}


def new_id() -> str:
    """Returns a UUIDv7, a random UUID that begins with the time. It is the cheapest id for the cluster to remember."""
    return str(uuid.UUID(f"{time.time_ns() // 1_000_000:012x}7{uuid.uuid4().hex[13:]}"))


def failure_of(error: grpc.RpcError) -> stream_pb2.Failure:
    """Returns the replica's account of an error, which is empty if the error did not come from a replica."""
    failure = stream_pb2.Failure()
    details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
    for detail in status_pb2.Status.FromString(details).details:
        detail.Unpack(failure)
    return failure


def call(method: str, request: Message) -> Any:
    """Any replica takes any call, and every write carries an idempotency key. So after a failure, a
    client only has to send the same request to the next replica."""
    for attempt in range(21):
        try:
            # Once every replica has failed, wait for a connection. grpcio may not finish one while no call waits for it.
            return getattr(replicas[0], method)(request, timeout=5, wait_for_ready=attempt >= len(replicas))
        except grpc.RpcError as error:
            # An id that has expired or is in doubt may have run. Check your own records before you pay with a new id.
            failure = failure_of(error)
            if attempt == 20 or error.code() in FINAL or failure.id_expired or failure.id_in_doubt:
                raise
            replicas.append(replicas.pop(0))
            time.sleep(0.05 * attempt)


bank, alice = new_id(), new_id()
call("OpenAccount", ledger_pb2.OpenAccountRequest(id=bank, currency="EUR", overdraft=-1))
call("OpenAccount", ledger_pb2.OpenAccountRequest(id=alice, currency="EUR"))

# The id is the idempotency key. Store it before the first attempt, so that a retry can reuse it.
wages = ledger_pb2.TransferRequest(id=new_id(), debit=bank, credit=alice, amount=2500)
for _ in range(2):
    receipt = call("Transfer", wages).receipt
    if receipt.outcome != ledger_pb2.OUTCOME_APPLIED:
        sys.exit(f"the ledger declined: {ledger_pb2.Outcome.Name(receipt.outcome)}")
    print(f"paid at position {receipt.position}; duplicate: {str(receipt.duplicate).lower()}")

print(f"alice has {call('GetBalance', ledger_pb2.GetBalanceRequest(id=alice)).account.balance}")
