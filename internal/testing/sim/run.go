// Package sim is a deterministic simulation test. It runs a whole cluster of real replicas on a
// simulated network, clock and disk, injects faults, and checks every promise.
//
// One seed gives one run. The seed draws a plan (the size of the cluster, its settings, and which
// faults to use), and then every delay and fault within that plan. A run founds a cluster, sends it
// load, injects faults for a while, ends all the faults, and requires that the cluster recover
// without help. Start reading at [world.runSeed].
//
//	queue.go, world.go         simulated time, and the state of one run
//	process.go, lanes.go       the environment that a replica runs in
//	network.go                 the network
//	plan.go                    the parameters that a seed fixes in advance
//	thresholds.go              how tiny runs reach the code for large data
//	faults.go                  the list of faults, and the simple faults
//	grey_*.go                  faults that leave a machine alive, but slow
//	directed*.go               faults that follow an outline, to reach rare states
//	clocks.go                  wrong clocks, and checks of the log against true time
//	space.go                   disks of finite size
//	memory.go                  corrupt memory
//	coldstart.go               watermarks, and starting without every machine
//	coldstart_ends.go          checks that a cold start ends while faults last
//	membership.go              standbys, and changes of members
//	old_machines.go            former members and replaced machines that return
//	replaced_disks.go          the known stall that a run reports and then ends
//	upgrade.go                 mixed builds, rollbacks, and the cluster version
//	archive.go                 a bucket that fails, and the checks of backup and restore
//	fault_budget.go            how many disks may forget while the promises still hold
//	workload.go                the requests that clients draw
//	clients.go, model.go       checks of the promises as a client sees them
//	payments.go                transactions, holds, amendments and cuts, and their checks
//	oracle*.go, reference.go   checks that need global knowledge
//	spare.go                   the check that as many replicas may fail as status says
//	heal.go                    the end of the faults, and the checks of liveness (P5)
//	outage.go                  the check of progress while at most f replicas stay faulty
//	progress.go                the checks of progress and of status under grey faults
//
// The scripts in testdata run particular sequences of events in the same simulator.
//
// Jobs interleave, and are cut short, only at disk calls. The race detector covers finer races. The
// fault lab covers sockets, TLS and the client library.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// A Result is the result of one seed.
type Result struct {
	Seed       uint64
	Replicas   int
	Violation  *Violation     // what ended the run early, or nil
	KnownStall *Violation     // the breach of P5 by a cold start that waited for a replaced disk's successor, or nil
	Probes     map[string]int // how often each rare path was reached
	Simulated  time.Duration
	Digest     uint64 // of every frame that was sent
}

// Run simulates one seed. If trace is not nil, Run writes the events there.
func Run(seed uint64, trace io.Writer, detail Detail) Result {
	return runAdjusted(seed, func(*plan) {}, trace, detail)
}

// runAdjusted is Run with a change to the plan that the seed draws.
func runAdjusted(seed uint64, adjust func(*plan), trace io.Writer, detail Detail) Result {
	random := rand.New(rand.NewPCG(seed, 0x6c65646765726c67))
	plan := drawWholePlan(seed, random)
	adjust(&plan)
	w := newWorld(plan, random, trace)
	w.trace.detail = detail
	w.note("seed %d: %v", seed, &w.plan)
	violation := w.catchViolation(w.runSeed)
	violation = cmp.Or(violation, w.abandon())
	return Result{Seed: seed, Replicas: w.plan.members, Violation: violation, KnownStall: w.knownStall, Probes: w.probes, Simulated: w.now, Digest: w.digest.Sum64()}
}

// abandon ends a world's coroutines, which would otherwise keep all its memory in use.
func (w *world) abandon() (violation *Violation) {
	w.trace.out = nil
	w.stopTasks()
	for p := range w.running {
		p.dead = true
		violation = cmp.Or(violation, w.catchViolation(p.abandonJobs))
	}
	w.coroutinePool.stopAll()
	return violation
}

// drawWholePlan adds to drawPlan the parts that are drawn from the seed alone.
func drawWholePlan(seed uint64, random *rand.Rand) plan {
	p := drawPlan(random)
	p.drawThresholds(seed)
	p.drawMembership(seed)
	p.drawUpgrade(seed)
	p.drawColdStart(seed)
	p.drawRollCallFaults(seed)
	p.drawColdStartCheck(seed)
	p.drawPayments(seed)
	p.drawStatements(seed)
	p.drawArchive(seed)
	return p
}

