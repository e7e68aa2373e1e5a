package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// A Shape fixes every operation of a [Script].
type Shape struct {
	Seed     uint64 `json:"seed" toml:"seed"`
	Accounts uint64 `json:"accounts" toml:"accounts"`
	// Zipf is the exponent of the accounts' popularity; zero is uniform.
	Zipf float64 `json:"zipf" toml:"zipf"`
	// HotShare of all picks fall evenly on HotAccounts accounts instead.
	HotAccounts uint64  `json:"hot_accounts" toml:"hot_accounts"`
	HotShare    float64 `json:"hot_share" toml:"hot_share"`
	// These shares of ids are random (UUIDv4), and a session's name followed by
	// its count. The rest are time-ordered (UUIDv7).
	RandomIDs  float64 `json:"random_ids" toml:"random_ids"`
	CounterIDs float64 `json:"counter_ids" toml:"counter_ids"`
	Sessions   uint64  `json:"sessions" toml:"sessions"`
	MemoBytes  int     `json:"memo_bytes" toml:"memo_bytes"`
	// Epoch is the time in the first time-ordered id, in Unix milliseconds, and
	// goes into all other ids too. Zero is a fixed day, so that a seed gives the
	// same ids on every run.
	Epoch int64 `json:"epoch,omitempty" toml:"-"`
}

const (
	// Unsent is the first of the numbers that no client writes. Their ids serve
	// as absent transfers and unknown accounts.
	Unsent = 1 << (operationBits - 1)

	operationBits = 38
	maxAccounts   = 1 << 30
	maxMemoBytes  = 1024

	fixedEpoch = 1_767_225_600_000 // 2026-01-01
	// Time-ordered ids follow the operations' numbers, not the clock. As many
	// share a millisecond, in random order, as would at a million a second.
	idsPerMillisecond = 1024
)

// Validate reports the first setting that is out of range.
func (s Shape) Validate() error {
	share := func(v float64) bool { return v >= 0 && v <= 1 }
	switch {
	case s.Accounts < 2 || s.Accounts > maxAccounts:
		return errors.New("accounts must be between 2 and a billion")
	case !(s.Zipf >= 0 && s.Zipf <= 10):
		return errors.New("zipf must be between 0 and 10")
	case !share(s.HotShare) || s.HotAccounts > s.Accounts || s.HotShare > 0 && s.HotAccounts == 0:
		return errors.New("hot_share must be between 0 and 1, and needs hot_accounts between 1 and accounts")
	case !share(s.RandomIDs) || !share(s.CounterIDs) || !share(s.RandomIDs+s.CounterIDs):
		return errors.New("random_ids and counter_ids are shares, and together at most 1")
	case s.Sessions < 1 || s.Sessions > 1<<24:
		return errors.New("sessions must be between 1 and 16 million")
	case s.MemoBytes < 0 || s.MemoBytes > maxMemoBytes:
		return errors.New("memo_bytes must be between 0 and 1024")
	}
	return nil
}

// A Script is an endless list of operations, any of which can be computed from
// its number alone. The first [Shape.Accounts] open the accounts, and the rest
// are transfers. It is safe for concurrent use.
//
// Nearly all transfers are applied. Some accounts have tight limits, so that
// outcomes depend on the order of execution, and about one transfer in a
// thousand is built to meet one of the other refusals.
type Script struct {
	Shape Shape

	idKey, termsKey, memoKey uint64
	randomBelow              uint64 // thresholds on a 32-bit draw
	counterBelow             uint64
	hotBelow                 uint64
	quantiles                []uint32 // of the accounts' ranks; nil if uniform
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
	const variant = 0b10 << 62
	draw := Hash(s.idKey, n)
	high, low := Hash(draw, 0), variant|s.scramble(n)
	switch style := draw >> 32; {
	case style < s.randomBelow:
		high = high&^0xf000 | 0x4000
	case style < s.counterBelow:
		high, low = variant|s.scramble(n%s.Shape.Sessions), n/s.Shape.Sessions
	default:
		epoch := uint64(s.Shape.Epoch)
		if epoch == 0 {
			epoch = fixedEpoch
		}
		// An unsent id carries a time within the history, as a lost one would.
		high = (epoch+n%Unsent/idsPerMillisecond)<<16 | 0x7000 | high&0xfff
	}
	binary.BigEndian.PutUint64(id[:8], high)
	binary.BigEndian.PutUint64(id[8:], low)
	return id
}

