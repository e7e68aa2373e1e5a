package statemachine

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// This file has what a gateway asks of the machine before it forwards a client's write.

// A PossibleDuplicate is an operation whose id may be in the part of history that is only on disk.
type PossibleDuplicate struct {
	Op    ledger.Op
	Place int // its index among its request's operations
	// SlowEverywhere says that if the operation is new, the other replicas will probably read their disks for it too.
	SlowEverywhere bool
	// New says that this replica's filters have ruled the id out, so the operation is listed only for being SlowEverywhere.
	New bool

	checksum ledger.Checksum // of Op's encoding
}

// Intact reports whether Op is still the request's operation.
func (p *PossibleDuplicate) Intact() bool {
	return p.checksum == 0 || p.checksum.Syndrome(p.Op.Append(nil)) == 0
}

var idBuffers = sync.Pool{New: func() any { return new([][16]byte) }}

// PossibleDuplicates returns, in order, the operations of a request whose execution would wait
// for the disk. It looks only at memory, and its answer is only a hint.
//
// If the index is starved, any random id may make some replica read. With notesPay, all of those are returned.
func (m *Machine) PossibleDuplicates(request *ledger.Request, notesPay bool) (possible []PossibleDuplicate) {
	index := m.store.Index()
	if index == nil {
		return nil
	}
	buffer := idBuffers.Get().(*[][16]byte)
	defer idBuffers.Put(buffer)
	*buffer = request.AppendKeys((*buffer)[:0])
	snap := m.snapshot.Load()
	passed, everywhere := index.PossiblyOnDisk(*buffer, uint64(snap.history.OpenStart())), m.resolvesOfOldEndings(index, snap, request)
	if notesPay && index.Starved() {
		for place := range *buffer {
			if !Dated((*buffer)[place]) {
				everywhere = append(everywhere, place)
			}
		}
	}
	if len(passed)+len(everywhere) == 0 {
		return nil
	}
	slices.Sort(everywhere)
	places := passed
	if len(everywhere) > 0 {
		places = slices.Compact(slices.Sorted(slices.Values(slices.Concat(passed, everywhere))))
	}
	possible = make([]PossibleDuplicate, len(places))
	for i, place := range places {
		op := request.Op(place)
		possible[i] = PossibleDuplicate{Place: place, checksum: ledger.ChecksumOf(op)}
		_, possible[i].SlowEverywhere = slices.BinarySearch(everywhere, place)
		_, mayBeOld := slices.BinarySearch(passed, place)
		possible[i].New = !mayBeOld
		if rest, err := ledger.DecodeOp(op, &possible[i].Op); err != nil || len(rest) > 0 {
			return nil // the request is corrupt, which its checksum will show
		}
		possible[i].Op.Party = request.Party
	}
	return possible
}

// resolvesOfOldEndings returns the places of the resolves whose holds may have endings that are only on disk.
func (m *Machine) resolvesOfOldEndings(index *idindex.Index, snap *snapshot, request *ledger.Request) []int {
	type resolve struct {
		place int32
		party ledger.Party // of the hold
	}
	var resolves []resolve
	var keys [][16]byte
	for place, hold := range request.Resolves {
		resolves, keys = append(resolves, resolve{int32(place), hold.Party}), append(keys, ledger.EndingKey(hold))
	}
	if len(keys) == 0 {
		return nil
	}
	holdOf := func(i int) ledger.ScopedID {
		party := resolves[i].party
		return ledger.ScopedID{ID: ledger.EndingKey(ledger.ScopedID{ID: keys[i], Party: party}), Party: party} // the key's transform is its own inverse
	}
	// The filters pass a few keys of most large requests. Taking the lock for those would wait for execution, and then hold it up.
	passed := slices.DeleteFunc(index.PossiblyOnDisk(keys, uint64(snap.history.OpenStart())), func(i int) bool { return snap.holdHint.WasJustOpen(holdOf(i)) })
	if len(passed) == 0 {
		return nil
	}
	holds := make([]ledger.ScopedID, len(passed))
	for n, i := range passed {
		holds[n], passed[n] = holdOf(i), int(resolves[i].place)
	}
	return m.placesNotOpen(holds, passed)
}

