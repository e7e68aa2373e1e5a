package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// Decoding is the first stage of execution: see stages.go.

// readAheadBytes is how far ahead of decoding an entry is loaded. Another core received the entry, and the
// processor's own prefetcher does not hide that distance.
const readAheadBytes = 2 << 10

// A group is consecutive entries, decoded, that Apply executes together. Each later stage is a pass over
// all their operations, so many small entries cost no more than one large entry. The next group
// reuses the memory.
type group struct {
	entries  []groupEntry
	accounts ledger.Directory // as they were before the first entry

	// These have an element for each operation.
	ops     []ledger.Op
	ids     [][16]byte
	named   []ledger.Parties // zero unless the operation has the short form
	writers []ledger.WriterRef

	resolves, cuts []int // the indexes of the operations of those kinds
}

// A groupEntry is one entry of a group.
type groupEntry struct {
	*vsr.Entry
	from, to   int           // its operations are the group's ops[from:to]
	shortOps   int           // how many transfers and legs have the short form
	payments   bool          // it has a writer or a kind of operation that needs [legacy.Rules.Payments]
	newCut     bool          // it has a cut whose id is new; see [lookups.markNewCuts]
	settings   *Settings     // the settings that it proposes, or nil
	archived   *ArchiveEntry // nil unless it is of that kind
	oldestTime int64         // see [Machine.prepareUpgrade]
}

// settingsAfter returns the settings that are in force after the entry.
func (e *groupEntry) settingsAfter(before Settings) Settings {
	if e.archived != nil {
		before.Archive = before.Archive.advancedTo(e.archived.Progress)
	}
	if e.settings == nil {
		return before
	}
	return before.after(e.Kind, *e.settings)
}

// decode starts a group with the first few entries. The first of them must directly follow applied.
func (g *group) decode(entries []*vsr.Entry, applied *vsr.Base, release *Release) (err error) {
	size, after, version := 0, applied.Point, applied.Roster.Version
	for _, e := range entries {
		size += len(e.Encoded())
		if size > groupBytes && len(g.entries) > 0 {
			break
		}
		if !e.Follows(after) {
			return fmt.Errorf("entry %v does not follow entry %v, which was executed last", e.Point, after)
		}
		if version, err = release.checkEntry(e, version); err != nil {
			return unreadable(e, err)
		}
		if err := g.add(e); err != nil {
			return unreadable(e, err)
		}
		if g.entries[len(g.entries)-1].payments && !release.At(version).Payments {
			return unreadable(e, fmt.Errorf("cluster version %d has only openings and transfers, and no writers", version))
		}
		if e.Kind == vsr.KindOperations && ledger.HasAfters(e.Body) && !release.At(version).RefusesIDsInDoubt {
			return unreadable(e, fmt.Errorf(`cluster version %d has no "after" in its entries`, version))
		}
		if g.entries[len(g.entries)-1].backfill().From != 0 && version < checkpoint.HashesVersion {
			return unreadable(e, fmt.Errorf("cluster version %d has no table of hashes", version))
		}
		if last := len(g.entries) - 1; last > 0 && !g.canExpand(g.entries[last]) {
			g.dropLast() // the entry may name an account that this same group opens
			break
		}
		after = e.Point
		if e.Kind == vsr.KindFounding {
			break // preparing later entries needs the log's id, which this entry sets
		}
	}
	return nil
}

// canExpand reports whether every ordinal that an entry names was open before the group.
func (g *group) canExpand(e groupEntry) bool {
	return !slices.ContainsFunc(g.named[e.from:e.to], func(p ledger.Parties) bool { return !g.accounts.Holds(p) })
}

func (g *group) dropLast() {
	last := len(g.entries) - 1
	from := g.entries[last].from
	g.entries = slices.Delete(g.entries, last, last+1)
	g.ops = slices.Delete(g.ops, from, len(g.ops))
	g.writers = slices.Delete(g.writers, from, len(g.writers))
	g.ids, g.named = g.ids[:from], g.named[:from]
	dropped := func(i int) bool { return i >= from }
	g.resolves, g.cuts = slices.DeleteFunc(g.resolves, dropped), slices.DeleteFunc(g.cuts, dropped)
}

// expanded returns operation i with its accounts' ids filled in. Each id costs a cache miss, and few
// operations need them, so this is not done for all. A transaction is copied first, since its record keeps the log's form.
func (g *group) expanded(i int) *ledger.Op {
	op := &g.ops[i]
	if op.Kind == ledger.Transaction {
		op = new(*op)
	}
	g.accounts.Expand(op, g.named[i])
	return op
}

// add decodes an entry and appends it to the group.
func (g *group) add(e *vsr.Entry) error {
	added, err := decodeEntry(e)
	added.from = len(g.ops)
	if e.Kind == vsr.KindOperations {
		err = g.addOperations(&added)
	}
	added.to = len(g.ops)
	g.entries = append(g.entries, added)
	return err
}

// decodeEntry decodes all of an entry but its operations.
func decodeEntry(e *vsr.Entry) (decoded groupEntry, err error) {
	decoded.Entry = e
	switch e.Kind {
	case vsr.KindFounding, vsr.KindSettings:
		decoded.settings = new(Settings)
		*decoded.settings, err = DecodeSettings(e.Body)
	case vsr.KindArchive:
		decoded.archived = new(ArchiveEntry)
		*decoded.archived, err = DecodeArchiveEntry(e.Body)
	default:
	}
	return decoded, err
}

func (g *group) addOperations(e *groupEntry) (err error) {
	var decoder ledger.LogDecoder
	cold := e.Body // the part that has not been prefetched
	for rest := e.Body; len(rest) > 0 && err == nil; {
		if len(cold) > 0 && len(rest)-len(cold) < readAheadBytes {
			size := min(len(cold), readAheadBytes)
			cacheline.PrefetchBytes(cold[:size])
			cold = cold[size:]
		}
		i := len(g.ops)
		g.ops = slices.Grow(g.ops, 1)[:i+1]
		op := &g.ops[i]
		var named ledger.Parties
		named, rest, err = decoder.Decode(rest, op)
		g.ids, g.named, g.writers = append(g.ids, op.ID), append(g.named, named), append(g.writers, decoder.Writer())
		switch {
		case op.Kind == ledger.Transfer && named.Known():
			e.shortOps++
		case op.Kind == ledger.Resolve:
			g.resolves = append(g.resolves, i)
		case op.Kind == ledger.Cut:
			g.cuts = append(g.cuts, i)
		default:
			e.shortOps += op.ShortLegs()
		}
		e.payments = e.payments || op.Kind > ledger.Transfer || decoder.Writer() != ledger.WriterRef{}
	}
	return err
}

// release empties the group, and lets go of the entries that it points into.
func (g *group) release() {
	clear(g.entries)
	clear(g.ops)
	clear(g.writers)
	g.writers, g.resolves, g.cuts = g.writers[:0], g.resolves[:0], g.cuts[:0]
	g.entries, g.ops, g.ids, g.named = g.entries[:0], g.ops[:0], g.ids[:0], g.named[:0]
	g.accounts = ledger.Directory{}
}

// unreadable returns the error for a committed entry that this release can't execute. Skipping the
// entry would make this replica diverge from a release that can execute it.
func unreadable(e *vsr.Entry, err error) error {
	if !errors.Is(err, wire.ErrUnknownFormat) {
		err = fmt.Errorf("%w: %w", err, wire.ErrUnknownFormat)
	}
	return fmt.Errorf("entry %v can't be executed: %w", e.Point, err)
}
