//go:build linux

package lab

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/recording"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// pollInterval bounds how late the lab sees a condition, or a replica's vote.
const pollInterval = 50 * time.Millisecond

// A life is one process of one member, and what the lab has seen of it. The
// cluster's mutex guards it.
type life struct {
	*process
	member *member

	paused  bool
	muffled bool // its messages are held
	twinned bool // it began while its predecessor lived
	doomed  bool // the lab means it to die, or has given it cause

	// divergencesDue is what its count of divergences will be, once it has found the last
	// corruption of its memory. It is zero if its memory was never corrupted.
	divergencesDue int64

	started, voted time.Time
	asked          time.Time // when the latest status was asked for
	status         status.Replica
	peakMemory     int64
	lastCPU        time.Duration
	measured       bool // the load has ended, and what it uses from now on is for the checker

	rebuild *Rebuild // if it began on a blank disk, in a founded cluster
	copied  []int64  // by donor, as last reported
}

func (l *life) rebuilding() bool { return l.rebuild != nil && l.voted.IsZero() }

func (c *cluster) newLife(m *member, p *process) *life {
	l := &life{process: p, member: m, twinned: m.twin != nil, started: time.Now(), copied: make([]int64, len(c.members))}
	if m.blank {
		l.rebuild = m.life.rebuild
		if !m.life.rebuilding() || m.wipedAgain {
			l.rebuild = c.beginRebuild(m)
		}
		m.wipedAgain = false
	}
	c.lives = append(c.lives, l)
	address := m.listen.Client
	c.watchers.Go(func() { c.watch(l, address) })
	return l
}

// end kills a process.
func (c *cluster) end(l *life) {
	c.doom(l)
	l.kill()
}

func (c *cluster) doom(l *life) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.doomed = true
	l.measure()
}

// measure returns the process's usage, and keeps what dies with it.
func (l *life) measure() usage {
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
	return client.New(client.Options{Addresses: addresses, TLS: credentials})
}

// watch asks a process for its status until it exits.
func (c *cluster) watch(l *life, address string) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() { <-l.exited; cancel() }()
	operator, err := c.operator(address)
	for err == nil && ctx.Err() == nil {
		asked, sent := time.Now(), recording.Now()
		asking, stop := context.WithTimeout(ctx, time.Second)
		if s := operator.Status(asking)[0].Status; s != nil {
			c.journal.Sample(recording.Sample{
				Sent: sent, Done: recording.Now(), Slot: s.Slot, Incarnation: s.Incarnation, Voter: s.Role.Votes(),
				Primary: s.Role == status.Primary, View: s.View, Applied: c.comparableEntry(l, s), Hash: s.StateHash,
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
	last := lastWords(c.logPath(slotWord(m.slot)))
	// Of two live processes for one slot, either may be the one that is told to go.
	yielded := l.twinned && ending.ExitCode() == 1 && strings.Contains(last, vsr.ErrSlotTaken.Error())
	if !l.doomed && !yielded || ending.ExitCode() == panicked {
		c.fail("%s stopped by itself (%v): %s", slotWord(m.slot), ending, last)
	}
}

// panicked is the exit code of a Go program that panics.
const panicked = 2

// lastWords returns the line of a log that best says why its process ended.
func lastWords(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for _, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			return line
		}
	}
	return lines[len(lines)-1]
}

func (c *cluster) observe(l *life, s status.Replica, asked time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.Role == status.Primary && (len(c.views) == 0 || s.View > c.lastView) {
		c.views, c.lastView = append(c.views, asked), s.View
	}
	if l.member == c.primary() && l == l.member.life && s.Role == status.Primary {
		c.countWritten(&l.status, &s)
	}
	l.status, l.asked = s, asked
	if l.rebuilding() {
		c.countCopied(l)
	}
	if s.Role.Votes() && l.voted.IsZero() {
		l.voted = time.Now()
		if l.rebuild != nil {
			l.rebuild.finish(l.voted)
		}
		if l == l.member.life && !l.doomed {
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
