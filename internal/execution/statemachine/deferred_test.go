package statemachine

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// newLogWithNotes is [newExpiringLog] at a version that has notes, and with no history in memory.
func newLogWithNotes(t *testing.T) *expiringLog {
	l := &expiringLog{t: t, fs: memfs.New(), log: newDatedChain(OldestLiveVersion), rng: rand.New(rand.NewPCG(1, 1))}
	l.Machine = open(t, l.fs, Options{MemoryBytes: 1})
	settings := Settings{SegmentBytes: 4 << 10, CheckpointBytes: 1 << 30, ChunkBytes: 256, RetainAge: time.Minute}
	l.apply(l.log.next(vsr.KindFounding, settings.Encode()))
	l.apply(l.log.operations(opening(0), opening(1)))
	return l
}

// noted returns an entry of one resolve, with a note that gives its hold's ending.
func (l *expiringLog) noted(op ledger.Op, through ledger.Position, ending ledger.Ending) *vsr.Entry {
	note := ledger.Note{Through: through, Claims: []ledger.Claim{ledger.ClaimOf(0, &op)}}
	note.Claims[0].Ending = ending
	return l.log.next(vsr.KindOperations, op.Append(ledger.EncodeNote(note, note)))
}

func (l *expiringLog) requireOutcomes(entries []*vsr.Entry, want ...ledger.Outcome) {
	l.t.Helper()
	done, receipts, err := l.Apply(entries, true)
	for ; err == nil && done < len(entries); settle(l.t, l.Machine) {
		var more [][]ledger.Receipt
		before := done
		done, more, err = l.Apply(entries, true)
		receipts = append(receipts, more[before:]...)
	}
	var got []ledger.Outcome
	for _, receipt := range slices.Concat(receipts...) {
		got = append(got, receipt.Outcome)
	}
	if err != nil || !slices.Equal(got, want) {
		l.t.Errorf("the outcomes are %v, want %v: %v", got, want, err)
	}
}

func TestAnOldRetryWaitsForItsDeferredSearchAndNoEarlierEntryDoes(t *testing.T) {
	l := newLogWithNotes(t)
	old := l.pay(500, false)[0]
	settle(t, l.Machine)
	entries := []*vsr.Entry{l.log.operations(opening(2)), l.log.operations(old)}
	l.QueuePrefetch(entries)
	check(t, l.PrefetchInMemory())
	if done, _, err := l.Apply(entries, false); done != 1 || !errors.Is(err, ErrDeferred) || l.FirstDeferred(0) != entries[1].Index {
		t.Fatalf("%d entries were executed: %v", done, err)
	}
	check(t, l.ReadDeferred(l.TakeDeferred()))
	if receipts := applyAll(t, l.Machine, entries[1]); !receipts[0].Duplicate {
		t.Errorf("the retry got %+v", receipts[0])
	}
}

func TestAPeerRulesOutOnlyWhatItsMemoryProvesOfTheAskersHistory(t *testing.T) {
	l := newLogWithNotes(t)
	old := l.pay(500, true)[0].ID
	settle(t, l.Machine)
	asked := Inquiry{IDs: [][16]byte{old, {9}}, FirstID: 1, FirstRecord: 1, Last: l.Last()}
	if absent := l.RuleOut(&asked); !slices.Equal(absent, []bool{false, true}) {
		t.Errorf("of a used id and a new one, these are absent: %v", absent)
	}
	ahead := asked
	ahead.Last++
	if absent := l.RuleOut(&ahead); absent != nil {
		t.Errorf("in positions that the peer lacks, these are absent: %v", absent)
	}
	l.thinAll()
	if absent := l.RuleOut(&asked); absent != nil {
		t.Errorf("in positions that only the peer has thinned, these are absent: %v", absent)
	}
}

func TestANoteSparesTheReadForAnOldEnding(t *testing.T) {
	l, hold := newLogWithNotes(t), numbered(10)
	l.apply(l.log.operations(holdUntil(hold, l.log.head.Time+int64(year))))
	through := l.Last()
	l.apply(l.log.operations(post(numbered(11), hold)))
	l.requireOutcomes([]*vsr.Entry{l.noted(post(numbered(12), hold), through, 0)}, ledger.HoldPosted) // it has ended since the note

	l.pay(500, false)
	settle(t, l.Machine)
	endings, through, err := l.LocateEndings(ledger.Party(0).Scoped(hold))
	check(t, err)
	before := l.IndexStats().Reads
	l.requireOutcomes([]*vsr.Entry{l.noted(post(numbered(13), hold), through, endings[0])}, ledger.HoldPosted)
	if reads := l.IndexStats().Reads - before; reads > 0 {
		t.Errorf("execution made %d reads", reads)
	}
}

// A replica that is behind executes, in one group, entries that the note's members had already executed.
func TestANoteChangesNoEarlierResolve(t *testing.T) {
	l, hold := newLogWithNotes(t), numbered(10)
	last := l.Last()
	l.requireOutcomes([]*vsr.Entry{
		l.log.operations(post(numbered(11), hold), holdUntil(hold, l.log.head.Time+int64(year)), post(numbered(12), hold)),
		l.noted(post(numbered(13), hold), last+4, ledger.EndingAt(last+3, ledger.HoldPosted)),
	}, ledger.UnknownHold, ledger.Applied, ledger.Applied, ledger.HoldPosted)

	l.checkpointAfter(time.Second)
	early := l.log.operations(post(numbered(14), hold))
	l.log.wait(2 * time.Minute)
	l.requireOutcomes([]*vsr.Entry{
		early, l.log.next(vsr.KindCheckpoint, nil), l.noted(post(numbered(15), hold), l.Last()+1, 0),
	}, ledger.HoldPosted, ledger.UnknownHold)
}
