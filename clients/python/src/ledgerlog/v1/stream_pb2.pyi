from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
READINESS_READY: Readiness
READINESS_UNAVAILABLE: Readiness
READINESS_UNSPECIFIED: Readiness
READINESS_WAITING: Readiness
REASON_ALREADY_FOUNDED: Reason
REASON_DENIED: Reason
REASON_EXPIRED: Reason
REASON_ID_CONFLICT: Reason
REASON_INVALID: Reason
REASON_NOT_FINALIZED: Reason
REASON_NOT_FOUND: Reason
REASON_NOT_READY: Reason
REASON_NO_SPACE: Reason
REASON_OUTCOME_UNKNOWN: Reason
REASON_OVERLOADED: Reason
REASON_REASSIGNED: Reason
REASON_SETTINGS_CONFLICT: Reason
REASON_STALE: Reason
REASON_UNCONFIRMED: Reason
REASON_UNSAFE: Reason
REASON_UNSPECIFIED: Reason
REASON_WRONG_FOUNDER: Reason
REASON_WRONG_LOG: Reason
VERB_ACTIVITY: Verb
VERB_ARCHIVE_HOLD: Verb
VERB_ARCHIVE_LOOKUPS: Verb
VERB_BALANCES: Verb
VERB_HOLDS: Verb
VERB_LIST_ACCOUNTS: Verb
VERB_LIST_HOLDS: Verb
VERB_LOOKUPS: Verb
VERB_PAST_BALANCE: Verb
VERB_PING: Verb
VERB_PROBE: Verb
VERB_READ_CUT: Verb
VERB_READ_LOG: Verb
VERB_RELAY: Verb
VERB_STATEMENT: Verb
VERB_SUBMIT: Verb
VERB_UNSPECIFIED: Verb

