//go:build linux

package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

// Fronts describes the fronts of a scenario. If there are any, the load's calls go to them. Clients reach a
// front directly, so a front should be in a site that has clients. A front reaches the replicas through the links.
type Fronts struct {
	Sites      []string `toml:"sites"`      // of each front
	Threads    int      `toml:"threads"`    // zero leaves it to the front
	Processors int      `toml:"processors"` // each front's GOMAXPROCS; zero leaves it to the front
}

// A front is one front, with the faults that are in force on it. Only the goroutine that takes the steps uses it.
type front struct {
	config.Front
	*process // the latest
	pprof    string
	paused   bool
	unstarve func()        // ends starve-front; nil unless that is in force
	ended    bool          // a step has ended the process, or told it to stop
	earlier  schedulerTime // of its earlier processes
	latest   schedulerTime // of process, when that was last read
}

func (f *front) node() link.Node { return link.Node{Name: f.Name, Site: f.Site} }

// schedulerTime returns the totals of all the front's processes.
func (f *front) schedulerTime() schedulerTime {
	if now := readSchedulerTime(f.command.Process.Pid); f.alive() && now.running > f.latest.running {
		f.latest = now
	}
	total := f.earlier
	total.add(f.latest)
	return total
}

func (s *Scenario) checkFronts() error {
	if len(s.Fronts.Sites) > 0 && !s.ClientTLS {
		return errors.New("fronts: they need client_tls = true")
	}
	for _, site := range s.Fronts.Sites {
		if !slices.Contains(s.clientSites(), site) {
			return fmt.Errorf("fronts.sites: the site %q has no clients", site)
		}
	}
	for i, step := range s.Steps {
		if strings.HasSuffix(step.Do, "-front") && (step.Front < 0 || step.Front >= len(s.Fronts.Sites)) {
			return fmt.Errorf("step %d: there is no front %d; they count from 0, in the order of fronts.sites", i+1, step.Front)
		}
	}
	return nil
}

// startFronts returns once every front serves.
func (l *lab) startFronts(ctx context.Context) error {
	if len(l.scenario.Fronts.Sites) == 0 {
		return nil
	}
	operator, err := l.operator(l.runningAddresses()...)
	if err != nil {
		return err
	}
	defer operator.Close()
	for i, site := range l.scenario.Fronts.Sites {
		f := &front{Front: config.Front{Name: fmt.Sprintf("front-%d", i), Site: site}}
		if err := l.layOutFront(f); err != nil {
			return err
		}
		if _, err := operator.AllowFront(ctx, client.Front{Name: f.Name, Site: site, Address: f.Client, Writers: []string{"*"}}); err != nil {
			return err
		}
		if err := l.startFront(f); err != nil {
			return err
		}
		l.fronts = append(l.fronts, f)
		l.plan.Fronts = append(l.plan.Fronts, load.Front{Site: site, Address: f.Client})
	}
	return l.awaitFronts(ctx)
}

// layOutFront chooses a front's addresses, and writes its certificate and its own cluster file.
func (c *cluster) layOutFront(f *front) (err error) {
	var errs [2]error
	f.Client, errs[0] = c.workspace.freeAddress()
	f.pprof, errs[1] = c.workspace.freeAddress()
	file := config.Cluster{
		Name: clusterName, Certs: c.workspace.path("certs"), Fronts: []config.Front{f.Front},
		Clients: c.scenario.Replica.Clients, Debug: config.Debug{Pprof: f.pprof, LogLevel: c.scenario.Replica.Debug.LogLevel},
	}
	file.Replicas = slices.Clone(c.members[0].peers)
	for slot, to := range c.members {
		if file.Replicas[slot].Client, err = c.route(f.node(), to, to.routed.Client); err != nil {
			return err
		}
	}
	return errors.Join(errs[0], errs[1], pki.IssueFront(file.Certs, f.Name, f.Host()), file.Save(c.workspace.path("%s.toml", f.Name)))
}

func (c *cluster) startFront(f *front) error {
	settings := c.scenario.Fronts
	argv := []string{c.options.Binary, "front", "--config", c.workspace.path("%s.toml", f.Name), "--name", f.Name}
	if settings.Threads > 0 {
		argv = append(argv, "--threads", strconv.Itoa(settings.Threads))
	}
	if settings.Processors > 0 {
		argv = append([]string{"env", "GOMAXPROCS=" + strconv.Itoa(settings.Processors)}, argv...)
	}
	p, err := spawn(c.logPath(f.Name), argv...)
	if err != nil {
		return err
	}
	f.earlier.add(f.latest)
	f.process, f.latest, f.paused, f.ended = p, schedulerTime{}, false, false
	return nil
}

// awaitFronts returns once each front has said that it is ready. A front that has ended by itself is an error.
func (c *cluster) awaitFronts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	for _, f := range c.fronts {
		if !f.alive() {
			return fmt.Errorf("%s stopped by itself: %s", f.Name, exitReason(c.logPath(f.Name)))
		}
		probe, err := c.operator(f.Client)
		if err != nil {
			return err
		}
		if err := errors.Join(probe.Connect(ctx), probe.Close()); err != nil {
			return fmt.Errorf("%s is not ready: %w", f.Name, err)
		}
	}
	return nil
}

