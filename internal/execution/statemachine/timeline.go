package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Terms are all that decides outcomes, and that no record shows. Only a checkpoint changes the terms, so they change only between segments.
type Terms struct {
	Position ledger.Position `json:"position"` // the last that was assigned before these terms took effect
	Time     int64           `json:"time"`     // of the entry at which they did, in Unix nanoseconds

	Version       vsr.Version     `json:"version"`                 // of the cluster
	Limits        []byte          `json:"limits"`                  // the encoding of [Settings.Limits]
	ClosedThrough ledger.Position `json:"closed_through"`          // the segments through this position have closed their seconds
	ClosesSparse  bool            `json:"closes_sparse,omitempty"` // even the seconds with few ids; see [spentIDs]
}

// A Timeline is a change log of the terms, oldest first. With the records, it lets a restore reach any point between two snapshots.
//
// The state's timeline has the terms in force, and every change since the last thinned record. So each replica that
// holds a segment describes that segment alike. It is empty without [legacy.Rules.KeepsTimeline], and its elements never change.
type Timeline []Terms

// BeforeTimelines is the last cluster version without [legacy.Rules.KeepsTimeline].
const BeforeTimelines vsr.Version = 5

// maxTermsAtPosition bounds the changes between two segments, which one descriptor of the archive repeats. Any further change replaces the last.
const maxTermsAtPosition = 4096

// Limits returns the settings that belong to a point in history. The others say who may connect, and where things are.
func (s Settings) Limits() Settings { return Settings{}.WithLimits(s) }

// WithLimits returns s with the [Settings.Limits] of other settings.
func (s Settings) WithLimits(other Settings) Settings {
	other.Revoked, other.Directory, other.Archive, other.Fronts = s.Revoked, s.Directory, s.Archive, s.Fronts
	other.Predecessor, other.earlier, other.ForkedAt = s.Predecessor, s.earlier, s.ForkedAt
	other.hold, other.Version, other.changes = s.hold, s.Version, s.changes
	return other
}

// At returns the changes between the record at a position and the next record.
func (t Timeline) At(p ledger.Position) Timeline { return t[t.countBefore(p):t.countBefore(p+1)] }

func (t Timeline) countBefore(p ledger.Position) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Position >= p })
}

func (t Timeline) last() Terms {
	if len(t) == 0 {
		return Terms{}
	}
	return t[len(t)-1]
}

// with returns a timeline that ends in some terms.
func (t Timeline) with(next Terms) Timeline {
	last := t.last()
	closesAlike := last.ClosedThrough == next.ClosedThrough && last.ClosesSparse == next.ClosesSparse
	if closesAlike && last.Version == next.Version && bytes.Equal(last.Limits, next.Limits) {
		return t
	}
	if len(t.At(next.Position)) == maxTermsAtPosition {
		t = t[:len(t)-1]
	}
	return append(slices.Clip(t), next)
}

// noteTerms adds the terms in force to the timeline, if they have changed, and forgets those of thinned history.
func (s *replicatedState) noteTerms(after ledger.Position, time int64) {
	if !s.rules().KeepsTimeline {
		return
	}
	history, limits := s.history.Snapshot(), s.settings.Limits()
	if !s.rules().TermsOmitFronts {
		limits.Fronts = s.settings.Fronts
	}
	t := s.timeline.with(Terms{
		Position: after, Time: time, Version: s.applied.Roster.Version, Limits: limits.Encode(),
		ClosedThrough: max(s.timeline.last().ClosedThrough, history.FirstRecord()-1), // a restored log holds records whose seconds are closed
		ClosesSparse:  s.timeline.last().ClosesSparse || s.spent.forgetsIDs(),
	})
	s.timeline = t[min(t.countBefore(history.FirstRecord()-1), len(t)-1):]
}

func (t Timeline) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(t)))
	for _, terms := range t {
		b = wire.AppendUvarints(b, uint64(terms.Position), uint64(terms.Time), uint64(terms.Version), uint64(terms.ClosedThrough))
		var sparse byte
		if terms.ClosesSparse {
			sparse = 1
		}
		b = append(wire.AppendBytes(b, terms.Limits), sparse)
	}
	return b
}

// TimelineOf returns a checkpoint's timeline.
func TimelineOf(m *checkpoint.Manifest) (t Timeline, _ error) {
	release := ThisRelease()
	if !release.At(min(m.Base.Roster.Version, release.Versions().Newest)).KeepsTimeline || len(m.Appendix) <= accountsHashBytes {
		return nil, nil
	}
	in := wire.NewReader(m.Appendix[accountsHashBytes:])
	for range in.Count(5) {
		t = append(t, Terms{
			Position: ledger.Position(in.Uvarint()), Time: int64(in.Uvarint()), Version: vsr.Version(in.Uvarint()),
			ClosedThrough: ledger.Position(in.Uvarint()), Limits: slices.Clone(in.Bytes()), ClosesSparse: in.Byte() != 0,
		})
	}
	if err := in.Err(); err != nil {
		return nil, fmt.Errorf("a checkpoint's timeline: %w", err)
	}
	return t, nil
}
