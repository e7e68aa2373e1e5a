from google.protobuf import timestamp_pb2 as _timestamp_pb2
from ledgerlog.v1 import stream_pb2 as _stream_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
OUTCOME_ACCOUNT_CLOSED: Outcome
OUTCOME_ACCOUNT_EXISTS: Outcome
OUTCOME_ACCOUNT_NOT_EMPTY: Outcome
OUTCOME_APPLIED: Outcome
OUTCOME_CONDITION_FAILED: Outcome
OUTCOME_CREDITS_BLOCKED: Outcome
OUTCOME_CURRENCY_MISMATCH: Outcome
OUTCOME_DEBITS_BLOCKED: Outcome
OUTCOME_EXCEEDS_HOLD: Outcome
OUTCOME_HOLD_EXPIRED: Outcome
OUTCOME_HOLD_NOT_ADJUSTABLE: Outcome
OUTCOME_HOLD_POSTED: Outcome
OUTCOME_HOLD_VOIDED: Outcome
OUTCOME_ID_CONFLICT: Outcome
OUTCOME_ID_EXPIRED: Outcome
OUTCOME_ID_IN_DOUBT: Outcome
OUTCOME_INSUFFICIENT_FUNDS: Outcome
OUTCOME_NOT_OWNER: Outcome
OUTCOME_OVERFLOW: Outcome
OUTCOME_SAME_ACCOUNT: Outcome
OUTCOME_TOO_MANY_ACCOUNTS: Outcome
OUTCOME_TOO_MANY_CUTS: Outcome
OUTCOME_TOO_MANY_HOLDS: Outcome
OUTCOME_UNKNOWN_ACCOUNT: Outcome
OUTCOME_UNKNOWN_CREDIT_ACCOUNT: Outcome
OUTCOME_UNKNOWN_DEBIT_ACCOUNT: Outcome
OUTCOME_UNKNOWN_HOLD: Outcome
OUTCOME_UNSPECIFIED: Outcome
OUTCOME_VERSION_CONFLICT: Outcome

class Account(_message.Message):
    __slots__ = ["balance", "closed", "credits_blocked", "currency", "debits_blocked", "held", "id", "overdraft", "party", "version"]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    CREDITS_BLOCKED_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    DEBITS_BLOCKED_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    OVERDRAFT_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    balance: int
    closed: bool
    credits_blocked: bool
    currency: str
    debits_blocked: bool
    held: int
    id: str
    overdraft: int
    party: int
    version: int
    def __init__(self, id: _Optional[str] = ..., currency: _Optional[str] = ..., overdraft: _Optional[int] = ..., balance: _Optional[int] = ..., held: _Optional[int] = ..., version: _Optional[int] = ..., debits_blocked: bool = ..., credits_blocked: bool = ..., closed: bool = ..., party: _Optional[int] = ...) -> None: ...