// onFront returns an action on the step's front.
func onFront(needs need, do func(*stepRun, *front) error) action {
	return action{needs: needs, first: func(d *stepRun) error {
		f := d.fronts[d.Front]
		d.detail("%s", f.Name)
		return do(d, f)
	}}
}

// signalFront returns an action that signals a running front, and does not wait for the effect.
func signalFront(signal syscall.Signal) action {
	return onFront(0, func(_ *stepRun, f *front) error {
		if f.endStarvation() && signal == syscall.SIGCONT {
			return nil
		}
		if !f.alive() || f.paused != (signal == syscall.SIGCONT) && signal != syscall.SIGKILL {
			return fmt.Errorf("%s is in no state for the signal %q", f.Name, signal)
		}
		f.schedulerTime()
		f.signal(signal)
		f.paused, f.ended = signal == syscall.SIGSTOP, f.ended || signal == syscall.SIGKILL || signal == syscall.SIGTERM
		return nil
	})
}

// starvationPeriod is about the time slice of a host that shares its processors among virtual machines.
const starvationPeriod = 20 * time.Millisecond

// starveFront lets a front run for only one part in the step's factor of each period.
func (d *stepRun) starveFront(f *front) error {
	if !f.alive() || f.paused || f.unstarve != nil || d.Factor <= 1 {
		return fmt.Errorf("%s must be running freely, and the factor must be above 1", f.Name)
	}
	p, running := f.process, time.Duration(float64(starvationPeriod)/d.Factor)
	ctx, stop := context.WithCancel(context.Background())
	var stopped sync.WaitGroup
	stopped.Go(func() {
		for ctx.Err() == nil && p.alive() {
			p.signal(syscall.SIGSTOP)
			time.Sleep(starvationPeriod - running)
			p.signal(syscall.SIGCONT)
			time.Sleep(running)
		}
	})
	f.unstarve = func() { stop(); stopped.Wait() }
	return nil
}

// endStarvation reports whether the front was starved.
func (f *front) endStarvation() bool {
	unstarve := f.unstarve
	if unstarve != nil {
		f.unstarve = nil
		unstarve()
	}
	return unstarve != nil
}

// restartFront starts a front that a step has ended. If the old process is still draining, it is killed.
func (d *stepRun) restartFront(f *front) error {
	if !f.ended {
		return fmt.Errorf("no step has ended %s", f.Name)
	}
	f.kill()
	return d.startFront(f)
}

// cutFront cuts a front off from the step's replicas, or from all. Its clients still reach it.
func (d *stepRun) cutFront(f *front) error {
	for _, m := range d.members {
		if d.On == "" || slices.Contains(d.on, m) {
			d.cutOff(m, f.node())
		}
	}
	return d.applyCuts()
}

// restoreFronts undoes the steps that have ended, paused or starved fronts.
func (d *stepRun) restoreFronts() (err error) {
	for _, f := range d.fronts {
		f.endStarvation()
		if f.ended {
			err = errors.Join(err, d.restartFront(f))
		} else if f.paused {
			f.signal(syscall.SIGCONT)
			f.paused = false
		}
	}
	return err
}

// weighFronts returns the live memory of the running fronts, divided by their open files, nearly all of which are
// clients' connections. It makes them collect garbage, so it is called after the last phase.
func (l *lab) weighFronts(ctx context.Context) (bytesPerConnection float64) {
	var bytes, files float64
	for _, f := range l.fronts {
		if !f.alive() || f.paused || f.ended {
			continue
		}
		profile, err := fetch(ctx, "http://"+f.pprof+"/debug/pprof/heap?gc=1&debug=1")
		open, _ := os.ReadDir(f.proc("fd"))
		if err != nil {
			l.progress("no heap profile of %s: %v", f.Name, err)
			continue
		}
		files += float64(len(open))
		for line := range strings.Lines(string(profile)) {
			var n float64
			if _, err := fmt.Sscanf(line, "# HeapAlloc = %f", &n); err != nil {
				_, _ = fmt.Sscanf(line, "# Stack = %f", &n)
			}
			bytes += n
		}
	}
	return ratio(bytes, files)
}

// frontCost sums the fronts' processor time, and finds the most memory that any of them holds.
func (l *lab) frontCost() (total schedulerTime, memory int64) {
	for _, f := range l.fronts {
		total.add(f.schedulerTime())
		memory = max(memory, f.usage().memory)
	}
	return total, memory
}

// A FrontCost is what all the fronts took during a phase.
type FrontCost struct {
	Cost
	// MicrosPerCall is their processor time for each call that was answered, reads included.
	MicrosPerCall float64 `json:"us_per_call"`
	// MemoryBytes is the most that any of them held at the phase's end.
	MemoryBytes int64 `json:"memory_bytes"`
}

func (p *Phase) summarizeFronts(cost Cost) {
	from, to := &p.firstCosts, &p.lastCosts
	perCall := ratio(float64(to.fronts.running-from.fronts.running), float64(to.calls-from.calls))
	p.Fronts = FrontCost{Cost: cost, MicrosPerCall: perCall / float64(time.Microsecond), MemoryBytes: to.frontMemory}
}
