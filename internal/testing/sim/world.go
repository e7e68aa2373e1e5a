package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The simulated cluster runs on shorter timeouts than a real one, so that a seed
// holds many elections and few idle ticks. Faults are timed in these units.
const (
	tick     = 10 * time.Millisecond
	election = 10 * tick
)

// A world is the state of one run: the cluster, its clients, and the oracle that checks them.
type world struct {
	queue
	plan plan
	rand *rand.Rand

	coroutinePool coroutinePool

	machines     []*machine             // by slot
	twins        [vsr.MaxSlots]*machine // a second machine that claims the slot
	amnesia      [vsr.MaxSlots]amnesia
	net          network
	triggers     []*trigger
	incarnations int        // the number that have begun so far
	supervised   bool       // a supervisor restarts processes that stop by themselves
	hasOperator  bool       // see emptyReplacedDisks
	knownStall   *Violation // see Result.KnownStall
	faultsEnded  bool       // the cluster is being healed, so no new fault may start

	writtenOff       slotSet  // the slots that a roll call went without although too few seats answered, until they vote again
	writtenOffIn     vsr.View // the view of the latest such call
	silenceIsBounded bool     // the silent slots and the forgetful disks together number at most f

	memoryFaults        memfault.Injector
	memoryEverCorrupted bool // in any replica

	oracle  oracle
	clients clients

	settingsChanges settingsChanges
	membership      membership
	upgrades        upgrades

	probes     map[string]int
	everFinite bool // some disk has had a limit on its size

	digest *xxh3.Hasher // of every frame that was sent, which reflects nearly everything that happens
	trace  tracer
}

func newWorld(p plan, random *rand.Rand, trace io.Writer) *world {
	w := &world{plan: p, rand: random, probes: map[string]int{}, digest: xxh3.New(), trace: tracer{out: trace}}
	w.net.networkConditions = p.network
	w.oracle = newOracle(p)
	w.clients = newClients()
	w.upgrades.builds = map[vsr.Incarnation]vsr.Version{}
	w.membership = newMembership(&p)
	for slot := range vsr.Slot(p.slots) {
		w.machines = append(w.machines, &machine{slot: slot, upgraded: p.upgradedAtFirst.has(slot), disk: &disk{fs: memfs.New()}})
	}
	return w
}

// running yields every live process, twins included.
func (w *world) running(yield func(*process) bool) {
	for slot, m := range w.machines {
		for _, m := range [...]*machine{m, w.twins[slot]} {
			if m != nil && m.process != nil && !yield(m.process) {
				return
			}
		}
	}
}

// primary returns the process that leads the highest view, or nil.
func (w *world) primary() (primary *process) {
	for p := range w.running {
		if p.state.Leading && (primary == nil || p.state.View > primary.state.View) {
			primary = p
		}
	}
	return primary
}

// seated reports whether a slot's process votes, and the committed log agrees.
func (w *world) seated(slot vsr.Slot) bool {
	p := w.machines[slot].process
	return p != nil && p.state.Voter && w.oracle.committed.Roster.Has(slot, p.state.Incarnation)
}

func (w *world) chance(odds float64) bool { return odds > 0 && w.rand.Float64() < odds }

// upTo draws a duration uniformly from zero to limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit) + 1))
}

// exponential draws a duration from the exponential distribution with the given mean.
func (w *world) exponential(mean time.Duration) time.Duration {
	if mean == 0 {
		return 0
	}
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// A Promise is something that ledgerlog must never break.
type Promise string

const (
	durability   Promise = "P1, a saved write stays saved"
	order        Promise = "P2, one order and fresh reads"
	exactlyOnce  Promise = "exactly once"
	noEarlyVote  Promise = "P3, no vote before recovery ends"
	noQuorum     Promise = "P4, no commit without a quorum"
	liveness     Promise = "P5, it resumes unaided"
	timeliness   Promise = "true time on receipts"
	honestStatus Promise = "status never lies"
	soundness    Promise = "no crash and no needless stop"
)

// A Violation is a broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("violation of %s: %s", v.Promise, v.Detail) }

// violate ends the run.
func violate(promise Promise, format string, arguments ...any) {
	panic(&Violation{promise, fmt.Sprintf(format, arguments...)})
}

// asViolation converts a recovered panic into a violation. Call it in the deferred function, while
// the stack still shows where the panic came from.
func asViolation(cause any) *Violation {
	if v, ok := cause.(*Violation); ok {
		return v
	}
	return &Violation{soundness, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
}

// catchViolation runs part of a simulation, and returns the violation that ended that part early,
// if any.
func (w *world) catchViolation(run func()) (violation *Violation) {
	defer func() {
		if cause := recover(); cause != nil {
			violation = asViolation(cause)
			w.stopTasks()
		}
	}()
	run()
	return nil
}