class ActivityRequest(_message.Message):
    __slots__ = ["account", "end", "limit", "page", "understands"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    account: str
    end: Point
    limit: int
    page: bytes
    understands: int
    def __init__(self, account: _Optional[str] = ..., end: _Optional[_Union[Point, _Mapping]] = ..., limit: _Optional[int] = ..., page: _Optional[bytes] = ..., understands: _Optional[int] = ...) -> None: ...

class ActivityResponse(_message.Message):
    __slots__ = ["balance", "currency", "held", "lines", "log_id", "next_page", "through"]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    LINES_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    balance: int
    currency: str
    held: int
    lines: _containers.RepeatedCompositeFieldContainer[StatementLine]
    log_id: str
    next_page: bytes
    through: int
    def __init__(self, lines: _Optional[_Iterable[_Union[StatementLine, _Mapping]]] = ..., next_page: _Optional[bytes] = ..., currency: _Optional[str] = ..., through: _Optional[int] = ..., balance: _Optional[int] = ..., held: _Optional[int] = ..., log_id: _Optional[str] = ..., **kwargs) -> None: ...

class Adjust(_message.Message):
    __slots__ = ["changes", "expires", "finish", "hold", "id", "memo", "memo_data"]
    class Change(_message.Message):
        __slots__ = ["capture", "leg", "reserve"]
        CAPTURE_FIELD_NUMBER: _ClassVar[int]
        LEG_FIELD_NUMBER: _ClassVar[int]
        RESERVE_FIELD_NUMBER: _ClassVar[int]
        capture: int
        leg: int
        reserve: int
        def __init__(self, leg: _Optional[int] = ..., reserve: _Optional[int] = ..., capture: _Optional[int] = ...) -> None: ...
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    FINISH_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Adjust.Change]
    expires: _timestamp_pb2.Timestamp
    finish: bool
    hold: Ref
    id: str
    memo: str
    memo_data: bytes
    def __init__(self, id: _Optional[str] = ..., hold: _Optional[_Union[Ref, _Mapping]] = ..., changes: _Optional[_Iterable[_Union[Adjust.Change, _Mapping]]] = ..., finish: bool = ..., expires: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ...) -> None: ...

