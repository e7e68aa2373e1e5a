//go:build linux

package lab

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

// A Cost is what some processes took of the machine during a phase.
type Cost struct {
	Cores float64 `json:"cores"`
	// NsPerOp is the processor time for each write that the cluster committed.
	NsPerOp float64 `json:"ns_per_op"`
	// RunQueueWait is the seconds, in each second, that their threads waited in the kernel's run queue.
	RunQueueWait float64 `json:"run_queue_wait"`
}

// An InstrumentCost is the cost of a part of the lab.
type InstrumentCost struct {
	Cost
	// Saturated says that this part ran so late that the phase's latencies measure the lab too.
	Saturated bool `json:"saturated"`
}

// Costs say where a phase's time went.
type Costs struct {
	Replicas  []Cost         `json:"replica_costs"` // by slot
	Primary   Cost           `json:"primary"`       // of the slot that was primary at the phase's end
	Fronts    FrontCost      `json:"fronts"`
	Generator InstrumentCost `json:"generator"`
	Emulator  InstrumentCost `json:"emulator"`
	// EmulatorLateShare is the share of the emulator's writes that were a millisecond late.
	EmulatorLateShare float64 `json:"emulator_late_share"`
	// MachineBusy is the share of time for which any program used the lab's cores. MachineStolen is the share that a hypervisor took.
	MachineBusy   float64 `json:"machine_busy"`
	MachineStolen float64 `json:"machine_stolen"`
	// ReplicasRefusedBy counts the operations that replicas refused, by reason. A client may have sent those again.
	ReplicasRefusedBy map[string]int64 `json:"replicas_refused_by"`
	// UnlistedRecords is the most records that any voter had in no posting list.
	UnlistedRecords uint64 `json:"unlisted_records"`
}

// The generator is saturated if its lateness at p99 is above link.LateBound, and above this share of the writes' p99.
const saturatedShare = 0.1

// A schedulerTime is what the kernel's scheduler has counted for some threads.
type schedulerTime struct{ running, waiting time.Duration }

func (t *schedulerTime) add(other schedulerTime) {
	t.running += other.running
	t.waiting += other.waiting
}

// readSchedulerTime sums over a process's threads, which a Go program hardly ever ends. A process that has ended has none.
func readSchedulerTime(pid int) (sum schedulerTime) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		var t schedulerTime
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/schedstat", pid, thread.Name()))
		if _, err := fmt.Sscan(string(text), &t.running, &t.waiting); err == nil {
			sum.add(t)
		}
	}
	return sum
}

// machineTicks are the kernel's counts of time, over the cores on which the lab may run.
type machineTicks struct{ all, idle, stolen int64 }

// sharesSince returns the shares of the time in which programs used the cores, and in which a hypervisor took them.
func (t machineTicks) sharesSince(earlier machineTicks) (busy, stolen float64) {
	all := float64(t.all - earlier.all)
	stolen = ratio(float64(t.stolen-earlier.stolen), all)
	return ratio(all-float64(t.idle-earlier.idle), all) - stolen, stolen
}

func readMachineTicks() (sum machineTicks) {
	var allowed unix.CPUSet
	text, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sum
	}
	for line := range strings.Lines(string(text)) {
		var core int
		var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen)
		if isTotal := strings.HasPrefix(line, "cpu "); err == nil && !isTotal && allowed.IsSet(core) {
			sum.all += user + nice + system + idle + ioWait + irq + softIRQ + stolen
			sum.idle += idle + ioWait
			sum.stolen += stolen
		}
	}
	return sum
}

// A costSample has the totals at one time.
type costSample struct {
	at                  time.Time
	replicas            map[*instance]replicaTotals
	generator, emulator schedulerTime
	fronts              schedulerTime
	frontMemory         int64
	calls               int64 // that the load has had answered
	links               link.Stats
	machine             machineTicks
}

type replicaTotals struct {
	schedulerTime
	counters status.Counters
}

// sampleCosts reads a file for each thread, so the lab calls it only between phases.
func (l *lab) sampleCosts() costSample {
	now := costSample{at: time.Now(), replicas: map[*instance]replicaTotals{}, machine: readMachineTicks()}
	l.locked(func() {
		for _, instance := range l.instances {
			now.replicas[instance] = replicaTotals{instance.schedulerTime(), instance.status.Counters}
		}
	})
	now.fronts, now.frontMemory = l.frontCost()
	totals := l.load.Progress()
	now.calls = totals.Acknowledged + totals.Refused + totals.Reads
	for _, pid := range l.load.Processes() {
		now.generator.add(readSchedulerTime(pid))
	}
	if l.links != nil {
		now.emulator = readSchedulerTime(l.links.command.Process.Pid)
		_ = l.links.control.Call("Links.Stats", true, &now.links) // describeEmulator reports a failure
	}
	return now
}

