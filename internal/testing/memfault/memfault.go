// Package memfault corrupts the memory of a running state machine, as failing hardware would. Start
// reading at [Injector.Corrupt].
//
// It reaches private fields by reflection, so the server needs no hook for it. Only the simulator,
// the lab and tests may import it. It panics if one of those fields has been renamed.
package memfault

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A Target is a part of the state.
type Target string

// The targets. Every target but Money and Transfer has one bit flipped.
const (
	Balance Target = "balance"
	Terms   Target = "terms"  // an account's attributes: id, currency or overdraft
	Table   Target = "table"  // the entry that maps an account's id to its ordinal
	Record  Target = "record" // in the open segment
	Hash    Target = "hash"   // the running state hash, which stands for any wrong outcome
	// Schedule is a counter or a setting that decides where the next checkpoint falls.
	Schedule Target = "schedule"
	// Money moves from one account to another, and the check words change to match.
	// Only a read of those accounts or their neighbours shows that, or a peer.
	Money Target = "money"
	// Transfer moves money by the ledger's own code, as a stray call would. So all that the ledger
	// keeps about its accounts changes to match.
	Transfer Target = "transfer"
)

// Targets lists them all.
var Targets = []Target{Balance, Terms, Table, Record, Hash, Schedule, Money, Transfer}

// An Injector corrupts the replicas of one cluster. The zero value is ready for use.
//
// The guarantees assume that no two replicas go wrong in exactly the same way, since those two would
// confirm each other. A word has only 64 bits, so an Injector does not flip the same bit twice.
type Injector struct {
	flipped map[Target]uint64 // the bits that have been chosen so far
}

// chooseBit returns a mask with one bit set. It repeats a bit only once all have been used.
func (in *Injector) chooseBit(target Target, random *rand.Rand) uint64 {
	if in.flipped == nil {
		in.flipped = map[Target]uint64{}
	}
	if in.flipped[target] == math.MaxUint64 {
		in.flipped[target] = 0
	}
	bit := uint64(1) << random.IntN(64)
	for in.flipped[target]&bit != 0 {
		bit = bits.RotateLeft64(bit, 1)
	}
	in.flipped[target] |= bit
	return bit
}

// Corrupt changes a target, and returns an error if the store has no such thing at the moment.
func (in *Injector) Corrupt(store *statemachine.Machine, target Target, random *rand.Rand) error {
	root := reflect.ValueOf(store)
	executing := pointer[sync.RWMutex](field(root, "executing"))
	executing.Lock()
	defer executing.Unlock()
	machine := field(root, "state")
	switch target {
	case Hash:
		*pointer[uint64](field(machine, "hash")) ^= in.chooseBit(target, random)
		return nil
	case Schedule:
		words := []reflect.Value{field(machine, "entryBytes"), field(machine, "checkpointAge"), field(machine, "settings", "CheckpointBytes")}
		*pointer[uint64](words[random.IntN(len(words))]) ^= in.chooseBit(target, random)
		return nil
	case Record:
		return flipOne(field(machine, "history", "open", "image", "tail", "bytes").Bytes(), random)
	default:
	}

	accounts := field(machine, "accounts")
	directory := pointer[ledger.Directory](field(accounts, "directory"))
	count := directory.Len()
	if count < 2 {
		return errors.New("it has too few accounts in memory")
	}
	first := random.IntN(count)
	one, other := ledger.Ordinal(first+1), ledger.Ordinal((first+1)%count+1)
	switch target {
	case Balance:
		*pointer[uint64](field(row(field(accounts, "rows"), one), "balance")) ^= in.chooseBit(target, random)
	case Money:
		amount := 1 + random.Int64N(1<<40)
		miscalculate(accounts, one, -amount)
		miscalculate(accounts, other, amount)
	case Transfer:
		stray := ledger.StoredRecord{Parties: ledger.Parties{Debit: one, Credit: other}}
		stray.Op, stray.Outcome = ledger.Op{Kind: ledger.Transfer, Amount: 1 + random.Int64N(1<<40)}, ledger.Applied
		if !(*pointer[*ledger.Accounts](accounts)).Redo([]ledger.StoredRecord{stray}) {
			return errors.New("a balance would overflow")
		}
	case Terms:
		terms := row(field(accounts, "directory", "pages"), one)
		term := field(terms, []string{"id", "overdraft", "currency"}[random.IntN(3)])
		return flipOne(unsafe.Slice(pointer[byte](term), term.Type().Size()), random)
	case Table:
		// Flip a bit of the ordinal. The entry's tag differs from run to run, so flipping a bit of
		// the tag would make a seed unrepeatable.
		slot := findSlot(field(accounts, "directory", "table", "shards"), one)
		if slot == nil {
			return fmt.Errorf("the table has already lost account %d", one)
		}
		slot.Store(slot.Load() ^ 1<<(24+random.IntN(8)))
	default:
		return fmt.Errorf("there is no target %q; choose from %q", target, Targets)
	}
	return nil
}