class Amend(_message.Message):
    __slots__ = ["account", "close", "credits_blocked", "debits_blocked", "id", "if_version", "memo", "memo_data", "overdraft"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    CREDITS_BLOCKED_FIELD_NUMBER: _ClassVar[int]
    DEBITS_BLOCKED_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    OVERDRAFT_FIELD_NUMBER: _ClassVar[int]
    account: str
    close: bool
    credits_blocked: bool
    debits_blocked: bool
    id: str
    if_version: int
    memo: str
    memo_data: bytes
    overdraft: int
    def __init__(self, id: _Optional[str] = ..., account: _Optional[str] = ..., if_version: _Optional[int] = ..., overdraft: _Optional[int] = ..., debits_blocked: bool = ..., credits_blocked: bool = ..., close: bool = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ...) -> None: ...

class Assign(_message.Message):
    __slots__ = ["account", "id", "memo", "memo_data", "party"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    account: str
    id: str
    memo: str
    memo_data: bytes
    party: int
    def __init__(self, id: _Optional[str] = ..., account: _Optional[str] = ..., party: _Optional[int] = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ...) -> None: ...

class BalanceResult(_message.Message):
    __slots__ = ["account"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    account: Account
    def __init__(self, account: _Optional[_Union[Account, _Mapping]] = ...) -> None: ...

class BatchGetBalanceRequest(_message.Message):
    __slots__ = ["ids"]
    IDS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, ids: _Optional[_Iterable[str]] = ...) -> None: ...

class BatchGetBalanceResponse(_message.Message):
    __slots__ = ["position", "results"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    position: int
    results: _containers.RepeatedCompositeFieldContainer[BalanceResult]
    def __init__(self, results: _Optional[_Iterable[_Union[BalanceResult, _Mapping]]] = ..., position: _Optional[int] = ...) -> None: ...

class BatchLookupRequest(_message.Message):
    __slots__ = ["accepts_expired", "after", "ids", "party", "understands"]
    ACCEPTS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    accepts_expired: bool
    after: int
    ids: _containers.RepeatedScalarFieldContainer[str]
    party: int
    understands: int
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., understands: _Optional[int] = ..., accepts_expired: bool = ..., after: _Optional[int] = ..., party: _Optional[int] = ...) -> None: ...

class BatchLookupResponse(_message.Message):
    __slots__ = ["position", "results"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    position: int
    results: _containers.RepeatedCompositeFieldContainer[LookupResult]
    def __init__(self, results: _Optional[_Iterable[_Union[LookupResult, _Mapping]]] = ..., position: _Optional[int] = ...) -> None: ...

class Cut(_message.Message):
    __slots__ = ["id"]
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class GetBalanceRequest(_message.Message):
    __slots__ = ["account", "at", "id"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    account: str
    at: Point
    id: str
    def __init__(self, id: _Optional[str] = ..., account: _Optional[str] = ..., at: _Optional[_Union[Point, _Mapping]] = ...) -> None: ...

class GetBalanceResponse(_message.Message):
    __slots__ = ["account", "past", "position"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    PAST_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    account: Account
    past: PastBalance
    position: int
    def __init__(self, account: _Optional[_Union[Account, _Mapping]] = ..., position: _Optional[int] = ..., past: _Optional[_Union[PastBalance, _Mapping]] = ...) -> None: ...

class GetHoldRequest(_message.Message):
    __slots__ = ["hold", "understands"]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    hold: Ref
    understands: int
    def __init__(self, hold: _Optional[_Union[Ref, _Mapping]] = ..., understands: _Optional[int] = ...) -> None: ...

class GetHoldResponse(_message.Message):
    __slots__ = ["end", "hold", "position"]
    END_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    end: Record
    hold: Record
    position: int
    def __init__(self, hold: _Optional[_Union[Record, _Mapping]] = ..., end: _Optional[_Union[Record, _Mapping]] = ..., position: _Optional[int] = ...) -> None: ...

class Guarded(_message.Message):
    __slots__ = ["conditions", "sweep", "transaction"]
    class Condition(_message.Message):
        __slots__ = ["account", "at_least", "at_most", "value"]
        class Value(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = []
        ACCOUNT_FIELD_NUMBER: _ClassVar[int]
        AT_LEAST_FIELD_NUMBER: _ClassVar[int]
        AT_MOST_FIELD_NUMBER: _ClassVar[int]
        VALUE_BALANCE: Guarded.Condition.Value
        VALUE_FIELD_NUMBER: _ClassVar[int]
        VALUE_UNHELD: Guarded.Condition.Value
        VALUE_UNSPECIFIED: Guarded.Condition.Value
        VALUE_VERSION: Guarded.Condition.Value
        account: str
        at_least: int
        at_most: int
        value: Guarded.Condition.Value
        def __init__(self, account: _Optional[str] = ..., value: _Optional[_Union[Guarded.Condition.Value, str]] = ..., at_least: _Optional[int] = ..., at_most: _Optional[int] = ...) -> None: ...
    class Sweep(_message.Message):
        __slots__ = ["at_most", "credit", "debit", "keep"]
        AT_MOST_FIELD_NUMBER: _ClassVar[int]
        CREDIT_FIELD_NUMBER: _ClassVar[int]
        DEBIT_FIELD_NUMBER: _ClassVar[int]
        KEEP_FIELD_NUMBER: _ClassVar[int]
        at_most: int
        credit: str
        debit: str
        keep: int
        def __init__(self, debit: _Optional[str] = ..., credit: _Optional[str] = ..., keep: _Optional[int] = ..., at_most: _Optional[int] = ...) -> None: ...
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    SWEEP_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Guarded.Condition]
    sweep: Guarded.Sweep
    transaction: Transaction
    def __init__(self, transaction: _Optional[_Union[Transaction, _Mapping]] = ..., conditions: _Optional[_Iterable[_Union[Guarded.Condition, _Mapping]]] = ..., sweep: _Optional[_Union[Guarded.Sweep, _Mapping]] = ...) -> None: ...

class Hold(_message.Message):
    __slots__ = ["expires"]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    expires: _timestamp_pb2.Timestamp
    def __init__(self, expires: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class Leg(_message.Message):
    __slots__ = ["amount", "credit", "debit"]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    DEBIT_FIELD_NUMBER: _ClassVar[int]
    amount: int
    credit: str
    debit: str
    def __init__(self, debit: _Optional[str] = ..., credit: _Optional[str] = ..., amount: _Optional[int] = ...) -> None: ...

class Legs(_message.Message):
    __slots__ = ["legs"]
    LEGS_FIELD_NUMBER: _ClassVar[int]
    legs: _containers.RepeatedCompositeFieldContainer[Leg]
    def __init__(self, legs: _Optional[_Iterable[_Union[Leg, _Mapping]]] = ...) -> None: ...

class ListAccountsRequest(_message.Message):
    __slots__ = ["limit", "page", "party"]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    limit: int
    page: bytes
    party: int
    def __init__(self, party: _Optional[int] = ..., page: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class ListAccountsResponse(_message.Message):
    __slots__ = ["accounts", "next_page", "position"]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    accounts: _containers.RepeatedCompositeFieldContainer[Account]
    next_page: bytes
    position: int
    def __init__(self, accounts: _Optional[_Iterable[_Union[Account, _Mapping]]] = ..., position: _Optional[int] = ..., next_page: _Optional[bytes] = ...) -> None: ...

class ListHoldsRequest(_message.Message):
    __slots__ = ["account", "limit", "page"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    account: str
    limit: int
    page: bytes
    def __init__(self, account: _Optional[str] = ..., page: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class ListHoldsResponse(_message.Message):
    __slots__ = ["holds", "next_page", "position"]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    holds: _containers.RepeatedCompositeFieldContainer[Record]
    next_page: bytes
    position: int
    def __init__(self, holds: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., position: _Optional[int] = ..., next_page: _Optional[bytes] = ...) -> None: ...

class LookupRequest(_message.Message):
    __slots__ = ["after", "id", "party", "understands"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    after: int
    id: str
    party: int
    understands: int
    def __init__(self, id: _Optional[str] = ..., understands: _Optional[int] = ..., after: _Optional[int] = ..., party: _Optional[int] = ...) -> None: ...

class LookupResponse(_message.Message):
    __slots__ = ["position", "record"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    position: int
    record: Record
    def __init__(self, record: _Optional[_Union[Record, _Mapping]] = ..., position: _Optional[int] = ...) -> None: ...

class LookupResult(_message.Message):
    __slots__ = ["record"]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    record: Record
    def __init__(self, record: _Optional[_Union[Record, _Mapping]] = ...) -> None: ...

class OpenAccountRequest(_message.Message):
    __slots__ = ["after", "currency", "id", "overdraft"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    OVERDRAFT_FIELD_NUMBER: _ClassVar[int]
    after: int
    currency: str
    id: str
    overdraft: int
    def __init__(self, id: _Optional[str] = ..., currency: _Optional[str] = ..., overdraft: _Optional[int] = ..., after: _Optional[int] = ...) -> None: ...

class OpenAccountResponse(_message.Message):
    __slots__ = ["receipt"]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    receipt: Receipt
    def __init__(self, receipt: _Optional[_Union[Receipt, _Mapping]] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["adjust", "amend", "assign", "cut", "expiry", "guarded", "hold_end", "open_account", "resolve", "transaction", "transfer"]
    ADJUST_FIELD_NUMBER: _ClassVar[int]
    AMEND_FIELD_NUMBER: _ClassVar[int]
    ASSIGN_FIELD_NUMBER: _ClassVar[int]
    CUT_FIELD_NUMBER: _ClassVar[int]
    EXPIRY_FIELD_NUMBER: _ClassVar[int]
    GUARDED_FIELD_NUMBER: _ClassVar[int]
    HOLD_END_FIELD_NUMBER: _ClassVar[int]
    OPEN_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRANSFER_FIELD_NUMBER: _ClassVar[int]
    adjust: Adjust
    amend: Amend
    assign: Assign
    cut: Cut
    expiry: Ref
    guarded: Guarded
    hold_end: Ref
    open_account: OpenAccountRequest
    resolve: Resolve
    transaction: Transaction
    transfer: TransferRequest
    def __init__(self, open_account: _Optional[_Union[OpenAccountRequest, _Mapping]] = ..., transfer: _Optional[_Union[TransferRequest, _Mapping]] = ..., transaction: _Optional[_Union[Transaction, _Mapping]] = ..., resolve: _Optional[_Union[Resolve, _Mapping]] = ..., amend: _Optional[_Union[Amend, _Mapping]] = ..., cut: _Optional[_Union[Cut, _Mapping]] = ..., expiry: _Optional[_Union[Ref, _Mapping]] = ..., hold_end: _Optional[_Union[Ref, _Mapping]] = ..., adjust: _Optional[_Union[Adjust, _Mapping]] = ..., guarded: _Optional[_Union[Guarded, _Mapping]] = ..., assign: _Optional[_Union[Assign, _Mapping]] = ...) -> None: ...

class PastBalance(_message.Message):
    __slots__ = ["balance", "currency", "held"]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    balance: int
    currency: str
    held: int
    def __init__(self, currency: _Optional[str] = ..., balance: _Optional[int] = ..., held: _Optional[int] = ...) -> None: ...

class Point(_message.Message):
    __slots__ = ["date", "position", "time"]
    DATE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    date: str
    position: int
    time: _timestamp_pb2.Timestamp
    def __init__(self, position: _Optional[int] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., date: _Optional[str] = ...) -> None: ...

class ReadCutRequest(_message.Message):
    __slots__ = ["account", "id", "page", "understands"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    account: str
    id: str
    page: bytes
    understands: int
    def __init__(self, id: _Optional[str] = ..., page: _Optional[bytes] = ..., account: _Optional[str] = ..., understands: _Optional[int] = ...) -> None: ...

class ReadCutResponse(_message.Message):
    __slots__ = ["accounts", "digest", "log_id", "next_page", "open_holds", "position", "previous_digest", "previous_position"]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    OPEN_HOLDS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_DIGEST_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_POSITION_FIELD_NUMBER: _ClassVar[int]
    accounts: _containers.RepeatedCompositeFieldContainer[Account]
    digest: bytes
    log_id: str
    next_page: bytes
    open_holds: _containers.RepeatedCompositeFieldContainer[Record]
    position: int
    previous_digest: bytes
    previous_position: int
    def __init__(self, position: _Optional[int] = ..., log_id: _Optional[str] = ..., digest: _Optional[bytes] = ..., accounts: _Optional[_Iterable[_Union[Account, _Mapping]]] = ..., open_holds: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., next_page: _Optional[bytes] = ..., previous_position: _Optional[int] = ..., previous_digest: _Optional[bytes] = ...) -> None: ...

class ReadLogRequest(_message.Message):
    __slots__ = ["account", "limit", "log_id", "ownership", "understands"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    account: str
    limit: int
    log_id: str
    ownership: int
    understands: int
    def __init__(self, limit: _Optional[int] = ..., log_id: _Optional[str] = ..., understands: _Optional[int] = ..., account: _Optional[str] = ..., ownership: _Optional[int] = ..., **kwargs) -> None: ...

class ReadLogResponse(_message.Message):
    __slots__ = ["at_end", "log_id", "next", "ownership", "records"]
    AT_END_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    at_end: bool
    log_id: str
    next: int
    ownership: int
    records: _containers.RepeatedCompositeFieldContainer[Record]
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., log_id: _Optional[str] = ..., next: _Optional[int] = ..., at_end: bool = ..., ownership: _Optional[int] = ...) -> None: ...

class Receipt(_message.Message):
    __slots__ = ["declined_account", "duplicate", "outcome", "position", "time"]
    DECLINED_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    declined_account: str
    duplicate: bool
    outcome: Outcome
    position: int
    time: _timestamp_pb2.Timestamp
    def __init__(self, position: _Optional[int] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., outcome: _Optional[_Union[Outcome, str]] = ..., duplicate: bool = ..., declined_account: _Optional[str] = ...) -> None: ...

class Record(_message.Message):
    __slots__ = ["declined_account", "front", "hold_legs", "hold_reference", "moved", "operation", "outcome", "party", "position", "remainder", "time", "writer"]
    DECLINED_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    FRONT_FIELD_NUMBER: _ClassVar[int]
    HOLD_LEGS_FIELD_NUMBER: _ClassVar[int]
    HOLD_REFERENCE_FIELD_NUMBER: _ClassVar[int]
    MOVED_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REMAINDER_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    WRITER_FIELD_NUMBER: _ClassVar[int]
    declined_account: str
    front: str
    hold_legs: _containers.RepeatedCompositeFieldContainer[Leg]
    hold_reference: str
    moved: Legs
    operation: Operation
    outcome: Outcome
    party: int
    position: int
    remainder: Remainder
    time: _timestamp_pb2.Timestamp
    writer: str
    def __init__(self, position: _Optional[int] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., outcome: _Optional[_Union[Outcome, str]] = ..., operation: _Optional[_Union[Operation, _Mapping]] = ..., writer: _Optional[str] = ..., hold_legs: _Optional[_Iterable[_Union[Leg, _Mapping]]] = ..., declined_account: _Optional[str] = ..., front: _Optional[str] = ..., hold_reference: _Optional[str] = ..., moved: _Optional[_Union[Legs, _Mapping]] = ..., remainder: _Optional[_Union[Remainder, _Mapping]] = ..., party: _Optional[int] = ...) -> None: ...

class Ref(_message.Message):
    __slots__ = ["id", "party"]
    ID_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    id: str
    party: int
    def __init__(self, id: _Optional[str] = ..., party: _Optional[int] = ...) -> None: ...

class Remainder(_message.Message):
    __slots__ = ["captured", "expires", "legs", "partial"]
    CAPTURED_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    LEGS_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    captured: bool
    expires: _timestamp_pb2.Timestamp
    legs: _containers.RepeatedCompositeFieldContainer[Leg]
    partial: bool
    def __init__(self, legs: _Optional[_Iterable[_Union[Leg, _Mapping]]] = ..., expires: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., captured: bool = ..., partial: bool = ...) -> None: ...

class Resolve(_message.Message):
    __slots__ = ["action", "hold", "id", "memo", "memo_data"]
    class Action(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ACTION_FIELD_NUMBER: _ClassVar[int]
    ACTION_POST: Resolve.Action
    ACTION_UNSPECIFIED: Resolve.Action
    ACTION_VOID: Resolve.Action
    HOLD_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    action: Resolve.Action
    hold: Ref
    id: str
    memo: str
    memo_data: bytes
    def __init__(self, id: _Optional[str] = ..., hold: _Optional[_Union[Ref, _Mapping]] = ..., action: _Optional[_Union[Resolve.Action, str]] = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ...) -> None: ...

class StatementLine(_message.Message):
    __slots__ = ["balance", "change", "held", "held_change", "record"]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    HELD_CHANGE_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    balance: int
    change: int
    held: int
    held_change: int
    record: Record
    def __init__(self, record: _Optional[_Union[Record, _Mapping]] = ..., change: _Optional[int] = ..., held_change: _Optional[int] = ..., balance: _Optional[int] = ..., held: _Optional[int] = ...) -> None: ...

class StatementRequest(_message.Message):
    __slots__ = ["account", "end", "limit", "log_id", "page", "start", "understands"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    account: str
    end: Point
    limit: int
    log_id: str
    page: bytes
    start: Point
    understands: int
    def __init__(self, account: _Optional[str] = ..., start: _Optional[_Union[Point, _Mapping]] = ..., end: _Optional[_Union[Point, _Mapping]] = ..., page: _Optional[bytes] = ..., limit: _Optional[int] = ..., log_id: _Optional[str] = ..., understands: _Optional[int] = ...) -> None: ...

class StatementResponse(_message.Message):
    __slots__ = ["at_end", "closing_balance", "closing_held", "currency", "lines", "log_id", "next_page", "opening_balance", "opening_held", "through"]
    AT_END_FIELD_NUMBER: _ClassVar[int]
    CLOSING_BALANCE_FIELD_NUMBER: _ClassVar[int]
    CLOSING_HELD_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LINES_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    OPENING_BALANCE_FIELD_NUMBER: _ClassVar[int]
    OPENING_HELD_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    at_end: bool
    closing_balance: int
    closing_held: int
    currency: str
    lines: _containers.RepeatedCompositeFieldContainer[StatementLine]
    log_id: str
    next_page: bytes
    opening_balance: int
    opening_held: int
    through: int
    def __init__(self, lines: _Optional[_Iterable[_Union[StatementLine, _Mapping]]] = ..., next_page: _Optional[bytes] = ..., currency: _Optional[str] = ..., through: _Optional[int] = ..., opening_balance: _Optional[int] = ..., opening_held: _Optional[int] = ..., closing_balance: _Optional[int] = ..., closing_held: _Optional[int] = ..., at_end: bool = ..., log_id: _Optional[str] = ..., **kwargs) -> None: ...

class SubmitRequest(_message.Message):
    __slots__ = ["accepts_expired", "after", "operations", "understands"]
    ACCEPTS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    accepts_expired: bool
    after: int
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    understands: int
    def __init__(self, operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., after: _Optional[int] = ..., accepts_expired: bool = ..., understands: _Optional[int] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ["receipts"]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    receipts: _containers.RepeatedCompositeFieldContainer[Receipt]
    def __init__(self, receipts: _Optional[_Iterable[_Union[Receipt, _Mapping]]] = ...) -> None: ...

class TailRequest(_message.Message):
    __slots__ = ["account", "heartbeats", "log_id", "ownership", "understands"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    HEARTBEATS_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    account: str
    heartbeats: bool
    log_id: str
    ownership: int
    understands: int
    def __init__(self, log_id: _Optional[str] = ..., understands: _Optional[int] = ..., account: _Optional[str] = ..., heartbeats: bool = ..., ownership: _Optional[int] = ..., **kwargs) -> None: ...

class TailResponse(_message.Message):
    __slots__ = ["log_id", "next", "ownership", "records"]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    log_id: str
    next: int
    ownership: int
    records: _containers.RepeatedCompositeFieldContainer[Record]
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., log_id: _Optional[str] = ..., next: _Optional[int] = ..., ownership: _Optional[int] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["hold", "id", "legs", "memo", "memo_data", "reference", "refers_to"]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LEGS_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    REFERS_TO_FIELD_NUMBER: _ClassVar[int]
    hold: Hold
    id: str
    legs: _containers.RepeatedCompositeFieldContainer[Leg]
    memo: str
    memo_data: bytes
    reference: str
    refers_to: Ref
    def __init__(self, id: _Optional[str] = ..., legs: _Optional[_Iterable[_Union[Leg, _Mapping]]] = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ..., reference: _Optional[str] = ..., refers_to: _Optional[_Union[Ref, _Mapping]] = ..., hold: _Optional[_Union[Hold, _Mapping]] = ...) -> None: ...

class TransferRequest(_message.Message):
    __slots__ = ["after", "amount", "credit", "debit", "id", "memo", "memo_data"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    DEBIT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    MEMO_DATA_FIELD_NUMBER: _ClassVar[int]
    MEMO_FIELD_NUMBER: _ClassVar[int]
    after: int
    amount: int
    credit: str
    debit: str
    id: str
    memo: str
    memo_data: bytes
    def __init__(self, id: _Optional[str] = ..., debit: _Optional[str] = ..., credit: _Optional[str] = ..., amount: _Optional[int] = ..., memo: _Optional[str] = ..., memo_data: _Optional[bytes] = ..., after: _Optional[int] = ...) -> None: ...

class TransferResponse(_message.Message):
    __slots__ = ["receipt"]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    receipt: Receipt
    def __init__(self, receipt: _Optional[_Union[Receipt, _Mapping]] = ...) -> None: ...

class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
