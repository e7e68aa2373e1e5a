"""Runs the commands of cases.txt from standard input. Its arguments are the addresses and the directory of certificates."""

import sys
from collections import deque
from concurrent.futures import Future

import ledgerlog
from ledgerlog.v1 import ledger_pb2 as pb

WINDOW = 5000  # transfers of a flood that may await their receipts


def operation(words: list[str]) -> tuple[pb.Operation, int | None]:
    match words:
        case ["open", id, currency, overdraft]:
            return pb.Operation(open_account=pb.OpenAccountRequest(id=id, currency=currency, overdraft=int(overdraft))), None
        case ["transfer", id, debit, credit, amount, *after]:
            transfer = pb.TransferRequest(id=id, debit=debit, credit=credit, amount=int(amount))
            return pb.Operation(transfer=transfer), int(after[0]) if after else None
        case ["hold", id, debit, credit, amount]:
            legs = [pb.Leg(debit=debit, credit=credit, amount=int(amount))]
            return pb.Operation(transaction=pb.Transaction(id=id, legs=legs, hold=pb.Hold(expires={"seconds": 1 << 32}))), None
        case ["capture", id, hold, amount]:
            return pb.Operation(adjust=pb.Adjust(id=id, hold=pb.Ref(id=hold), changes=[pb.Adjust.Change(capture=int(amount))])), None
        case ["freeze", id, account]:
            return pb.Operation(amend=pb.Amend(id=id, account=account, debits_blocked=True)), None
    raise ValueError(words)


def name(outcome: int) -> str:
    return str(pb.Outcome.Name(outcome)).removeprefix("OUTCOME_")


def describe(error: BaseException | None) -> str:
    if isinstance(error, ledgerlog.Declined):
        return f"Declined {name(error.receipt.outcome)}"
    return type(error).__name__ if error else "applied"


def flood(ledger: ledgerlog.Client, count: int, debit: str, credit: str) -> str:
    waiting: deque[Future[pb.Receipt]] = deque()
    positions = set()
    for _ in range(count):
        transfer = pb.TransferRequest(id=ledgerlog.new_id(), debit=debit, credit=credit, amount=1)
        waiting.append(ledger.submit(pb.Operation(transfer=transfer)))
        if len(waiting) == WINDOW:
            positions.add(waiting.popleft().result().position)
    positions.update(result.result().position for result in waiting)
    return f"{len(positions)} applied"


def run(ledger: ledgerlog.Client, line: str) -> str:
    match line.split():
        case ["balance", id]:
            account = ledger.account(id)
            return str(account.balance) if account else "none"
        case ["lookup", id]:
            record = ledger.lookup(id)
            return name(record.outcome) if record else "none"
        case ["remaining", id]:
            return str(ledger.read("GetHold", pb.GetHoldRequest(hold=pb.Ref(id=id)), pb.GetHoldResponse).hold.remainder.legs[0].amount)
        case ["latest", id]:
            return str(ledger.read("Activity", pb.ActivityRequest(account=id), pb.ActivityResponse).lines[0].change)
        case ["flood", count, debit, credit]:
            return flood(ledger, int(count), debit, credit)
    results = [ledger.submit(op, after=after) for op, after in [operation(each.split()) for each in line.split(";")]]
    return "; ".join(describe(result.exception()) for result in results)


def main() -> None:
    ledger = ledgerlog.Client(sys.argv[1], sys.argv[2])
    for line in sys.stdin:
        match line.split():
            case ["connect", certificate, seconds, *log]:
                ledger.close()
                ledger = ledgerlog.Client(sys.argv[1], sys.argv[2], name=certificate, timeout=int(seconds), log_id=log[0] if log else None)
                answer = "ok"
            case _:
                try:
                    answer = run(ledger, line)
                except ledgerlog.LedgerError as error:
                    answer = describe(error)
        print(answer, flush=True)


main()
