package gateway

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

const (
	// A gateway that takes writes names up to maxNamedWriters of their tenants once in writersPeriod.
	writersPeriod   = time.Second
	maxNamedWriters = 8
)

// recentWriters is a sample of the tenants that write, at any gateway. It tells a replica whether a storm of look-ups has victims.
type recentWriters struct {
	sample  []flow.Tenant // since the last report
	takenAt time.Duration
	// reports has the latest sample from each slot, and then this gateway's own.
	reports [vsr.MaxSlots + 1]struct {
		tenants []flow.Tenant
		at      time.Duration
	}
}

func (w *recentWriters) add(t flow.Tenant) {
	if len(w.sample) < maxNamedWriters && !slices.Contains(w.sample, t) {
		w.sample = append(w.sample, t)
	}
}

// take returns the sample if a report is due, and starts the next.
func (w *recentWriters) take(now time.Duration) (sample []flow.Tenant) {
	if now-w.takenAt < writersPeriod {
		return nil
	}
	sample, w.sample, w.takenAt = w.sample, nil, now
	w.observe(now, vsr.MaxSlots, sample)
	return sample
}

func (w *recentWriters) observe(now time.Duration, from vsr.Slot, tenants []flow.Tenant) {
	if len(tenants) > 0 {
		w.reports[from].tenants, w.reports[from].at = tenants, now
	}
}

// AnyWriter reports whether a tenant that matches is known to have written lately, at any gateway.
func (g *Gateway) AnyWriter(now time.Duration, matches func(flow.Tenant) bool) bool {
	for _, report := range &g.writers.reports {
		if now-report.at < 3*writersPeriod && slices.ContainsFunc(report.tenants, matches) {
			return true
		}
	}
	return false
}
