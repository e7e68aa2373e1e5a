//go:build linux

package blackbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Settings describe one run.
type Settings struct {
	Replicas int    `toml:"-"`
	Seed     uint64 `toml:"-"`

	// Faults names the faults to inject, one after another. Every replica votes again between two faults.
	Faults []string `toml:"faults"`
	// Rounds is how often the list is gone through, each time in a new order. The default is once.
	Rounds int `toml:"rounds"`
	// FaultMillis bounds how long a fault lasts. Each lasts from a tenth of this to all of it. The default is 3,000.
	FaultMillis int `toml:"fault_millis"`

	CallsPerSecond int `toml:"calls_per_second"` // 500 by default; a write has five operations on average
	DeadlineMillis int `toml:"deadline_millis"`  // for a call; 2,000 by default
	// RetainSeconds turns retention on.
	// Gain: the check covers the duplicate window. The gain was not measured.
	// Off because the cluster keeps everything by default too.
	// Turn it on in a case about expiry.
	// Journal: journal/repeatable-promise-check.md says how the window is judged, but does not name this key.
	RetainSeconds int `toml:"retain_seconds"` // the duplicate window; by default nothing expires
	// MoveLimit changes the limit on accounts under load.
	// Gain: the check covers that limit, and catches the planted fault checkpoint-forgets-the-account-limit. No
	// other gain was measured.
	// Off because only the cases about that limit need it.
	// Turn it on in such a case.
	// Journal: journal/repeatable-promise-check.md lists that fault, but does not name this key.
	MoveLimit  bool `toml:"move_limit"` // change max_accounts every second
	Processors int  `toml:"processors"` // GOMAXPROCS for each replica
}

// Validate reports a fault that does not exist.
func (s Settings) Validate() error {
	for _, name := range s.Faults {
		if _, ok := faultKinds[name]; !ok {
			return fmt.Errorf("there is no fault %q; choose from %q", name, slices.Sorted(maps.Keys(faultKinds)))
		}
	}
	return nil
}

// Options say where a run takes place.
type Options struct {
	Binary  string // ledgerlog
	WorkDir string // for the replicas' data
	OutDir  string // for the replicas' logs
}

const (
	initialLimit   = 2 * accountCount // on accounts, if the run moves it
	recoveryTime   = time.Minute      // for every replica to vote after a fault has ended
	finalReadsTime = 2 * time.Minute
)

// An experiment is one run in progress.
type experiment struct {
	Settings
	cluster *cluster
	load    *load
	random  *caller
}

// Run starts a cluster, and records its clients while it injects faults. An error
// means that the experiment went wrong. Whatever had been recorded is returned even then.
func Run(ctx context.Context, settings Settings, options Options) (*Record, error) {
	cluster, err := newCluster(ctx, settings, options)
	if err != nil {
		return &Record{}, err
	}
	deadline := time.Duration(cmp.Or(settings.DeadlineMillis, 2000)) * time.Millisecond
	load, err := newLoad(cluster.addresses, cluster.path("certs"), cluster.path("foreign/certs"), deadline)
	if err != nil {
		return &Record{}, err
	}
	defer load.close()
	e := &experiment{settings, cluster, load, &caller{Rand: rand.New(rand.NewPCG(settings.Seed, uint64(settings.Replicas))), load: load}}
	load.record.RetainAge = time.Duration(settings.RetainSeconds) * time.Second

	cluster.try(e.run(ctx))
	cluster.signal(syscall.SIGKILL, e.slots()...)
	return &load.record, errors.Join(append(cluster.failures, ctx.Err())...)
}

func (e *experiment) slots() (slots []int) {
	for slot := range e.Replicas {
		slots = append(slots, slot)
	}
	return slots
}

func (e *experiment) run(ctx context.Context) error {
	e.cluster.start(e.slots()...)
	if err := e.found(ctx); err != nil {
		return err
	}
	e.load.began = time.Now()
	if err := e.load.openAccounts(); err != nil {
		return err
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	reader := e.random.fork()
	poller := &caller{Rand: rand.New(rand.NewPCG(0, 0)), load: e.load} // a draw from e.random would change each seed's faults
	readers.Go(func() { e.load.pollWithStock(reading, poller) })
	readers.Go(func() { e.load.tailWithGo(reading, e.load.goAPIs[0]) })
	readers.Go(func() { e.load.tailWithStock(reading, reader) })

	leaked, err := e.revokeOne(ctx)
	if err != nil {
		return err
	}
	stopLoad := e.startLoad(ctx, leaked)
	recovered := e.injectFaults(ctx)
	stopLoad()
	if !recovered {
		return errors.New("the cluster did not recover, so the final logs were not read")
	}
	return e.inspect(ctx)
}

// found waits for the blank replicas to listen, and then founds the cluster.
func (e *experiment) found(ctx context.Context) error {
	var err error
	for began := time.Now(); time.Since(began) < recoveryTime && ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
		err = e.cluster.command(ctx, "init", "--config", e.cluster.path("cluster.toml"), "--as", "admin")
		if err == nil {
			_, err = e.awaitVoters(ctx)
			break
		}
	}
	return err
}

