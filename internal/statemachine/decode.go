package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// Decoding is the first stage of execution: see apply.go.

// groupBytes bounds the entries that are executed together, unless one entry alone is larger. Their
// operations and accounts then stay in a core's own cache from one pass to the next. A reader of
// balances waits for at most one group.
const groupBytes = 96 << 10

// A group is consecutive entries, decoded, that Apply executes together. Each later stage is a pass over
// all their operations, so many small entries cost no more than one large entry. The next group
// reuses the memory.
type group struct {
	entries  []groupEntry
	accounts ledger.Directory // as they were before the first entry

	// These have an element for each operation.
	ops   []ledger.Op
	ids   [][16]byte
	named []ledger.Parties // zero unless the operation has the short form
}

// A groupEntry is one entry of a group.
type groupEntry struct {
	*vsr.Entry
	from, to   int       // its operations are the group's ops[from:to]
	shortOps   int       // how many of them have the short form
	settings   *Settings // the settings that it proposes, or nil
	oldestTime int64     // see [Machine.prepareUpgrade]
}

// settingsAfter returns the settings that are in force after the entry.
func (e *groupEntry) settingsAfter(before Settings) Settings {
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
	g.ids, g.named = g.ids[:from], g.named[:from]
}

// expanded returns operation i with its accounts' ids filled in. Each id costs a cache miss, and few
// operations need them, so this is not done for all.
func (g *group) expanded(i int) *ledger.Op {
	g.accounts.Expand(&g.ops[i], g.named[i])
	return &g.ops[i]
}

// add decodes an entry and appends it to the group.
func (g *group) add(e *vsr.Entry) (err error) {
	added := groupEntry{Entry: e, from: len(g.ops)}
	switch e.Kind {
	case vsr.KindOperations:
		for rest := e.Body; len(rest) > 0 && err == nil; {
			g.ops = slices.Grow(g.ops, 1)[:len(g.ops)+1]
			op := &g.ops[len(g.ops)-1]
			var named ledger.Parties
			named, rest, err = ledger.DecodeLogged(rest, op)
			if named.Known() {
				added.shortOps++
			}
			g.ids, g.named = append(g.ids, op.ID), append(g.named, named)
		}
	case vsr.KindFounding, vsr.KindSettings:
		added.settings = new(Settings)
		*added.settings, err = DecodeSettings(e.Body)
	default:
	}
	added.to = len(g.ops)
	g.entries = append(g.entries, added)
	return err
}

// release empties the group, and lets go of the entries that it points into.
func (g *group) release() {
	clear(g.entries)
	clear(g.ops)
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
