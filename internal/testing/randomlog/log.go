// Package randomlog draws logs from a seed, and transcribes what a state machine makes of them.
//
// Drawing a log executes nothing, so one log can be given to two executors, or to two builds. The logs have every
// kind of entry and operation that their cluster version allows, up to version 7. This package must compile at
// commit a5bef346 too, and any change to what it draws outdates internal/execution/statemachine/testdata/a5bef346.txt.
package randomlog

import (
	"math/rand/v2"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// These are the first cluster versions whose logs may have more than the version before.
const (
	paymentsVersion = 5 // every kind of operation, writers, archives, and the limits on holds and ids
	notesVersion    = 6 // notes in archive entries
)

// A Spec determines a log.
type Spec struct {
	Seed        uint64
	First, Last vsr.Version // the log is founded at First, and upgraded step by step to Last
	PerVersion  int         // about how many entries each version has
	Additions   bool        // from version 7 on, draw what that version added too
}

// A generator holds what later entries depend on. It never learns an outcome.
type generator struct {
	rng     *rand.Rand
	entries []*vsr.Entry
	head    vsr.Base
	roster  vsr.Roster // as of the next entry
	view    vsr.View   // of the next entry
	now     int64      // the next entry's time, in Unix nanoseconds
	age     time.Duration

	additions bool // see [Spec]
	settings  statemachine.Settings
	clients
}

// Draw returns the entries of a log, from its founding on.
func Draw(spec Spec) []*vsr.Entry {
	g := &generator{
		rng:    rand.New(rand.NewPCG(spec.Seed, uint64(spec.First)<<8|uint64(spec.Last))),
		roster: vsr.Roster{Log: vsr.LogID{1}, Members: vsr.FirstSlots(3), Version: spec.First, Seats: [vsr.MaxSlots]vsr.Incarnation{1, 2, 3}},
		view:   1,
		now:    time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(),
	}
	g.additions = spec.Additions
	g.found()
	g.openFirstAccounts(spec.Seed%3 == 0)
	for {
		for range spec.PerVersion {
			g.passTime()
			g.drawEntry()
		}
		if g.roster.Version == spec.Last {
			g.add(vsr.KindCheckpoint, nil)
			return g.entries
		}
		g.roster.Version++
		g.add(vsr.KindUpgrade, nil)
	}
}

func oneOf[T any](g *generator, values ...T) T { return values[g.rng.IntN(len(values))] }

func (g *generator) oneIn(n int) bool { return g.rng.IntN(n) == 0 }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (g *generator) add(kind vsr.Kind, body []byte) {
	e := vsr.Entry{Point: vsr.Point{Index: g.head.Index + 1, View: g.view}, Parent: g.head.Hash, Kind: kind, Time: g.now, Age: g.age}
	if kind.SetsRoster() {
		e.Roster = new(g.roster)
	}
	sealed := e.Seal(body)
	g.head.Advance(sealed)
	g.entries = append(g.entries, sealed)
	g.wait(time.Microsecond)
}

func (g *generator) wait(d time.Duration) { g.now, g.age = g.now+int64(d), g.age+d }

// passTime also lets the log's time and its age part, as outages and wrong clocks do.
func (g *generator) passTime() {
	d := oneOf(g, 0, 0, 0, 0, time.Millisecond, 30*time.Millisecond, 300*time.Millisecond, time.Second, 4*time.Second, 40*time.Second)
	if g.oneIn(40) {
		d = oneOf(g, 10*time.Minute, 5*time.Hour, 25*time.Hour)
	}
	switch g.rng.IntN(20) {
	case 0:
		g.now += int64(d)
		g.view++
		g.add(vsr.KindNoop, nil)
	case 1:
		g.age += d
	default:
		g.wait(d)
	}
}

func (g *generator) drawEntry() {
	switch n := g.rng.IntN(100); {
	case n < 7:
		g.add(vsr.KindCheckpoint, nil)
	case n < 12:
		g.changeSettings()
	case n < 15:
		g.changeRoster()
	case n < 23 && g.settings.Archive.URL != "":
		g.reportArchive()
	case n < 30:
		g.drawBurst()
	case n < 65 && g.hasAdditions():
		g.drawAdditions()
	default:
		g.drawRequests()
	}
}

func (g *generator) changeRoster() {
	kind, slot := oneOf(g, vsr.KindSeat, vsr.KindRollCall, vsr.KindMembership), g.rng.IntN(3)
	switch kind {
	case vsr.KindMembership:
		g.roster.Epoch++
		g.roster.Standbys ^= vsr.FirstSlots(4) ^ vsr.FirstSlots(3)
	case vsr.KindRollCall:
		g.view++
	default:
		g.roster.Seats[slot], g.roster.Disks[slot] = vsr.Incarnation(g.rng.Uint64()|1), vsr.DiskID(g.rng.Uint64())
	}
	g.add(kind, nil)
}

func (g *generator) found() {
	s := statemachine.Settings{SegmentBytes: 2 << 10, CheckpointBytes: 32 << 10, ChunkBytes: 512}
	for range 12 {
		g.edit(&s)
	}
	s.MaxAccounts = 0 // the first accounts must open
	if g.oneIn(4) {
		s.Predecessor = statemachine.Predecessor{Log: vsr.LogID{2}}
	}
	g.add(vsr.KindFounding, s.Encode())
	g.settings = g.settings.After(g.entries)
}

// changeSettings sometimes proposes a change that has lost its race.
func (g *generator) changeSettings() {
	next := g.settings.Successor(statemachine.ChangeID(g.rng.Uint64()))
	for range 3 {
		g.edit(&next)
	}
	if g.hasAdditions() && g.oneIn(3) {
		g.editFronts(&next)
	}
	if g.oneIn(8) {
		next = next.Successor(1)
	}
	g.add(vsr.KindSettings, next.Encode())
	g.settings = g.settings.After(g.entries[len(g.entries)-1:])
}

// edit changes one setting, or none.
func (g *generator) edit(s *statemachine.Settings) {
	switch n := g.rng.IntN(14); {
	case n < 2:
		s.RetainBytes = oneOf[int64](g, 0, 2<<10, 8<<10, 40<<10)
	case n < 5:
		s.RetainAge = oneOf(g, 0, time.Second, 2*time.Second, 20*time.Second, 3*time.Minute, time.Hour)
	case n == 5:
		s.SegmentBytes, s.ChunkBytes = oneOf[int64](g, 1<<10, 4<<10, 1<<20), oneOf[int64](g, 512, 4<<10)
	case n == 6:
		s.CheckpointBytes = oneOf[int64](g, 8<<10, 32<<10, 256<<20)
	case n == 7:
		s.MaxAccounts = oneOf[int64](g, 0, 0, 20)
	case n == 8:
		s.Revoked = must(s.Revoked.WithCutoff(oneOf(g, "ann", "bob"), time.Unix(0, g.now)))
	case g.roster.Version < paymentsVersion:
	case n == 9:
		s.MaxHolds = oneOf[int64](g, 0, 0, 5)
	case n < 12:
		s.RetainIDs = oneOf(g, 0, 5*time.Minute, statemachine.MinRetainIDs)
	case n == 12:
		s.Archive.URL = oneOf(g, "", "", "s3://a", "s3://b")
	default:
		s.Archive.Restarts += oneOf[uint64](g, 0, 1)
		s.Archive.SkipThrough = oneOf(g, 0, g.recentPosition())
	}
}

// recentPosition guesses a position near the end of history.
func (g *generator) recentPosition() ledger.Position {
	return ledger.Position(max(g.newIDs-g.rng.IntN(100), 1))
}

// reportArchive adds the next progress, a stale progress, or only a note.
func (g *generator) reportArchive() {
	before := g.settings.Archive.Progress
	p := statemachine.ArchiveProgress{
		Serial: before.Serial + oneOf[uint64](g, 1, 1, 1, 0), Mark: 1 + g.settings.Archive.Restarts,
		From: max(before.From, 1), Through: max(before.Through, g.recentPosition()), ThroughAge: g.age,
	}
	if g.oneIn(6) {
		p.From = p.Through // the archive has a gap
	}
	p.Snapshot = statemachine.ArchivedSnapshot{Entry: g.head.Index, Position: p.Through, Age: g.age, SettingsVersion: g.settings.Version}
	if p.Serial > before.Serial {
		g.settings.Archive.Progress = p
	}
	body := p.Encode()
	if g.roster.Version >= notesVersion && !g.oneIn(3) {
		note := statemachine.ArchiveNote{Released: g.recentPosition(), Serial: p.Serial, Own: before.Through, Mark: p.Mark}
		var announced checkpoint.Segment
		announced.First, announced.Count, announced.Ref.Hash[0] = p.Through, g.rng.IntN(50)+1, byte(g.rng.Uint32())
		note.Announce([]checkpoint.Segment{announced})
		body = note.Append(body)
	}
	g.add(vsr.KindArchive, body)
}