// schedulerTime returns the process's totals, or the last that were read before it ended.
func (l *instance) schedulerTime() schedulerTime {
	if l.alive() {
		if t := readSchedulerTime(l.command.Process.Pid); t.running > l.lastScheduled.running {
			l.lastScheduled = t
		}
	}
	return l.lastScheduled
}

// summarizeCosts needs the phase's summary. minSleep is the lateness that the scenario asks of the generator.
func (p *Phase) summarizeCosts(slots int, minSleep time.Duration) {
	from, to := &p.firstCosts, &p.lastCosts
	cost := func(before, after schedulerTime) (c Cost) {
		seconds := to.at.Sub(from.at).Seconds()
		c.Cores, c.RunQueueWait = (after.running-before.running).Seconds()/seconds, (after.waiting-before.waiting).Seconds()/seconds
		c.NsPerOp = ratio(c.Cores*1e9, p.Commits)
		return c
	}
	before, after := make([]schedulerTime, slots), make([]schedulerTime, slots)
	p.ReplicasRefusedBy = map[string]int64{}
	for instance, last := range to.replicas {
		first := from.replicas[instance]
		before[instance.member.slot].add(first.schedulerTime)
		after[instance.member.slot].add(last.schedulerTime)
		earlier := refusalsByName(&first.counters)
		for reason, n := range refusalsByName(&last.counters) {
			if n > earlier[reason] {
				p.ReplicasRefusedBy[reason] += n - earlier[reason]
			}
		}
	}
	for slot := range slots {
		p.Replicas = append(p.Replicas, cost(before[slot], after[slot]))
	}
	if p.primary >= 0 {
		p.Primary = p.Replicas[p.primary]
	}
	p.summarizeFronts(cost(from.fronts, to.fronts))

	tolerableMs := milliseconds(minSleep) + max(milliseconds(link.LateBound), saturatedShare*p.P99Ms)
	p.Generator = InstrumentCost{cost(from.generator, to.generator), p.LatenessP99Ms > tolerableMs}
	p.EmulatorLateShare = ratio(float64(to.links.LateWrites-from.links.LateWrites), float64(to.links.Writes-from.links.Writes))
	p.Emulator = InstrumentCost{cost(from.emulator, to.emulator), p.EmulatorLateShare > 0.01}
	p.MachineBusy, p.MachineStolen = to.machine.sharesSince(from.machine)
}

// ratio is zero where the quotient is not a number, which JSON could not hold.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

func refusalsByName(c *status.Counters) map[string]int64 {
	r := c.RefusedBy
	return map[string]int64{
		"no_space": c.RefusedForSpace, "not_ready": r.NotReady, "stale": r.Stale, "fair_share": r.FairShare, "deadline": r.Deadline,
		"old_retries": r.OldRetries, "primary_queue": r.PrimaryQueue, "backlog": r.Backlog,
	}
}

func (r *Report) costTable() *table {
	t := newTable("where the time went", "cores", "ns an operation", "run-queue wait, s/s", "")
	for _, p := range r.order {
		add := func(name string, c Cost, note string) {
			if c.Cores > 0 {
				t.add("  "+name, c.Cores, c.NsPerOp, c.RunQueueWait, note)
			}
		}
		t.add(p.name, "", "", "", fmt.Sprintf("the cores were %.0f%% busy, and %.1f%% stolen", 100*p.MachineBusy, 100*p.MachineStolen))
		for slot, c := range p.Replicas {
			add(slotWord(slot), c, wordIf(slot == p.primary, "primary"))
		}
		add("fronts", p.Fronts.Cost, fmt.Sprintf("%.1f µs a call, and up to %s each", p.Fronts.MicrosPerCall, formatBytes(p.Fronts.MemoryBytes)))
		add("generator", p.Generator.Cost, fmt.Sprintf("%s%.2f ms late at p99", wordIf(p.Generator.Saturated, "SATURATED: "), p.LatenessP99Ms))
		add("emulator", p.Emulator.Cost, fmt.Sprintf("%s%.2f%% of writes over 1 ms late", wordIf(p.Emulator.Saturated, "SATURATED: "), 100*p.EmulatorLateShare))
	}
	return t
}

func wordIf(condition bool, word string) string {
	if condition {
		return word
	}
	return ""
}

func (r *Report) refusalTable() *table {
	t := newTable("refusals", "as told by", "reason", "operations")
	for _, p := range r.order {
		add := func(witness string, counts map[string]int64) {
			for _, reason := range slices.Sorted(maps.Keys(counts)) {
				t.add(p.name, witness, reason, float64(counts[reason]))
			}
		}
		add("clients", p.RefusedBy)
		add("replicas", p.ReplicasRefusedBy)
	}
	return t
}
