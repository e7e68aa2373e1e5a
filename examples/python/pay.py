"""Opens two accounts with the Python client, and sends one transfer between them twice. The money moves once.

Start `ledgerlog dev`, and then run examples/python/run.
"""

import os

from ledgerlog import UNLIMITED, Client, new_id

addresses = os.environ.get("LEDGERLOG_ADDRESS", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
with Client(addresses, os.environ.get("LEDGERLOG_CERTS", ".ledgerlog-dev/certs")) as ledger:
    bank, alice = new_id(), new_id()
    ledger.open_account(bank, "EUR", UNLIMITED)
    ledger.open_account(alice, "EUR")

    wages = new_id()  # the idempotency key: store it before the first attempt, so that a retry can reuse it
    for _ in range(2):
        receipt = ledger.transfer(wages, bank, alice, 2500)  # or raises Declined, Refused or OutcomeUnknown
        print(f"paid at position {receipt.position}; duplicate: {str(receipt.duplicate).lower()}")

    account = ledger.account(alice)
    print(f"alice has {account and account.balance}")
