package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A limits is one value of the retention settings.
type limits struct {
	bytes int64
	age   time.Duration
}

// Anybody may remember a horizon from before a change of retention, and name it in a retry of any id that is inside
// the window afterwards. That horizon must not outlive the id.
func TestNoHorizonOutlivesAnIDThatALongerWindowTakesBack(t *testing.T) {
	const size, age = 32 << 10, 20 * time.Second
	for name, changes := range map[string][]limits{
		"age":             {{age: age}, {age: 2 * age}},
		"size":            {{bytes: size}, {bytes: 2 * size}},
		"twice":           {{age: age}, {age: age * 5 / 4}, {age: 2 * age}},
		"off and on":      {{bytes: size}, {}, {bytes: size * 5 / 4}},
		"size for age":    {{age: age}, {bytes: 4 * size}},
		"longer and back": {{age: age}, {age: 3 * age}, {age: age * 9 / 8}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, idle := range []time.Duration{0, age * 3 / 4} {
				if !horizonOutlivesAnID(t, 3, changes, idle) {
					t.Error("this case does not show the bug that version 4 fixes")
				}
				if horizonOutlivesAnID(t, 4, changes, idle) {
					t.Errorf("after %v of idle time, an id has expired, and a retry with an old horizon would still run", idle)
				}
			}
		})
	}
}

// horizonOutlivesAnID runs a log with the first limits until history expires, makes the other changes,
// restarts, and runs on until the latest horizon from before the changes has expired. Before the changes,
// the log is idle for a time that its age does not count, as happens at the end of a view.
func horizonOutlivesAnID(t *testing.T, version vsr.Version, changes []limits, idle time.Duration) (outlives bool) {
	fs, log := memfs.New(), &chain{version: version}
	s, settings := open(t, fs, tiny), small
	settings.SegmentBytes, settings.CheckpointBytes = 256, 2<<10
	settings.RetainBytes, settings.RetainAge = changes[0].bytes, changes[0].age
	applyAll(t, s, payments(log, settings, 0)...)
	pay := func() {
		log.head.Age += 100 * time.Millisecond
		n := uint64(s.Last())
		applyAll(t, s, log.operations(transfer(n, 0, 1), transfer(n+1, 0, 1), transfer(n+2, 0, 1)))
	}
	for s.State().Oldest == 1 {
		pay()
	}
	// The replica that gave this horizon heard of the change a second late.
	remembered := horizonAt(s, log.head.Age+idle+time.Second)
	log.head.Time += int64(idle)
	pay()
	var id ledger.Position
	for _, change := range changes[1:] {
		next := s.State().Settings.Successor(1)
		next.RetainBytes, next.RetainAge = change.bytes, change.age
		applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
		id = horizonAt(s, 0)
	}
	if id >= remembered {
		t.Fatalf("the window begins at %d, which is not before %d", id, remembered)
	}
	settle(t, s)
	s = open(t, fs.Clone(), tiny)
	for entries := 0; s.State().Oldest <= remembered; entries++ {
		if entries == 10_000 {
			t.Fatal("history no longer expires")
		}
		outlives = outlives || id < s.State().Oldest && !s.snapshot.Load().dueToExpire(remembered)
		pay()
	}
	return outlives
}

// An operator whose disks are full may lift one limit, and set the other.
func TestAChangeThatAlsoLowersALimitFreesSpaceAtOnce(t *testing.T) {
	s, log, settings := open(t, memfs.New(), tiny), &chain{version: 4}, small
	settings.RetainAge = time.Second
	applyAll(t, s, payments(log, settings, 100)...)
	next := s.State().Settings.Successor(1)
	next.RetainBytes, next.RetainAge = 1<<10, 0
	deleted := s.RetentionImpact(next, 0).DeletedOperations
	applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
	if oldest := s.State().Oldest; deleted == 0 || int64(oldest) != deleted+1 {
		t.Errorf("history begins at %d, and the dry run deleted %d operations", oldest, deleted)
	}
}

// setLimits executes a change of retention, and returns how many operations it deleted. The dry run must agree.
func setLimits(t *testing.T, s *Machine, log *chain, to limits) (deleted int64) {
	t.Helper()
	oldest, next := s.State().Oldest, s.State().Settings.Successor(1)
	next.RetainBytes, next.RetainAge = to.bytes, to.age
	impact := s.RetentionImpact(next, log.head.Age)
	applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
	deleted = int64(s.State().Oldest - oldest)
	if deleted != impact.DeletedOperations || deleted > 0 && !impact.Shortens {
		t.Errorf("the change to %+v deleted %d operations, and its dry run said %+v", to, deleted, impact)
	}
	return deleted
}

