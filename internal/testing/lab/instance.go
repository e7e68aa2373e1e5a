//go:build linux

package lab

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// pollInterval bounds how late the lab sees a condition, or a replica's vote.
const pollInterval = 50 * time.Millisecond

// An instance is one process of one member, with what the lab has observed of it. The cluster's
// mutex guards it.
type instance struct {
	*process
	member *member

	paused       bool
	held         bool // its messages are held
	twinned      bool // it started while its predecessor was alive
	exitExpected bool // the lab is ending the process, or has given it a reason to exit

	// divergencesDue is the count of divergences that the process will report once it has detected
	// the last corruption of its memory. It is zero if the memory was never corrupted.
	divergencesDue int64

	started, voted time.Time
	asked          time.Time // when the latest status was asked for
	status         status.Replica
	peakMemory     int64
	lastCPU        time.Duration
	lastScheduled  schedulerTime
	measured       bool // the load has ended, so later usage is the checker's and does not count

	rebuild *Rebuild // if it began on a blank disk, in a founded cluster
	copied  []int64  // bytes by donor, as last reported
}

func (l *instance) rebuilding() bool { return l.rebuild != nil && l.voted.IsZero() }

func (c *cluster) newInstance(m *member, p *process) *instance {
	l := &instance{process: p, member: m, twinned: m.twin != nil, exitExpected: m.mustStop, started: time.Now(), copied: make([]int64, len(c.members))}
	if m.blank {
		l.rebuild = m.instance.rebuild
		if !m.instance.rebuilding() || m.wipedAgain {
			l.rebuild = c.beginRebuild(m)
		}
		m.wipedAgain = false
	}
	c.instances = append(c.instances, l)
	address := m.listen.Client
	c.watchers.Go(func() { c.watch(l, address) })
	return l
}

// end kills a process.
func (c *cluster) end(l *instance) {
	c.expectExit(l)
	l.kill()
}

func (c *cluster) expectExit(l *instance) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.exitExpected = true
	l.measure()
	l.schedulerTime()
}

// measure returns the process's usage, and saves the figures that will be unavailable after it
// exits.
func (l *instance) measure() usage {
	u := l.usage()
	if !l.measured {
		l.peakMemory, l.lastCPU = max(l.peakMemory, u.peakMemory), max(l.lastCPU, u.cpu)
	}
	u.cpu = l.lastCPU
	return u
}

// operator returns a client that reaches one process without crossing any link.
func (c *cluster) operator(addresses ...string) (*client.Client, error) {
	credentials, err := client.LoadTLS(c.workspace.path("certs"), "admin")
	if err != nil {
		return nil, err
	}
	return client.New(client.Options{Addresses: addresses, FixedAddresses: true, TLS: credentials})
}

// watch asks a process for its status until it exits.
func (c *cluster) watch(l *instance, address string) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() { <-l.exited; cancel() }()
	operator, err := c.operator(address)
	for err == nil && ctx.Err() == nil {
		asked, sent := time.Now(), recording.Now()
		asking, stop := context.WithTimeout(ctx, time.Second)
		if s := operator.Status(asking)[0].Status; s != nil {
			c.journal.Sample(recording.Sample{
				Sent: sent, Done: recording.Now(), Slot: s.Slot, Incarnation: s.Incarnation, Voter: s.Role.Seated(),
				Process: l.started.Format(time.RFC3339Nano), Members: recording.SlotsOf(s.Members), Outgoing: recording.SlotsOf(s.Outgoing),
				Available: status.Assess(status.Report{Replica: s}).Available, FailedWrites: s.Counters.Refused + s.Counters.Unknown,
				Primary: s.Role == status.Primary, View: s.View, Applied: c.comparableEntry(l, s), Hash: s.StateHash,
				Spare: status.Assess(status.Report{Replica: s}).Spare,
			})
			c.observe(l, *s, asked)
		}
		stop()
		_ = sleep(ctx, pollInterval-time.Since(asked))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.fail("cannot watch %s: %v", slotWord(l.member.slot), err)
		return
	}
	operator.Close()
	m, ending := l.member, l.command.ProcessState
	last := exitReason(c.logPath(slotWord(m.slot)))
	// Of two live processes for one slot, either may be told to exit.
	yielded := l.twinned && ending.ExitCode() == 1 && strings.Contains(last, vsr.ErrSlotTaken.Error())
	if !l.exitExpected && !yielded || ending.ExitCode() == panicked {
		c.fail("%s %s (%v): %s", slotWord(m.slot), UnexpectedExit, ending, last)
	}
}

// UnexpectedExit is in the text of every failure that reports a replica's unexpected exit. The promise check looks for it.
const UnexpectedExit = "stopped by itself"

// panicked is the exit code of a Go program that panics.
const panicked = 2

// exitReason returns the line of a log that best says why its process ended.
func exitReason(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for _, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			return line
		}
	}
	return lines[len(lines)-1]
}

func (c *cluster) observe(l *instance, s status.Replica, asked time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.Role == status.Primary && (len(c.views) == 0 || s.View > c.lastView) {
		c.views, c.lastView = append(c.views, asked), s.View
	}
	if l.member == c.primary() && l == l.member.instance && s.Role == status.Primary {
		c.countWritten(&l.status, &s)
	}
	l.status, l.asked = s, asked
	if l.rebuilding() {
		c.countCopied(l)
	}
	if s.Role.Seated() && l.voted.IsZero() {
		l.voted = time.Now()
		if l.rebuild != nil {
			l.rebuild.finish(l.voted)
		}
		if l == l.member.instance && !l.exitExpected {
			l.member.blank = false
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
