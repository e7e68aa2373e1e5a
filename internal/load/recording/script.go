package recording

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"sort"
	"sync/atomic"
)

// A Shape holds the parameters that determine every operation of a [Script].
type Shape struct {
	Seed     uint64 `json:"seed" toml:"seed"`
	Accounts uint64 `json:"accounts" toml:"accounts"`
	// Zipf is the exponent of the accounts' popularity; zero is uniform.
	Zipf float64 `json:"zipf" toml:"zipf"`
	// HotShare of all picks fall evenly on HotAccounts accounts instead.
	HotAccounts uint64  `json:"hot_accounts" toml:"hot_accounts"`
	HotShare    float64 `json:"hot_share" toml:"hot_share"`
	// RandomIDs is the share of ids that are random (UUIDv4). CounterIDs is the share that are a
	// session's name followed by a counter. The other ids are time-ordered (UUIDv7).
	RandomIDs  float64 `json:"random_ids" toml:"random_ids"`
	CounterIDs float64 `json:"counter_ids" toml:"counter_ids"`
	Sessions   uint64  `json:"sessions" toml:"sessions"`
	MemoBytes  int     `json:"memo_bytes" toml:"memo_bytes"`
	// Epoch is the date in the first transfer's time-ordered id, in Unix milliseconds. It also seeds all the
	// other ids. Zero stands for a fixed day, so that a seed gives the same ids on every run.
	Epoch int64 `json:"epoch,omitempty" toml:"-"`
	// IDsPerSecond is how many operations it takes for the dates in time-ordered ids to advance by a second.
	// Zero stands for 1,024, so that even a history of a few seconds spans many dates.
	IDsPerSecond int64 `json:"ids_per_second,omitempty" toml:"-"`

	Payments Payments `json:"payments,omitzero" toml:"payments"`
	Pace     Pace     `json:"pace,omitzero" toml:"-"`
	Filler   Filler   `json:"filler,omitzero" toml:"-"`
}

const (
	// Unsent is the lowest of the operation numbers that no client ever writes. The ids of those
	// numbers are used for absent transfers and unknown accounts.
	Unsent = 1 << (OperationBits - 1)

	// OperationBits is the width of an operation's number.
	OperationBits = 38
	maxAccounts   = 1 << 30
	// MaxMemoBytes is the longest memo that the API allows.
	MaxMemoBytes = 1024

	fixedEpoch = 1_767_312_000_000 // 2026-01-02
	// The date in a time-ordered id comes from the operation's number, not from the clock. This many
	// ids share a date, in random order, as they share a millisecond at a million operations a second.
	idsPerDate = 1024
)

// FirstDate returns the date in the first transfer's id, if that id is time-ordered, in Unix milliseconds.
func (s *Shape) FirstDate() int64 { return cmp.Or(s.Epoch, fixedEpoch) }

// Validate reports the first setting that is out of range.
func (s Shape) Validate() error {
	share := func(v float64) bool { return v >= 0 && v <= 1 }
	hotAccountsValid := s.HotAccounts <= s.Accounts && (s.HotAccounts > 0 || s.HotShare == 0)
	switch {
	case s.Accounts < 2 || s.Accounts > maxAccounts:
		return errors.New("accounts must be between 2 and a billion")
	case !(s.Zipf >= 0 && s.Zipf <= 10):
		return errors.New("zipf must be between 0 and 10")
	case !share(s.HotShare) || !hotAccountsValid:
		return errors.New("hot_share must be between 0 and 1, and needs hot_accounts between 1 and accounts")
	case !share(s.RandomIDs) || !share(s.CounterIDs) || !share(s.RandomIDs+s.CounterIDs):
		return errors.New("random_ids and counter_ids are shares, and together at most 1")
	case s.Sessions < 1 || s.Sessions > 1<<24:
		return errors.New("sessions must be between 1 and 16 million")
	case s.MemoBytes < 0 || s.MemoBytes > MaxMemoBytes:
		return errors.New("memo_bytes must be between 0 and 1024")
	}
	return s.Payments.validate()
}

// A Script is a deterministic, endless list of operations. Any operation can be computed from its
// number alone. The first [Shape.Accounts] operations open the accounts, and the rest are transfers
// or [Payments]. A Script is safe for concurrent use.
//
// Nearly all transfers are applied. Some accounts have tight overdraft limits, so that outcomes depend
// on the order of execution. About one transfer in a thousand is built to get one of the other
// outcomes.
type Script struct {
	Shape Shape

	idKey, termsKey, memoKey uint64
	randomBelow              uint64 // thresholds on a 32-bit draw
	counterBelow             uint64
	hotBelow                 uint64
	quantiles                []uint32 // of the accounts' ranks; nil if uniform

	paceChanges *atomic.Pointer[[]PaceChange] // those of the shape, and later ones
}

