package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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
	remembered := s.Horizon(log.head.Age + idle + time.Second)
	log.head.Time += int64(idle)
	pay()
	var id ledger.Position
	for _, change := range changes[1:] {
		next := s.State().Settings.Successor(1)
		next.RetainBytes, next.RetainAge = change.bytes, change.age
		applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
		id = s.Horizon(0)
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
		outlives = outlives || id < s.State().Oldest && !s.DueToExpire(remembered)
		if !s.Retains(s.Horizon(0), 0, log.head.Age) {
			t.Fatal("the present horizon is refused")
		}
		pay()
	}
	return outlives
}

// On an idle log the hold lies beyond the last record, and so the entries in flight may end it.
func TestEntriesStillInFlightMayEndTheExpiryHold(t *testing.T) {
	s, log, settings := open(t, memfs.New(), tiny), &chain{version: 4}, small
	settings.RetainBytes, settings.RetainAge = 0, time.Second
	applyAll(t, s, payments(log, settings, 1)...)
	next := s.State().Settings.Successor(1)
	next.RetainAge = time.Minute
	applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
	log.head.Age += time.Hour
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if s.State().Oldest != 1 || !s.Retains(1, 0, log.head.Age) {
		t.Fatal("the history is not held")
	}
	if s.Retains(1, 100, log.head.Age+time.Hour) {
		t.Error("history is sure to be retained, though an entry in flight may expire and take that history along")
	}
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
