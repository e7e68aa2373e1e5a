package statemachine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A cut costs execution one copy-on-write snapshot, and makes a checkpoint fall on its entry. WriteState hashes the snapshot,
// and writes it as frozen tables of that checkpoint, which later checkpoints list again. So a cut takes no memory
// once it is written, and is confirmed, copied, scrubbed and repaired as any other part of a checkpoint is.

const (
	// KeptCuts is how many of the latest cuts can be read. As many of the latest lasting cuts can be read too.
	KeptCuts = 4
	// cutRowsPerMillisecond sets the least time from one cut to the next, by the accounts and the legs of open holds.
	// BenchmarkCut shows several times that pace. So cuts can't keep other checkpoints from being written.
	cutRowsPerMillisecond = 1000
	// cutAgeSlack lets the time, which receipts show, decide the pause as long as clocks are sound.
	cutAgeSlack = time.Second
)

// cuts is the replicated state of the latest cuts. The zero value stands for a log that has had none.
type cuts struct {
	kept  []*cut // oldest first; snapshots share the list
	fresh []*cut // of the entry that is being executed, whether they are kept or not

	hasher   *cutHasher
	stagedTo ledger.Position // the hashing of all records before this is staged or done
}

// A cut describes one cut. Only the hasher sets its digests.
type cut struct {
	id                         ledger.ID
	position, previousPosition ledger.Position
	nextAllowed                int64 // in Unix nanoseconds; see [replicatedState.mayCut]
	digest, previousDigest     [32]byte
	lasts                      bool // see [ledger.Accounts.CutLasts]

	source *ledger.CutSource // until a checkpoint takes it
}

// mayCut reports whether a cut may be made at a time and an age of the log. A leg takes about as long to hash as an account.
//
// The legs that count are those of the present holds. So a stored cut is the same at every
// cluster version, and a [Replay], which knows no versions, can make it again.
func (s *replicatedState) mayCut(now int64, age time.Duration) bool {
	if len(s.cuts.kept) == 0 {
		return true
	}
	var forLegs time.Duration
	if s.rules().CountsLegs {
		forLegs = cutPause(int(s.accounts.ExtraHoldLegs()))
	}
	if now >= s.cuts.nextAllowed()+int64(forLegs) {
		return true
	}
	// Wrong clocks can make the log's time stand still. A cut's entry ends its segment, so that segment has the cut's age.
	history, last := s.history.Snapshot(), s.cuts.kept[len(s.cuts.kept)-1].position
	pause := cutPause(s.accounts.Directory().Len()+s.accounts.OpenHolds()) + forLegs + cutAgeSlack
	return s.rules().AgesCuts && last < max(history.EndByAge(age-pause), history.FirstID())
}

// makeCut takes the snapshot for a cut that has just been applied, and decides whether its entry may make another.
func (s *replicatedState) makeCut(id ledger.ID, c *ledger.Context) {
	s.cuts.add(id, s.accounts.CutLasts(c), c.Position, c.Time, s.accounts.BeginCut(c.Position, id))
	// Backpressure acts only between entries. And a further cut would push out one that nobody could have read.
	entryIsFull := s.rules().CountsLegs && len(s.cuts.fresh) >= KeptCuts
	c.MayCut = !entryIsFull && s.mayCut(c.Time, s.applied.Age)
}

func cutPause(rows int) time.Duration {
	return time.Duration(rows/cutRowsPerMillisecond) * time.Millisecond
}

func (c *cuts) nextAllowed() int64 {
	if len(c.kept) == 0 {
		return 0
	}
	return c.kept[len(c.kept)-1].nextAllowed
}

func (c *cuts) add(id ledger.ID, lasts bool, at ledger.Position, now int64, source *ledger.CutSource) {
	pause := cutPause(source.Len() + source.OpenHolds())
	added := &cut{id: id, lasts: lasts, position: at, nextAllowed: now + int64(pause), source: source}
	if len(c.kept) == 0 {
		c.hasher, c.stagedTo = &cutHasher{digest: ledger.NewDigest([32]byte{})}, at
	} else {
		added.previousPosition = c.kept[len(c.kept)-1].position
	}
	c.kept = latestCuts(append(slices.Clip(c.kept), added))
	c.fresh = append(c.fresh, added)
}