// NewScript returns the script of a valid shape.
func NewScript(shape Shape) *Script {
	s := &Script{
		Shape:        shape,
		idKey:        Hash(shape.Seed, 1+uint64(shape.Epoch)<<8),
		termsKey:     Hash(shape.Seed, 2),
		memoKey:      Hash(shape.Seed, 3),
		randomBelow:  uint64(shape.RandomIDs * (1 << 32)),
		counterBelow: uint64((shape.RandomIDs + shape.CounterIDs) * (1 << 32)),
		hotBelow:     uint64(shape.HotShare * (1 << 32)),
	}
	s.paceChanges = new(atomic.Pointer[[]PaceChange])
	s.paceChanges.Store(&shape.Pace.Changes)
	if shape.Zipf > 0 {
		s.quantiles = zipfQuantiles(shape.Accounts, shape.Zipf)
	}
	return s
}

// Hash is the n-th number of the SplitMix64 sequence that starts at key.
func Hash(key, n uint64) uint64 {
	x := key + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Below scales a uniform 64-bit draw to [0, n).
func Below(draw, n uint64) uint64 {
	high, _ := bits.Mul64(draw, n)
	return high
}

// ID returns the id of operation n.
func (s *Script) ID(n uint64) (id ID) {
	s.setID(&id, n)
	return id
}

// setID writes an id in place. Copying an id that was just written in halves stalls the processor.
func (s *Script) setID(id *ID, n uint64) {
	const variant = 0b10 << 62
	draw := Hash(s.idKey, n)
	high, low := Hash(draw, 0), variant|s.scramble(n)
	switch style := s.idStyle(n, draw); {
	case style < s.randomBelow:
		high = high&^0xf000 | 0x4000
	case style < s.counterBelow:
		high, low = variant|s.scramble(n%s.Shape.Sessions), n/s.Shape.Sessions
	default:
		high = uint64(s.date(n))<<16 | 0x7000 | high&0xfff
	}
	binary.BigEndian.PutUint64(id[:8], high)
	binary.BigEndian.PutUint64(id[8:], low)
}

// idStyle returns the number that is compared with the thresholds for random ids and for counters.
func (s *Script) idStyle(n, draw uint64) uint64 {
	if s.Shape.Filler.TimeOrdered && s.Shape.Filler.has(n) {
		return s.counterBelow
	}
	return draw >> 32
}

// date returns the date that operation n has if its id is time-ordered, in Unix milliseconds. Openings
// are sent as fast as they can be, so theirs are a millisecond apart, and end at the epoch. An unsent id is dated within the run,
// as the id of a lost request would be.
func (s *Script) date(n uint64) int64 {
	epoch, transfers := s.Shape.FirstDate(), int64(HoldOf(n))-int64(s.Shape.Accounts)
	if transfers < 0 {
		return epoch + transfers/idsPerDate
	}
	return epoch + (transfers-transfers%idsPerDate)*1000/cmp.Or(s.Shape.IDsPerSecond, idsPerDate)
}

// SameSecond returns a range of operations, from first up to end, that has every transfer which is dated
// in the same second as operation n. The range is empty unless n is a transfer with a time-ordered id.
func (s *Script) SameSecond(n uint64) (first, end uint64) {
	if n < s.Shape.Accounts || s.idStyle(n, Hash(s.idKey, n)) < s.counterBelow {
		return 0, 0
	}
	from := func(second int64) uint64 {
		return s.Shape.Accounts + uint64(sort.Search(int(sequelStride-s.Shape.Accounts), func(i int) bool { return s.date(s.Shape.Accounts+uint64(i))/1000 >= second }))
	}
	second := s.date(n) / 1000
	return from(second), from(second + 1)
}

// number is the inverse of ID.
func (s *Script) number(id ID) (n uint64, ok bool) {
	high, low := binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:])
	if low>>63 == 1 {
		n = s.unscramble(low)
	} else {
		n = low*s.Shape.Sessions + s.unscramble(high)
	}
	return n, n < 1<<OperationBits && s.ID(n) == id
}

// scramble is a keyed permutation of 62-bit numbers. That is the number of free bits in the second
// half of a UUID. Each step is invertible.
func (s *Script) scramble(x uint64) uint64 {
	x = (x ^ s.idKey) * multiplier & low62
	x = (x ^ x>>31) * multiplier & low62
	return x ^ x>>31
}

func (s *Script) unscramble(x uint64) uint64 {
	x &= low62
	x = (x ^ x>>31) * multiplierInverse & low62
	x = (x ^ x>>31) * multiplierInverse
	return (x ^ s.idKey) & low62
}

