"""Shows an open bug by failing. Its arguments are the addresses, the directory of certificates, and a case's name."""

import os
import signal
import socket
import sys
from concurrent.futures import wait

import ledgerlog
from ledgerlog.v1 import ledger_pb2 as pb

ADDRESSES, CERTS, CASE = sys.argv[1:]
CALL_SECONDS = 15  # a call ends within 12 s
CHILDREN = 4
FORK_ROUNDS = 12  # with grpcio 1.51, about one round in three fails


def pay_in_a_child(addresses: str) -> None:
    signal.alarm(CALL_SECONDS)  # kills a child that hangs
    try:
        with ledgerlog.Client(addresses, CERTS) as ledger:
            for _ in range(20):
                ledger.transfer(ledgerlog.new_id(), "bank", "alice", 1)
    except RuntimeError as error:
        assert "fork" in str(error), error
    os._exit(0)


def pay_after_a_fork() -> None:
    """Each child makes its own client, whose first address is silent. It must pay, or be told that forks do not work."""
    silent = socket.create_server(("127.0.0.1", 0))
    for _ in range(FORK_ROUNDS):
        ledger = ledgerlog.Client(ADDRESSES, CERTS)
        ledger.account("alice")
        ledger.close()
        for _ in range(CHILDREN):
            if os.fork() == 0:
                pay_in_a_child(f"127.0.0.1:{silent.getsockname()[1]},{ADDRESSES}")
        codes = [os.waitstatus_to_exitcode(os.wait()[1]) for _ in range(CHILDREN)]
        assert not any(codes), f"the children ended with {codes}, where {-signal.SIGALRM} is a hang"


def close_during_a_tail() -> None:
    ledger = ledgerlog.Client(ADDRESSES, CERTS)
    responses = ledger.tail()
    next(responses)
    ledger.close()
    try:
        for _ in range(3):  # one may have been on its way
            next(responses)
    except (StopIteration, RuntimeError, ledgerlog.LedgerError):
        return
    sys.exit("tail has yielded three responses since close")


def exit_in_a_callback() -> None:
    ledger = ledgerlog.Client(ADDRESSES, CERTS)
    transfers = [pb.TransferRequest(id=ledgerlog.new_id(), debit="bank", credit="alice", amount=1) for _ in range(5)]
    results = [ledger.submit(pb.Operation(transfer=transfer)) for transfer in transfers]
    results[1].add_done_callback(lambda _: sys.exit("the callback ran on the main thread, so nothing was tested"))
    pending = wait(results, CALL_SECONDS).not_done
    assert not pending, f"{len(pending)} writes have neither a receipt nor an error"


{"fork": pay_after_a_fork, "close": close_during_a_tail, "exit": exit_in_a_callback}[CASE]()
