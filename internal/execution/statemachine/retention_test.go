package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A datedLog is a machine with two accounts and some retention.
type datedLog struct {
	*Machine
	*chain
	t    *testing.T
	disk *memfs.FS
	rng  *rand.Rand
}

func newDatedLog(t *testing.T, version vsr.Version, retention Settings) *datedLog {
	l := &datedLog{chain: newDatedChain(version), t: t, disk: memfs.New(), rng: rand.New(rand.NewPCG(1, 1))}
	l.Machine = open(t, l.disk, tiny)
	retention.SegmentBytes, retention.CheckpointBytes, retention.ChunkBytes = 500, 1000, 256
	applyAll(t, l.Machine, l.next(vsr.KindFounding, retention.Encode()), l.operations(opening(0), opening(1)))
	return l
}

// transfers returns new transfers whose UUIDv7 ids are dated now.
func (l *datedLog) transfers(count int) []ledger.Op {
	ops := slices.Repeat([]ledger.Op{transfer(1, 0, 1)}, count)
	for i := range ops {
		ops[i].ID = datedID(l.rng, l.head.Time)
	}
	return ops
}

func (l *datedLog) submit(ops ...ledger.Op) ledger.Receipt {
	return applyAll(l.t, l.Machine, l.operations(ops...))[0]
}

func (l *datedLog) checkpointAfter(d time.Duration) {
	l.wait(d)
	applyAll(l.t, l.Machine, l.next(vsr.KindCheckpoint, nil))
}

// thinAll lets all history expire by its age, and be thinned.
func (l *datedLog) thinAll() {
	for range 3 {
		l.checkpointAfter(time.Minute)
	}
}

func TestTheLastTenSecondsNeverExpire(t *testing.T) {
	for name, retention := range map[string]Settings{"size": {RetainBytes: 1000}, "age": {RetainAge: time.Second}} {
		l := newDatedLog(t, 6, retention)
		for range 99 {
			l.wait(100 * time.Millisecond)
			l.submit(l.transfers(30)...)
		}
		if oldest := l.State().Oldest; oldest != 1 {
			t.Errorf("%s: after 9.9 s, history begins at %d", name, oldest)
		}
		l.checkpointAfter(5050 * time.Millisecond)
		if oldest := l.State().Oldest; oldest != 3+49*30 {
			t.Errorf("%s: after 14.95 s, history begins at %d", name, oldest)
		}
	}
}

func TestAnOpeningCannotTakeTheIDOfAnExpiredPayment(t *testing.T) {
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second})
	ops, account, intruder := l.transfers(10), opening(0), opening(0)
	account.ID, intruder.ID = ops[0].ID, ops[1].ID
	ops[0] = account
	l.submit(ops...)
	l.thinAll()
	if got := l.submit(intruder); got.Outcome != ledger.IDExpired {
		t.Errorf("the opening got %+v", got)
	}
	if found, _, err := l.Lookup([]ledger.ID{intruder.ID}); err != nil || found[0].Outcome != ledger.IDExpired {
		t.Errorf("a look-up of the payment gave %+v, %v", found[0], err)
	}
	if got := l.submit(account); !got.Duplicate {
		t.Errorf("a retry of that second's own opening got %+v", got)
	}
	account.Overdraft = 5
	if got := l.submit(account); got.Outcome != ledger.IDConflict {
		t.Errorf("another opening of that account got %+v", got)
	}
}

func TestTheTimeOfTheLastExpiredRecordOutlastsThinningAndRestarts(t *testing.T) {
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second})
	last := l.submit(l.transfers(10)...).Time
	for step := range 3 {
		l.checkpointAfter(time.Minute)
		for _, past := range []Past{l.Past(), open(t, l.disk.Clone(), tiny).Past()} {
			if must(past.ExpiredBefore(last)) || !must(past.ExpiredBefore(last+1)) {
				t.Errorf("the time is lost at checkpoint %d", step)
			}
		}
	}
}
