"""A client for ledgerlog on stock gRPC. It batches writes, retries them with the same id, and fails over.

    with Client("127.0.0.1:7400,127.0.0.1:7401", certs="certs") as ledger:
        receipt = ledger.transfer(new_id(), "bank", "alice", 2500)
"""

from ledgerlog.client import UNLIMITED, Client, new_id
from ledgerlog.errors import (
    Declined, Denied, Expired, IdConflict, IdExpired, IdInDoubt, Invalid, LedgerError,
    NoSpace, NotFinalized, NotFound, OutcomeUnknown, Overloaded, Reassigned, Refused, Unavailable, WrongLog,
)

__all__ = [
    "UNLIMITED", "Client", "new_id",
    "Declined", "Denied", "Expired", "IdConflict", "IdExpired", "IdInDoubt", "Invalid", "LedgerError",
    "NoSpace", "NotFinalized", "NotFound", "OutcomeUnknown", "Overloaded", "Reassigned", "Refused", "Unavailable", "WrongLog",
]