// number is the inverse of ID.
func (s *Script) number(id ID) (n uint64, ok bool) {
	high, low := binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:])
	if low>>63 == 1 {
		n = s.unscramble(low)
	} else {
		n = low*s.Shape.Sessions + s.unscramble(high)
	}
	return n, n < 1<<operationBits && s.ID(n) == id
}

// scramble is a keyed permutation of 62-bit numbers: what a UUID leaves free of
// its second half. Each step can be undone.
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

// terms are a transfer's accounts, by number, and its amount.
type terms struct {
	debit, credit uint64
	amount        int64
}

func (s *Script) terms(n uint64, body Body) terms {
	draw := Hash(s.termsKey, n)
	t := terms{
		debit:  s.PickAccount(Hash(draw, 0)),
		credit: s.PickAccount(Hash(draw, 1)),
		amount: 1 + int64(Below(draw, 10_000)),
	}
	if t.debit == t.credit {
		t.credit = (t.credit + 1) % s.Shape.Accounts
	}
	switch draw % 4096 {
	case 0:
		t.debit += Unsent
	case 1:
		t.credit += Unsent
	case 2:
		t.credit = t.debit
	case 3: // two accounts pass vast sums to and fro, and sometimes overflow
		way := draw >> 12 & 1
		t = terms{s.Shape.Accounts - 1 - way, s.Shape.Accounts - 2 + way, math.MaxInt64/3 + t.amount}
	}
	if body == Changed {
		t.amount++
	}
	return t
}

// account returns the currency and overdraft of account n.
func (s *Script) account(n uint64) (currency [3]byte, overdraft int64) {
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

// Operation sets op to operation n, reusing the space of its memo. Only a
// transfer has a Changed body.
func (s *Script) Operation(n uint64, body Body, op *Op) {
	*op = Op{ID: s.ID(n), Memo: op.Memo[:0]}
	if n < s.Shape.Accounts {
		op.Opens = true
		op.Currency, op.Overdraft = s.account(n)
		return
	}
	t := s.terms(n, body)
	op.Debit, op.Credit, op.Amount = s.ID(t.debit), s.ID(t.credit), t.amount
	op.Memo = s.appendMemo(op.Memo, n)
}

func (s *Script) appendMemo(memo []byte, n uint64) []byte {
	key := Hash(s.memoKey, n)
	for len(memo) < s.Shape.MemoBytes {
		memo = binary.LittleEndian.AppendUint64(memo, Hash(key, uint64(len(memo))))
	}
	return memo[:s.Shape.MemoBytes]
}

// Identify finds op in the script, comparing every byte.
func (s *Script) Identify(op *Op) (n uint64, body Body) {
	n, ok := s.number(op.ID)
	if !ok {
		fingerprint := Hash(binary.BigEndian.Uint64(op.ID[:8]), binary.BigEndian.Uint64(op.ID[8:]))
		return fingerprint >> (64 - operationBits), Foreign
	}
	if op.Opens != (n < s.Shape.Accounts) {
		return n, Garbled
	}
	if op.Opens {
		return n, s.IdentifyAccount(n, op.ID, op.Currency, op.Overdraft)
	}
	var space [maxMemoBytes]byte
	t := s.terms(n, Original)
	if op.Debit == s.ID(t.debit) && op.Credit == s.ID(t.credit) && bytes.Equal(op.Memo, s.appendMemo(space[:0], n)) {
		switch op.Amount {
		case t.amount:
			return n, Original
		case t.amount + 1:
			return n, Changed
		}
	}
	return n, Garbled
}

// IdentifyAccount returns Original if these are the details of account n, and
// Garbled if not.
func (s *Script) IdentifyAccount(n uint64, id ID, currency [3]byte, overdraft int64) Body {
	if c, o := s.account(n); id == s.ID(n) && c == currency && o == overdraft {
		return Original
	}
	return Garbled
}