// startSupervised starts every machine, under a supervisor that restarts a process which exits.
func (w *world) startSupervised() {
	w.supervised = true
	for _, m := range w.machines {
		w.start(m, 0)
	}
}

func (w *world) runSeed() {
	w.startSupervised()
	w.hasOperator = true
	if w.plan.slots > w.plan.members {
		w.tendMembership()
	}
	w.spawn(w.founder)
	if w.plan.faultsDuringFounding {
		w.onEvent(pick(w.rand, "roll call begins", "RollAnswer", "Prepare", "PrepareOK"), func(p *process) {
			w.probes["sim: init is interrupted"]++
			w.spawn(func(t *task) {
				t.sleep(w.upTo(4 * w.net.latency))
				pick(w.rand, triggeredFaults...).run(w, t, pick(w.rand, p.machine, w.pickTarget()))
			})
		})
	} else {
		w.runUntil(livenessTimeout, w.founded)
	}
	w.spawn(w.load)
	w.spawn(w.injectFaults)
	if w.plan.bucket != nil {
		w.spawn(w.runBucket)
	}
	w.inject(&fault{run: (*world).overtakenRebuild}, pick(w.rand, w.machines...))
	w.runFor(w.plan.faultPhase)

	if w.chance(0.5) {
		w.requireQuorumProgress()
	}
	w.heal()
	w.spawn(w.founder)
	if w.chance(0.5) {
		w.spawn(w.load) // but an idle cluster must recover too
	}
	w.requireRecovery()
	w.requireBackup()
	w.requireHashes()
	w.runLaterPhases()
}

// runLaterPhases runs some of the checks that begin with a healthy cluster.
func (w *world) runLaterPhases() {
	if w.chance(0.2) {
		w.requireRestart()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.1) {
		w.requireRecoveryFrom(pick(w.rand, (*world).staleRollCall, (*world).staleRollCall, (*world).partialVacancy, (*world).forgottenVote, (*world).unseatUnnoticed))
	}
	if w.chance(0.1) {
		w.requireRecoveryFrom((*world).straggler)
	}
	if w.plan.rollCallFault != nil {
		w.requireRecoveryFrom(w.plan.rollCallFault)
	}
	if w.chance(0.05) {
		w.requireServiceWithFullDisks()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.2) {
		w.requireShortColdStart()
		w.heal()
		w.requireRecovery()
	}
	if w.plan.shortWait() && w.chance(0.3) {
		w.requireRestartByItself()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.04) {
		w.requireSparesBesideLaggards()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.2) {
		pick(w.rand, (*world).requireGreyPrimaryReplaced, (*world).requireGreyPrimaryReplaced, (*world).checkStatusWhileAllAreGrey)(w)
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.05) || w.standbys() != 0 && w.chance(0.3) {
		w.runOldMachines()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.1) {
		w.runCopies()
		w.heal()
		w.requireRecovery()
	}
	if w.chance(0.2) {
		w.requireProgressWithinBudget()
		w.heal()
		w.requireRecovery()
	}
	if w.plan.coldStartCheck != nil {
		w.plan.coldStartCheck(w)
		w.heal()
		w.requireRecovery()
	}
	w.stopTasks()
}

// RunMany simulates count seeds, starting from first, on parallel goroutines. It calls each with
// one result at a time, in no fixed order, and stops early if each returns false.
func RunMany(ctx context.Context, first, count uint64, parallel int, each func(Result) bool) {
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for range parallel {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				seed := first + n - 1
				watchdog := time.AfterFunc(hungAfter, func() { reportHang(seed) })
				result := Run(seed, nil, Events)
				watchdog.Stop()
				mu.Lock()
				if ctx.Err() == nil && !each(result) {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// hungAfter is real time. A seed takes a few seconds.
const hungAfter = 10 * time.Minute

// reportHang ends the process with every goroutine's stack. See [process.wouldBlock] for the usual cause.
func reportHang(seed uint64) {
	debug.SetTraceback("all")
	panic(fmt.Sprintf("seed %d has not ended after %v", seed, hungAfter))
}