// placesNotOpen keeps the places of those holds that are not open.
func (m *Machine) placesNotOpen(holds []ledger.ScopedID, places []int) (kept []int) {
	m.readState(func() {
		for i, hold := range holds {
			if m.state.unloaded == nil && !m.state.accounts.IsOpenHold(hold) {
				kept = append(kept, places[i])
			}
		}
	})
	return kept
}

// ConfirmAccounts says that another replica has opened the same first count accounts. Shorten uses
// only the ordinals of those accounts, because every replica would execute a wrong ordinal.
func (m *Machine) ConfirmAccounts(count int64) { m.confirmedAccounts.Store(count) }

// Shorten encodes a batch of valid operations for the log, in short form where it can.
func (m *Machine) Shorten(ops []byte) []byte {
	return m.confirmedDirectory().Shorten(ops, ledger.WriterRef{})
}

func (m *Machine) confirmedDirectory() ledger.Directory {
	accounts := m.snapshot.Load().accounts
	if m.options.AwaitConfirmation {
		accounts = accounts.Prefix(int(m.confirmedAccounts.Load()))
	}
	return accounts
}

// ShortenRequest is [ledger.Directory.ShortenRequest], with the accounts that another replica has confirmed.
func (m *Machine) ShortenRequest(request ledger.Request, writer ledger.WriterRef) ledger.Shortened {
	return m.confirmedDirectory().ShortenRequest(request, writer)
}

// LookupReceipts returns the answer that each operation gets without running, or the zero receipt if
// it would run. The errors are those of [Machine.Lookup].
func (m *Machine) LookupReceipts(ops []*ledger.Op) ([]ledger.Receipt, error) {
	ids := make([]ledger.ScopedID, len(ops))
	for i, op := range ops {
		ids[i] = op.Scoped()
	}
	uses, snap, err := m.lookup(ids, false, 0) // execution searches again for the ids that are not found
	receipts := make([]ledger.Receipt, len(ops))
	for i, first := range uses {
		if first != nil {
			receipts[i] = first.answer(ops[i])
		}
		snap.spent.refuseIfClosed(ops[i], &receipts[i], snap.rules)
		if m.options.AwaitConfirmation && receipts[i].Outcome != 0 {
			receipts[i].Seal()
		}
	}
	return receipts, err
}

// Expand decodes operations that [Machine.Shorten] returned.
func (m *Machine) Expand(short []byte) ([]ledger.Op, error) {
	accounts := m.snapshot.Load().accounts
	var ops []ledger.Op
	var decoder ledger.LogDecoder
	for len(short) > 0 {
		var op ledger.Op
		named, rest, err := decoder.Decode(short, &op)
		if err != nil {
			return nil, err
		}
		accounts.Expand(&op, named)
		ops, short = append(ops, op), rest
	}
	return ops, nil
}

// Sign returns the tag that names a writer in the log. Like an account's, a writer's ordinal is
// used only if another replica has confirmed it: a peer must have computed the same records through a position.
func (m *Machine) Sign(w ledger.Writer, confirmed ledger.Position) ledger.WriterRef {
	snap := m.snapshot.Load()
	if !snap.rules.Payments && w.Party == 0 { // without its tag, a party would have every right
		return ledger.WriterRef{}
	}
	return snap.accounts.Sign(w, confirmed)
}

// HasRoomFor is [ledger.Directory.HasRoomFor]. Like Sign, it may be called from any goroutine.
func (m *Machine) HasRoomFor(w ledger.Writer) bool { return m.snapshot.Load().accounts.HasRoomFor(w) }