class CutPage(_message.Message):
    __slots__ = ["digest", "hold_count", "next_page", "position", "previous_digest", "previous_position"]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    HOLD_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_DIGEST_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_POSITION_FIELD_NUMBER: _ClassVar[int]
    digest: bytes
    hold_count: int
    next_page: bytes
    position: int
    previous_digest: bytes
    previous_position: int
    def __init__(self, position: _Optional[int] = ..., digest: _Optional[bytes] = ..., hold_count: _Optional[int] = ..., next_page: _Optional[bytes] = ..., previous_position: _Optional[int] = ..., previous_digest: _Optional[bytes] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ["id_expired", "id_in_doubt", "log_id", "message", "oldest", "partly_done", "reason", "reassigned", "shared_through", "slot", "time_in_doubt", "try_another"]
    ID_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    ID_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FIELD_NUMBER: _ClassVar[int]
    PARTLY_DONE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REASSIGNED_FIELD_NUMBER: _ClassVar[int]
    SHARED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    TIME_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    TRY_ANOTHER_FIELD_NUMBER: _ClassVar[int]
    id_expired: bool
    id_in_doubt: bool
    log_id: str
    message: str
    oldest: int
    partly_done: bool
    reason: Reason
    reassigned: Reassigned
    shared_through: int
    slot: int
    time_in_doubt: bool
    try_another: bool
    def __init__(self, reason: _Optional[_Union[Reason, str]] = ..., message: _Optional[str] = ..., oldest: _Optional[int] = ..., slot: _Optional[int] = ..., try_another: bool = ..., partly_done: bool = ..., id_expired: bool = ..., time_in_doubt: bool = ..., id_in_doubt: bool = ..., shared_through: _Optional[int] = ..., log_id: _Optional[str] = ..., reassigned: _Optional[_Union[Reassigned, _Mapping]] = ...) -> None: ...

class Fork(_message.Message):
    __slots__ = ["log_id", "shared_through"]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    SHARED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    log_id: bytes
    shared_through: int
    def __init__(self, log_id: _Optional[bytes] = ..., shared_through: _Optional[int] = ...) -> None: ...

class FrontAddress(_message.Message):
    __slots__ = ["address", "site"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    address: str
    site: str
    def __init__(self, address: _Optional[str] = ..., site: _Optional[str] = ...) -> None: ...

class Fronts(_message.Message):
    __slots__ = ["announced", "from_front", "site"]
    ANNOUNCED_FIELD_NUMBER: _ClassVar[int]
    FROM_FRONT_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    announced: _containers.RepeatedCompositeFieldContainer[FrontAddress]
    from_front: bool
    site: str
    def __init__(self, announced: _Optional[_Iterable[_Union[FrontAddress, _Mapping]]] = ..., site: _Optional[str] = ..., from_front: bool = ...) -> None: ...

class Health(_message.Message):
    __slots__ = ["addresses", "degraded", "forks", "fronts", "keeps_all_history", "keeps_ids", "log_id", "predecessor_log_id", "predecessor_position", "readiness", "removed_slots", "revoked_replicas", "slot"]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    DEGRADED_FIELD_NUMBER: _ClassVar[int]
    FORKS_FIELD_NUMBER: _ClassVar[int]
    FRONTS_FIELD_NUMBER: _ClassVar[int]
    KEEPS_ALL_HISTORY_FIELD_NUMBER: _ClassVar[int]
    KEEPS_IDS_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_LOG_ID_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_POSITION_FIELD_NUMBER: _ClassVar[int]
    READINESS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_SLOTS_FIELD_NUMBER: _ClassVar[int]
    REVOKED_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    addresses: _containers.RepeatedScalarFieldContainer[str]
    degraded: bool
    forks: _containers.RepeatedCompositeFieldContainer[Fork]
    fronts: Fronts
    keeps_all_history: bool
    keeps_ids: bool
    log_id: bytes
    predecessor_log_id: bytes
    predecessor_position: int
    readiness: Readiness
    removed_slots: _containers.RepeatedScalarFieldContainer[int]
    revoked_replicas: bytes
    slot: int
    def __init__(self, readiness: _Optional[_Union[Readiness, str]] = ..., log_id: _Optional[bytes] = ..., slot: _Optional[int] = ..., degraded: bool = ..., addresses: _Optional[_Iterable[str]] = ..., removed_slots: _Optional[_Iterable[int]] = ..., predecessor_log_id: _Optional[bytes] = ..., predecessor_position: _Optional[int] = ..., keeps_all_history: bool = ..., keeps_ids: bool = ..., revoked_replicas: _Optional[bytes] = ..., fronts: _Optional[_Union[Fronts, _Mapping]] = ..., forks: _Optional[_Iterable[_Union[Fork, _Mapping]]] = ...) -> None: ...

class ListPage(_message.Message):
    __slots__ = ["next_page", "position"]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    next_page: bytes
    position: int
    def __init__(self, position: _Optional[int] = ..., next_page: _Optional[bytes] = ...) -> None: ...

class PastHorizon(_message.Message):
    __slots__ = ["age_micros", "horizon"]
    AGE_MICROS_FIELD_NUMBER: _ClassVar[int]
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    age_micros: int
    horizon: int
    def __init__(self, horizon: _Optional[int] = ..., age_micros: _Optional[int] = ...) -> None: ...

class Reassigned(_message.Message):
    __slots__ = ["accounts", "next", "ownership"]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    accounts: _containers.RepeatedScalarFieldContainer[str]
    next: int
    ownership: int
    def __init__(self, accounts: _Optional[_Iterable[str]] = ..., next: _Optional[int] = ..., ownership: _Optional[int] = ...) -> None: ...

class Seen(_message.Message):
    __slots__ = ["position", "read_position", "read_time", "record_position", "record_time"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    READ_POSITION_FIELD_NUMBER: _ClassVar[int]
    READ_TIME_FIELD_NUMBER: _ClassVar[int]
    RECORD_POSITION_FIELD_NUMBER: _ClassVar[int]
    RECORD_TIME_FIELD_NUMBER: _ClassVar[int]
    position: int
    read_position: int
    read_time: int
    record_position: int
    record_time: int
    def __init__(self, position: _Optional[int] = ..., record_position: _Optional[int] = ..., record_time: _Optional[int] = ..., read_position: _Optional[int] = ..., read_time: _Optional[int] = ...) -> None: ...

class StreamRequest(_message.Message):
    __slots__ = ["accepts_expired", "account", "after", "calls", "checksum", "fields_checksum", "follow", "horizon", "log_id", "ownership", "party", "payload", "seen", "tag", "timeout_micros", "understands", "verb"]
    ACCEPTS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    FIELDS_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    PARTY_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    SEEN_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MICROS_FIELD_NUMBER: _ClassVar[int]
    UNDERSTANDS_FIELD_NUMBER: _ClassVar[int]
    VERB_FIELD_NUMBER: _ClassVar[int]
    accepts_expired: bool
    account: bytes
    after: int
    calls: bytes
    checksum: int
    fields_checksum: int
    follow: bool
    horizon: int
    log_id: bytes
    ownership: int
    party: int
    payload: bytes
    seen: Seen
    tag: int
    timeout_micros: int
    understands: int
    verb: Verb
    def __init__(self, tag: _Optional[int] = ..., verb: _Optional[_Union[Verb, str]] = ..., payload: _Optional[bytes] = ..., log_id: _Optional[bytes] = ..., horizon: _Optional[int] = ..., timeout_micros: _Optional[int] = ..., seen: _Optional[_Union[Seen, _Mapping]] = ..., follow: bool = ..., accepts_expired: bool = ..., after: _Optional[int] = ..., checksum: _Optional[int] = ..., understands: _Optional[int] = ..., account: _Optional[bytes] = ..., calls: _Optional[bytes] = ..., party: _Optional[int] = ..., ownership: _Optional[int] = ..., fields_checksum: _Optional[int] = ...) -> None: ...

class StreamResponse(_message.Message):
    __slots__ = ["archived", "at_end", "checksum", "cut", "failure", "fields_checksum", "health", "horizon", "log_time", "next", "ownership", "past_horizons", "payload", "position", "redacted", "tag"]
    ARCHIVED_FIELD_NUMBER: _ClassVar[int]
    AT_END_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    CUT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    FIELDS_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    HEALTH_FIELD_NUMBER: _ClassVar[int]
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    LOG_TIME_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    OWNERSHIP_FIELD_NUMBER: _ClassVar[int]
    PAST_HORIZONS_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REDACTED_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    archived: bool
    at_end: bool
    checksum: int
    cut: CutPage
    failure: Failure
    fields_checksum: int
    health: Health
    horizon: int
    log_time: int
    next: int
    ownership: int
    past_horizons: _containers.RepeatedCompositeFieldContainer[PastHorizon]
    payload: bytes
    position: int
    redacted: bool
    tag: int
    def __init__(self, tag: _Optional[int] = ..., payload: _Optional[bytes] = ..., position: _Optional[int] = ..., failure: _Optional[_Union[Failure, _Mapping]] = ..., health: _Optional[_Union[Health, _Mapping]] = ..., horizon: _Optional[int] = ..., past_horizons: _Optional[_Iterable[_Union[PastHorizon, _Mapping]]] = ..., checksum: _Optional[int] = ..., next: _Optional[int] = ..., at_end: bool = ..., cut: _Optional[_Union[CutPage, _Mapping]] = ..., archived: bool = ..., log_time: _Optional[int] = ..., redacted: bool = ..., ownership: _Optional[int] = ..., fields_checksum: _Optional[int] = ...) -> None: ...

class Verb(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Readiness(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
