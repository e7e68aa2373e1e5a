"""The errors of a call. Each is a Declined, a Refused or an OutcomeUnknown."""

from ledgerlog.v1 import ledger_pb2, stream_pb2


class LedgerError(Exception):
    """The base of all errors. `failure` is the replica's account, and has no reason if no replica gave one."""

    def __init__(self, message: str, failure: stream_pb2.Failure | None = None) -> None:
        super().__init__(message)
        self.failure = failure or stream_pb2.Failure()


class Declined(LedgerError):
    """The ledger has recorded the operation, and moved nothing. `receipt.outcome` says why. A retry gets the same answer."""

    def __init__(self, receipt: ledger_pb2.Receipt) -> None:
        known = ledger_pb2.Outcome.DESCRIPTOR.values_by_number.get(receipt.outcome)
        super().__init__(f"the ledger declined: {known.name if known else receipt.outcome}")
        self.receipt = receipt

    def __reduce__(self) -> tuple[type["Declined"], tuple[ledger_pb2.Receipt]]:
        return Declined, (self.receipt,)


class OutcomeUnknown(LedgerError):
    """The write may have committed. Send it again with the same id and body."""


class IdExpired(OutcomeUnknown):
    """The operation may have run long ago, and will never run now. Check your records before you pay with a new id."""


class IdInDoubt(OutcomeUnknown):
    """The cluster has forgotten ids, and this may be one. The operation runs only if `after` proves it new."""


class Refused(LedgerError):
    """This call has committed nothing."""


class Unavailable(Refused):
    """No replica could serve the call in time."""


class Overloaded(Refused):
    """The cluster, or this client's queue, is full. Back off, and try again."""


class NoSpace(Refused):
    """The cluster's disks are nearly full."""


class Invalid(Refused):
    """The request is malformed."""


class Denied(Refused):
    """The certificate's role does not allow the call."""


class IdConflict(Refused):
    """The id was used for a different operation."""


class NotFinalized(Refused):
    """The operation needs a later cluster version."""


class NotFound(Refused):
    """The cut, or the statement's account, does not exist."""


class Expired(Refused):
    """That history is no longer kept. `failure.oldest` is the first position that is."""


class WrongLog(Refused):
    """The cluster holds another log. After a restore, `failure.shared_through` is the last position that the two share."""


class Reassigned(Refused):
    """An assignment has changed the accounts of the party that reads the log. `failure.reassigned` says how to go on."""


_REFUSALS: dict[int, type[Refused]] = {
    stream_pb2.REASON_UNSPECIFIED: Unavailable,
    stream_pb2.REASON_OUTCOME_UNKNOWN: Unavailable,  # of a read
    stream_pb2.REASON_NOT_READY: Unavailable,
    stream_pb2.REASON_OVERLOADED: Overloaded,
    stream_pb2.REASON_NO_SPACE: NoSpace,
    stream_pb2.REASON_INVALID: Invalid,
    stream_pb2.REASON_DENIED: Denied,
    stream_pb2.REASON_ID_CONFLICT: IdConflict,
    stream_pb2.REASON_NOT_FINALIZED: NotFinalized,
    stream_pb2.REASON_NOT_FOUND: NotFound,
    stream_pb2.REASON_EXPIRED: Expired,
    stream_pb2.REASON_WRONG_LOG: WrongLog,
    stream_pb2.REASON_REASSIGNED: Reassigned,
}


def error_of(failure: stream_pb2.Failure, in_doubt: bool = False) -> LedgerError:
    """Returns the error for a call's last failure. in_doubt says that some attempt may have committed."""
    if failure.id_expired:
        return IdExpired(failure.message, failure)
    if failure.id_in_doubt:
        return IdInDoubt(failure.message, failure)
    if in_doubt:
        return OutcomeUnknown(f"the write may have committed, so send it again with the same id: {failure.message}", failure)
    return _REFUSALS.get(failure.reason, Refused)(failure.message, failure)


def error_in(receipt: ledger_pb2.Receipt) -> LedgerError | None:
    """Returns the error for a receipt, or None if the operation was applied."""
    match receipt.outcome:
        case ledger_pb2.OUTCOME_APPLIED:
            return None
        case ledger_pb2.OUTCOME_ID_CONFLICT:
            return IdConflict(f"the id was used for a different operation, at position {receipt.position}")
        case ledger_pb2.OUTCOME_ID_EXPIRED:
            return IdExpired("the id is older than the retained history: the operation may have run, and will never run now")
        case ledger_pb2.OUTCOME_ID_IN_DOUBT:
            return IdInDoubt("the cluster has forgotten ids, so the operation may have run: give `after`")
    return Declined(receipt)