// revokeOne makes a certificate, uses it and revokes it. It returns the clients that hold it.
func (e *experiment) revokeOne(ctx context.Context) ([]stockAPI, error) {
	const name = "leaked"
	config := e.cluster.path("cluster.toml")
	if err := e.cluster.command(ctx, "certs", "client", name, "--role", "write", "--config", config); err != nil {
		return nil, err
	}
	leaked, err := e.load.leakedClients(e.cluster.addresses, e.cluster.path("certs"), name)
	if err != nil {
		return nil, err
	}
	return leaked, e.cluster.command(ctx, "certs", "revoke", name, "--config", config)
}

func (e *experiment) startLoad(ctx context.Context, leaked []stockAPI) (stop func()) {
	var callers sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	start := func(work func(context.Context, *caller)) {
		c := e.random.fork()
		callers.Go(func() { work(ctx, c) })
	}
	start(func(ctx context.Context, c *caller) { e.load.callAtRate(ctx, c, cmp.Or(e.CallsPerSecond, 500)) })
	start(e.load.useRegisters)
	start(e.load.useRegisters)
	start(func(ctx context.Context, c *caller) { e.load.useRevoked(ctx, c, leaked) })
	start(func(ctx context.Context, c *caller) {
		e.load.useCommandLine(ctx, c, e.cluster.Binary, e.cluster.path("cluster.toml"))
	})
	if e.MoveLimit {
		e.load.note(func(r *Record) { r.Limits = []LimitChange{{Accounts: initialLimit, Ending: Answered}} })
		start(e.load.moveLimit)
	}
	return func() {
		e.load.note(func(r *Record) { r.LoadEnded = e.load.now() })
		cancel()
		callers.Wait()
	}
}

// injectFaults reports whether the cluster recovered from every fault.
func (e *experiment) injectFaults(ctx context.Context) bool {
	primary, err := e.awaitVoters(ctx)
	for range cmp.Or(e.Rounds, 1) {
		for _, i := range e.random.Perm(len(e.Faults)) {
			if err != nil {
				return false
			}
			sleep(ctx, time.Second)
			fault := e.inject(ctx, e.Faults[i], primary)
			primary, err = e.awaitVoters(ctx)
			if err != nil && ctx.Err() == nil {
				fault.Unrecovered = err.Error()
			}
			e.load.note(func(r *Record) { r.Faults = append(r.Faults, fault) })
		}
	}
	if err == nil {
		e.awaitWrite(ctx)
	}
	return err == nil
}

// awaitWrite keeps the load on until a new write is acknowledged, or is overdue.
func (e *experiment) awaitWrite(ctx context.Context) {
	sleep(ctx, time.Second)
	e.load.write(e.load.goAPIs[0], []Op{e.random.newTransfer()}, resumeWithin)
}

func (e *experiment) inject(ctx context.Context, name string, primary int) Fault {
	all, source := e.random.Perm(e.Replicas), e.random.fork()
	if e.random.IntN(2) == 0 {
		all[slices.Index(all, primary)] = all[0]
		all[0] = primary
	}
	f, kind := e.Replicas/2, faultKinds[name]
	longest := time.Duration(cmp.Or(e.FaultMillis, 3000)) * time.Millisecond

	fault := Fault{Name: name, Slots: all, Silence: kind.silence, Began: e.load.now()}
	undo := kind.inject(&faultTargets{e.cluster, ctx, func() { e.load.burst(source) }, all, all[:f], all[:f+1], primary})
	fault.Injected = e.load.now()
	sleep(ctx, longest/10+time.Duration(e.random.Int64N(int64(longest*9/10))))
	fault.Undoing = e.load.now()
	undo()
	fault.Ended = e.load.now()
	return fault
}

// awaitVoters waits until every replica votes and serves, and all name one primary, which it returns.
func (e *experiment) awaitVoters(ctx context.Context) (primary int, _ error) {
	var states []string
	for began := time.Now(); time.Since(began) < recoveryTime && ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		states, primary = nil, -1
		named := map[int]int{} // how many serving voters name each primary
		for _, report := range e.load.admin.Status(ctx) {
			if report.Err != nil {
				states = append(states, report.Err.Error())
				continue
			}
			status := report.Status
			states = append(states, fmt.Sprintf("%s %s", status.Role, status.Notice))
			if status.Ready && (status.Role == "primary" || status.Role == "follower") {
				primary = status.Primary
				named[primary]++
			}
		}
		if primary >= 0 && named[primary] == e.Replicas {
			return primary, nil
		}
	}
	return 0, fmt.Errorf("not every replica voted within %v; they were %q", recoveryTime, states)
}

// inspect reads every replica's final state, stops it, and has `ledgerlog verify` check its directory.
func (e *experiment) inspect(ctx context.Context) error {
	reading, cancel := context.WithTimeout(ctx, finalReadsTime)
	defer cancel()
	var readers sync.WaitGroup
	errs := make([]error, e.Replicas)
	for slot := range e.Replicas {
		readers.Go(func() { errs[slot] = e.load.readFinalState(reading, slot) })
	}
	readers.Wait()
	e.cluster.signal(syscall.SIGKILL, e.slots()...)
	for slot := range e.Replicas {
		verification := Verification{Slot: slot}
		if err := e.cluster.command(ctx, "verify", e.cluster.dir(slot)); err != nil && ctx.Err() == nil {
			verification.Complaint = err.Error()
		}
		e.load.note(func(r *Record) { r.Verifications = append(r.Verifications, verification) })
	}
	return errors.Join(errs...)
}