// idleLog returns a log that has been idle for longer than its limit on age of a minute, though its age does not count
// that time. It also returns the horizon that a replica gave meanwhile, which is the end of history.
func idleLog(t *testing.T, version vsr.Version) (*Machine, *chain, ledger.Position) {
	s, log, settings := open(t, memfs.New(), tiny), &chain{version: version}, small
	settings.RetainBytes, settings.RetainAge = 0, time.Minute
	applyAll(t, s, payments(log, settings, 200)...)
	horizon := horizonAt(s, log.head.Age+2*time.Minute)
	log.head.Time += int64(2 * time.Minute)
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if s.State().Oldest != 1 || horizon != s.Last()+1 {
		t.Fatalf("history runs from %d to %d, and the horizon is %d", s.State().Oldest, s.Last(), horizon)
	}
	return s, log, horizon
}

// Only a new write can end a hold at the end of history, and full disks allow none.
func TestLoweringALimitFreesHeldHistory(t *testing.T) {
	for name, lower := range map[string]limits{"size": {bytes: 1 << 10}, "age": {bytes: 1 << 30, age: time.Second}} {
		t.Run(name, func(t *testing.T) {
			s, log, _ := idleLog(t, 4)
			setLimits(t, s, log, limits{bytes: 1 << 30})
			log.head.Age += 5 * time.Second
			if setLimits(t, s, log, lower) == 0 {
				t.Error("nothing was freed")
			}
		})
	}
}

func TestWhatALowerLimitKeepsIsStillHeld(t *testing.T) {
	s, log, horizon := idleLog(t, 4)
	setLimits(t, s, log, limits{age: time.Hour})
	setLimits(t, s, log, limits{bytes: 1 << 10, age: time.Hour})
	log.head.Age += 2 * time.Hour
	if deleted := setLimits(t, s, log, limits{bytes: 1 << 10, age: time.Hour}); deleted > 0 && !s.snapshot.Load().dueToExpire(horizon) {
		t.Errorf("%d more ids have expired before the old horizon", deleted)
	}
}

// Version 3 keeps no record of the idle time that the log's age did not count.
func TestTheHoldCoversHorizonsFromBeforeTheUpgrade(t *testing.T) {
	s, log, horizon := idleLog(t, 3)
	log.version = 4
	applyAll(t, s, log.next(vsr.KindUpgrade, nil))
	setLimits(t, s, log, limits{age: time.Hour})
	log.head.Age += 2 * time.Hour
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if oldest := s.State().Oldest; oldest > 1 && !s.snapshot.Load().dueToExpire(horizon) {
		t.Errorf("the ids before %d have expired, and a retry with horizon %d would still run", oldest, horizon)
	}
}

func TestRaisingTheAgeAfterAnUpgradeKeepsTheLimitOnSize(t *testing.T) {
	raiseTheAgeAfterAnUpgrade(t, 5)
}

func raiseTheAgeAfterAnUpgrade(t *testing.T, version vsr.Version) {
	const size = 4 << 10
	s, log, settings := open(t, memfs.New(), tiny), &chain{version: version - 1}, small
	settings.RetainBytes, settings.RetainAge = size, time.Hour
	applyAll(t, s, payments(log, settings, 600)...)
	log.version = version
	applyAll(t, s, log.next(vsr.KindUpgrade, nil))
	setLimits(t, s, log, limits{bytes: size, age: 2 * time.Hour})
	oldest := s.State().Oldest
	for n := range uint64(s.Last()-oldest) * 3 / 4 {
		applyAll(t, s, log.operations(transfer(1<<20+n, 0, 1)))
	}
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if s.State().Oldest == oldest {
		t.Errorf("nothing has expired, although history has grown by three quarters, to the positions from %d to %d", oldest, s.Last())
	}
}

// A retry of the first transfer is sent inside the longer window, and is delayed until a limit has been lowered.
func TestARetryRunsOnceAlthoughALowerLimitHasDeletedItsRecord(t *testing.T) {
	s, log, _ := idleLog(t, 5)
	setLimits(t, s, log, limits{age: time.Hour})
	if setLimits(t, s, log, limits{bytes: 1 << 10}) < 3 {
		t.Fatal("the first transfer has not expired")
	}
	if got := applyAll(t, s, log.operations(transfer(2, 0, 1)))[0]; !got.Duplicate || got.Position != 3 {
		t.Errorf("the retry got %+v", got)
	}
}

// horizonAt returns the first position of the duplicate window, when the log has reached an age.
func horizonAt(m *Machine, age time.Duration) ledger.Position {
	snap := m.snapshot.Load()
	return snap.history.FirstRetained(snap.settings.promisedRetention(), 0, max(age, snap.applied.Age))
}