// MiscomputeIDHashes makes the first few of the id index's computations of each hash go wrong in the same way,
// until end is called. The index must be open, and nothing may use it during either call.
func MiscomputeIDHashes(store *statemachine.Machine, computations int) (end func()) {
	seeds := field(reflect.ValueOf(store.Storage().Index()), "disk", "hasher", "seeds")
	flip := func() {
		for i := range computations {
			*pointer[uint64](seeds.Index(i)) ^= 1
		}
	}
	flip()
	return flip
}

// MiscomputeAccountHashes makes every computation of an account's place in the table go wrong in the same way,
// until end is called.
func MiscomputeAccountHashes(store *statemachine.Machine) (end func()) {
	seed := pointer[uint64](field(reflect.ValueOf(store), "state", "accounts", "directory", "table", "seed"))
	flip := func() { *seed ^= 1 << 40 }
	flip()
	return flip
}

// EraseFilters zeroes the Bloom filters of the id index's runs, which keeps the parity of every word.
func EraseFilters(store *statemachine.Machine) { setFilters(store, 0) }

// FillFilters sets every bit of those filters, so that any id is a false positive.
func FillFilters(store *statemachine.Machine) { setFilters(store, 0xff) }

func setFilters(store *statemachine.Machine, to byte) {
	set := func(filter reflect.Value) {
		bytes := field(filter, "bytes").Bytes()
		for i := range bytes {
			bytes[i] = to
		}
	}
	for _, runs := range field(reflect.ValueOf(store.Storage().Index()), "runs", "lists").Seq2() {
		for _, run := range runs.Seq2() {
			if shared := field(run, "shared"); !shared.IsNil() {
				set(shared)
			}
			for _, section := range field(run, "sections").Seq2() {
				for _, filter := range field(section, "filters").Seq2() {
					set(filter)
				}
			}
		}
	}
}

// miscalculate changes a balance and its check byte together, as a wrong computation would.
func miscalculate(accounts reflect.Value, o ledger.Ordinal, amount int64) {
	account := row(field(accounts, "rows"), o)
	balance := pointer[int64](field(account, "balance"))
	changed := uint64(*balance ^ (*balance + amount))
	*balance += amount
	for ; changed != 0; changed >>= 8 {
		*pointer[uint64](field(account, "terms")) ^= changed & 0xff
	}
}

func flipOne(bytes []byte, random *rand.Rand) error {
	if len(bytes) == 0 {
		return errors.New("it has no such bytes in memory")
	}
	bytes[random.IntN(len(bytes))] ^= 1 << random.IntN(8)
	return nil
}

func findSlot(shards reflect.Value, o ledger.Ordinal) *atomic.Uint64 {
	for i := range shards.Len() {
		slots := *pointer[atomic.Pointer[[]atomic.Uint64]](shards.Index(i)).Load()
		for at := range slots {
			if ledger.Ordinal(slots[at].Load()) == o {
				return &slots[at]
			}
		}
	}
	return nil
}

// row returns an account's element in a list of pages.
func row(pages reflect.Value, o ledger.Ordinal) reflect.Value {
	rows := pages.Index(0).Elem().Len()
	return pages.Index(int(o-1) / rows).Elem().Index(int(o-1) % rows)
}

func field(v reflect.Value, path ...string) reflect.Value {
	for _, name := range path {
		v = reflect.Indirect(v).FieldByName(name)
		if !v.IsValid() {
			panic("memfault: there is no longer a field " + name)
		}
	}
	return v
}

func pointer[T any](v reflect.Value) *T { return (*T)(v.Addr().UnsafePointer()) }