const (
	low62             = 1<<62 - 1
	multiplier        = 0xbf58476d1ce4e5b9
	multiplierInverse = 0x96de1b173f119089
)

// Terms are a transfer's accounts, by number, and its amount.
type Terms struct {
	Debit, Credit uint64
	Amount        int64
}

// Terms returns the accounts and the amount of transfer n.
func (s *Script) Terms(n uint64, body Body) (t Terms) {
	if s.Shape.Filler.has(n) {
		t = s.fillerTerms(n)
	} else {
		t = s.drawTerms(n)
	}
	if body == Changed {
		t.Amount++
	}
	return t
}

func (s *Script) drawTerms(n uint64) Terms {
	draw := Hash(s.termsKey, n)
	t := Terms{
		Debit:  s.PickAccount(Hash(draw, 0)),
		Credit: s.PickAccount(Hash(draw, 1)),
		Amount: 1 + int64(Below(draw, 10_000)),
	}
	if t.Debit == t.Credit {
		t.Credit = (t.Credit + 1) % s.Shape.Accounts
	}
	switch draw % 4096 {
	case 0:
		t.Debit += Unsent
	case 1:
		t.Credit += Unsent
	case 2:
		t.Credit = t.Debit
	case 3: // two accounts pass huge sums back and forth, and sometimes overflow
		way := draw >> 12 & 1
		t = Terms{s.Shape.Accounts - 1 - way, s.Shape.Accounts - 2 + way, math.MaxInt64/3 + t.Amount}
	}
	return t
}

// Attributes returns the currency and overdraft of account n.
func (s *Script) Attributes(n uint64) (currency [3]byte, overdraft int64) {
	currency = [3]byte{'E', 'U', 'R'}
	switch {
	case n+2 >= s.Shape.Accounts:
		return currency, Unlimited
	case n%1024 == 1023:
		return [3]byte{'J', 'P', 'Y'}, Unlimited
	case n%32 == 31:
		return currency, 0
	case n%8 == 7:
		return currency, 20_000
	case n%2 == 1:
		return currency, 1_000_000_000
	}
	return currency, Unlimited
}

// Operation sets op to operation n, and reuses the memory of op.Memo. Only a transfer can have a
// Changed body.
func (s *Script) Operation(n uint64, body Body, op *Op) {
	*op = Op{Memo: op.Memo[:0]}
	s.setID(&op.ID, n)
	if n < s.Shape.Accounts {
		op.Opens = true
		op.Currency, op.Overdraft = s.Attributes(n)
		return
	}
	t := s.Terms(n, body)
	s.setID(&op.Debit, t.Debit)
	s.setID(&op.Credit, t.Credit)
	op.Amount, op.Memo = t.Amount, s.appendMemo(op.Memo, n)
}

func (s *Script) appendMemo(memo []byte, n uint64) []byte {
	key, length := Hash(s.memoKey, n), s.Shape.MemoBytes
	if s.Shape.Filler.has(n) {
		length = s.Shape.Filler.MemoBytes
	}
	for len(memo) < length {
		memo = binary.LittleEndian.AppendUint64(memo, Hash(key, uint64(len(memo))))
	}
	return memo[:length]
}

// Identify returns the number of op in the script, and how op's body compares with the script's. It
// compares every byte.
func (s *Script) Identify(op *Op) (n uint64, body Body) {
	n, ok := s.number(op.ID)
	if !ok {
		return fingerprint(op.ID), Foreign
	}
	if op.Opens != (n < s.Shape.Accounts) || s.Kind(n) > Transfer {
		return n, Garbled
	}
	if op.Opens {
		return n, s.IdentifyAccount(n, op.ID, op.Currency, op.Overdraft)
	}
	var space [MaxMemoBytes]byte
	t := s.Terms(n, Original)
	if op.Debit == s.ID(t.Debit) && op.Credit == s.ID(t.Credit) && bytes.Equal(op.Memo, s.appendMemo(space[:0], n)) {
		switch op.Amount {
		case t.Amount:
			return n, Original
		case t.Amount + 1:
			return n, Changed
		}
	}
	return n, Garbled
}

func fingerprint(id ID) uint64 {
	return Hash(binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:])) >> (64 - OperationBits)
}

// IdentifyAccount returns Original if these are the details of account n, and
// Garbled if not.
func (s *Script) IdentifyAccount(n uint64, id ID, currency [3]byte, overdraft int64) Body {
	if c, o := s.Attributes(n); id == s.ID(n) && c == currency && o == overdraft {
		return Original
	}
	return Garbled
}