// latestCuts returns a new list with those of some cuts that are kept.
func latestCuts(all []*cut) (kept []*cut) {
	lasting := 0
	for i, c := range slices.Backward(all) {
		if c.lasts {
			lasting++
		}
		if len(all)-i <= KeptCuts || c.lasts && lasting <= KeptCuts {
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	return kept
}

// lastEvicted returns the position of the latest cut that is not kept, or zero.
func lastEvicted(kept []*cut) ledger.Position {
	for i, c := range slices.Backward(kept) {
		if i == 0 || c.previousPosition != kept[i-1].position {
			return c.previousPosition
		}
	}
	return 0
}

const cutsTable = "cuts"

func (c *cut) holdsTable() string    { return fmt.Sprintf("cut %d holds", c.position) }
func (c *cut) accountsTable() string { return fmt.Sprintf("cut %d accounts", c.position) }

// tables takes the cuts' part of a checkpoint. The open segment must be empty.
func (c *cuts) tables() checkpoint.StateSnapshot {
	var sources []*ledger.CutSource
	state := checkpoint.StateSnapshot{Release: func() {
		for _, source := range sources {
			source.Release()
		}
	}}
	if c.hasher == nil {
		return state
	}
	// When WriteState comes to these tables, it has hashed all that precedes the checkpoint, and nothing later.
	kept, hasher := c.kept, c.hasher
	appendList := func(b []byte, _, _ int) []byte { return appendCuts(b, hasher.digest.AppendState(nil), kept) }
	state.Tables = []checkpoint.TableSnapshot{{Name: cutsTable, Rows: 1, Append: appendList}}
	for _, each := range kept {
		holds := checkpoint.TableSnapshot{Name: each.holdsTable(), Frozen: true, MaxPartRows: partHolds}
		accounts := checkpoint.TableSnapshot{Name: each.accountsTable(), Frozen: true}
		if source := each.source; source != nil {
			holds.Rows, holds.Append = source.OpenHolds(), source.AppendHolds
			holds.ExtraWork = int(source.ExtraHoldLegs)
			accounts.Rows, accounts.Append = source.Len(), source.AppendAccounts
		}
		state.Tables = append(state.Tables, holds, accounts)
	}
	for _, each := range c.fresh {
		sources, each.source = append(sources, each.source), nil
	}
	c.fresh = nil
	return state
}

// appendCuts encodes the one row of the table that lists the cuts. If some of them last, it ends with a bit for each cut.
func appendCuts(b, hashState []byte, kept []*cut) []byte {
	b = binary.AppendUvarint(wire.AppendBytes(b, hashState), uint64(len(kept)))
	var lasting uint64
	for i, c := range kept {
		if c.lasts {
			lasting |= 1 << i
		}
		b = append(append(append(b, c.id[:]...), c.digest[:]...), c.previousDigest[:]...)
		b = wire.AppendUvarints(b, uint64(c.position), uint64(c.previousPosition), uint64(c.nextAllowed))
	}
	if lasting != 0 {
		b = binary.AppendUvarint(b, lasting)
	}
	return b
}

func decodeCuts(row []byte) (cuts, error) {
	in := wire.NewReader(row)
	digest, err := ledger.ResumeDigest(in.Bytes())
	decoded := cuts{hasher: &cutHasher{digest: digest}}
	for range in.Count(len(ledger.ID{})) {
		c := new(cut)
		in.Fill(c.id[:])
		in.Fill(c.digest[:])
		in.Fill(c.previousDigest[:])
		c.position, c.previousPosition, c.nextAllowed = ledger.Position(in.Uvarint()), ledger.Position(in.Uvarint()), int64(in.Uvarint())
		decoded.kept, decoded.hasher.previous = append(decoded.kept, c), c.digest
	}
	if in.Len() > 0 {
		lasting := in.Uvarint()
		for i, c := range decoded.kept {
			c.lasts = lasting>>i&1 != 0
		}
	}
	in.Require(err == nil && len(decoded.kept) > 0)
	if err := in.Finish(); err != nil {
		return cuts{}, fmt.Errorf("a checkpoint's list of cuts: %w", err)
	}
	return decoded, nil
}
