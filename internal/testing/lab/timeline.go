//go:build linux

package lab

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/load"
)

const (
	sampleInterval  = 250 * time.Millisecond
	samplesPerLine  = 8 // of progress
	profileDuration = 10 * time.Second
)

// A sample is the state of all the replicas at one time, measured from the start of the load.
type sample struct {
	at       time.Duration
	replicas []replicaSample // by slot
	voterLag uint64          // operations between the first voter and the last
	unlisted uint64          // the most records that a voter has in no posting list
	machine  machineSample
}

type replicaSample struct {
	role   status.Role   // empty if it is down or paused
	cpu    time.Duration // of all the slot's processes so far
	memory int64
	disk   int64
	lag    uint64  // entries that it knows to be committed, and has not executed
	copied float64 // the share of its rebuild that is done

	diskTotals diskSample
	copy       status.Rebuild
	donor      status.Rebuild // whatever the replica's role
	index      status.Index
	background []status.BackgroundIO
}

// keepTimeline samples the replicas until ctx ends, and prints the progress.
func (l *lab) keepTimeline(ctx context.Context) {
	last, lastAt := l.load.Progress(), time.Now()
	for n := 1; ctx.Err() == nil; n++ {
		now := l.takeSample()
		if n%samplesPerLine == 0 {
			totals, seconds := l.load.Progress(), time.Since(lastAt).Seconds()
			l.progress("%6.1fs  %9.0f acknowledged/s  %s", now.at.Seconds(), float64(totals.Acknowledged-last.Acknowledged)/seconds, now)
			last, lastAt = totals, time.Now()
		}
		_ = sleep(ctx, sampleInterval)
	}
}

func (l *lab) takeSample() sample {
	now := sample{replicas: make([]replicaSample, len(l.members)), machine: sampleMachine(l.workspace.dir)}
	for slot, m := range l.members {
		var dir string
		l.locked(func() { dir = m.dir })
		now.replicas[slot].disk = m.diskGauge.bytes(dir)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now.at = time.Since(l.began)
	for _, instance := range l.instances {
		g, u := &now.replicas[instance.member.slot], instance.measure()
		g.cpu, g.memory = g.cpu+u.cpu, max(g.memory, u.memory)
	}
	for slot, m := range l.members {
		g := &now.replicas[slot]
		if s := &m.instance.status; m.running() {
			g.lag = s.Commit - min(s.Applied, s.Commit)
			g.diskTotals, g.donor, g.index, g.background = sampleDisk(s), s.Rebuild, s.Index, s.BackgroundIO
		}
		g.role = m.role()
		if m.instance.rebuilding() {
			g.copied = min(m.instance.copiedShare(), 1)
			g.copy = m.instance.status.Rebuild
		}
		for _, r := range l.rebuilds {
			if r.underWay() && g.role.Seated() {
				r.DonorDiskBytes = max(r.DonorDiskBytes, g.disk)
			}
		}
	}
	now.voterLag, now.unlisted = l.voterLag(), l.unlistedRecords()
	l.timeline = append(l.timeline, now)
	return now
}

func (c *cluster) voterLag() uint64 {
	var positions []uint64
	for _, m := range c.members {
		if m.role().Votes() {
			positions = append(positions, m.instance.status.Position)
		}
	}
	if len(positions) == 0 {
		return 0
	}
	return slices.Max(positions) - slices.Min(positions)
}

func (c *cluster) unlistedRecords() (most uint64) {
	for _, m := range c.members {
		if m.role().Votes() {
			most = max(most, m.instance.status.Lists.UnlistedRecords)
		}
	}
	return most
}

func (m sample) String() string {
	var roles []string
	for _, g := range m.replicas {
		role := string(cmp.Or(g.role, "-"))
		if g.copied > 0 {
			role = fmt.Sprintf("copied %.0f%% at %d of %d MB/s", 100*g.copied, g.copy.BytesPerSecond/1e6, g.copy.AllowedRate/1e6)
		}
		if g.copy.BackingOff {
			role += " (backing off)"
		}
		if g.lag >= 20 {
			role += fmt.Sprintf(" (%d to execute)", g.lag)
		}
		roles = append(roles, role)
	}
	return strings.Join(roles, ", ")
}

// beginPhase ends the current phase, and begins another unless the name is empty.
func (l *lab) beginPhase(ctx context.Context, name string) {
	costs := l.sampleCosts()
	now := time.Since(l.began)
	if len(l.phases) > 0 {
		last := l.phases[len(l.phases)-1]
		last.to, last.primary, last.lastCosts = now, -1, costs
		l.locked(func() {
			if m := l.primary(); m != nil {
				last.primary = m.slot
			}
		})
	}
	if name == "" {
		return
	}
	l.phases = append(l.phases, &Phase{name: name, from: now, firstCosts: costs})
	if slices.Contains(l.options.Profile, name) {
		for _, m := range l.members {
			l.profiles.Go(func() { l.profile(ctx, slotWord(m.slot), m.pprof, name) })
		}
		for _, f := range l.fronts {
			l.profiles.Go(func() { l.profile(ctx, f.Name, f.pprof, name) })
		}
	}
}

// announcePhases prints each phase's main figures, which the report repeats once the run has been checked.
func (l *lab) announcePhases(stats *load.Stats) {
	for _, p := range l.phases {
		s := stats.Summary(boundary(p.from), boundary(p.to), "")
		l.progress("%s: %.0f s, p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, %d failed calls",
			p.name, s.Seconds, s.P50Ms, s.P99Ms, s.P999Ms, s.Refused+s.Unknown+s.FailedReads)
	}
}

// profile saves a replica's or a front's CPU profile, and then its heap's.
func (l *lab) profile(ctx context.Context, name, address, phase string) {
	// Let the step that begins the phase act first: it may restart this replica.
	if sleep(ctx, time.Second) != nil {
		return
	}
	for _, kind := range [][2]string{{"cpu", fmt.Sprintf("profile?seconds=%.0f", profileDuration.Seconds())}, {"heap", "heap"}} {
		path := filepath.Join(l.options.OutDir, fmt.Sprintf("%s-%s-%s.pprof", phase, name, kind[0]))
		profile, err := fetch(ctx, "http://"+address+"/debug/pprof/"+kind[1])
		if err == nil {
			err = os.WriteFile(path, profile, 0o644)
		}
		if err != nil {
			l.progress("no profile of %s: %v", name, err)
			return
		}
	}
}

func fetch(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*profileDuration)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
