package rebuild

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// maxLearnBytes bounds what the host is handed on one word that it has room.
const maxLearnBytes = 4 << 20

// A logPull fetches committed entries. They pass from spans, in order, through
// the stage, to the host. Usually they go straight through. While a checkpoint's
// state is being copied they are the entries that follow it, and wait on the stage.
type logPull struct {
	spans spans
	stage stage

	active     bool
	staged     vsr.Index // the checkpoint that the entries follow, until it is installed
	installed  vsr.Index // the last checkpoint that was
	caughtUpAt time.Duration
}

// learned returns the last entry that the replica has no need to fetch.
func (a *Agent) learned() vsr.Index {
	return max(a.local.Commit, a.state.Applied.Index, a.pull.installed)
}

// staging reports whether the log is wanted from a checkpoint that is not yet installed.
func (a *Agent) staging() bool { return a.pull.staged > a.learned() }

// steerPull points the pull at the right part of the log, and passes on what has come.
func (a *Agent) steerPull() {
	l, c := &a.pull, &a.copy
	var staged vsr.Index
	if c.final() && c.aim.Base.Index > a.learned() && (c.hasSegments() || l.staged == c.aim.Base.Index) {
		staged = c.aim.Base.Index
	}
	after := max(staged, a.learned())
	active := a.peers.surveying && (staged != 0 || a.local.Behind)

	// What has been fetched is of use only if it joins what it is to follow.
	first := l.spans.first()
	if !l.stage.empty() {
		first = l.stage.batches[0].first
	}
	if first > after+1 || staged != 0 && staged != l.staged {
		a.clearStage()
		l.spans.restart(after)
	}
	if l.active && !active && l.stage.empty() {
		l.spans.restart(after)
	}
	l.active, l.staged = active, staged
	l.spans.skip(after)

	for a.stageHasRoom() {
		r, ok := l.spans.take()
		if !ok {
			break
		}
		a.pushStage(r)
	}
	if !a.staging() {
		a.learn()
	}
}

// learn hands the host the entries that are ready, and tells it when they are all.
func (a *Agent) learn() {
	l := &a.pull
	caughtUp := false
	// After an install, the host may take a moment to move its log.
	for bytes := 0; a.local.Room && a.local.Commit >= a.learned() && bytes < maxLearnBytes; {
		b := a.popStage()
		if b == nil {
			break
		}
		if b.first > a.local.Commit+1 {
			break // the next step starts afresh
		}
		if b.last > a.local.Commit {
			a.host.Learn(b.entries)
			a.local.Commit = b.last
		}
		bytes, caughtUp = bytes+b.bytes, b.final && l.stage.empty()
	}
	if !a.local.Behind || !l.active || a.local.Commit < a.learned() {
		return
	}
	// With nothing fetched, only everyone's word will do. To stop at the first answer,
	// or while the primary alone has more, would end the survey, and each later one
	// would end the same way.
	idle := l.stage.empty() && len(l.spans.list) == 0 && a.now >= l.caughtUpAt &&
		a.peers.surveyed(a.now) && !a.peers.offersEntry(a.now, l.spans.next)
	if caughtUp || idle && l.spans.exhausted(a.now, &a.peers) {
		l.caughtUpAt = a.now + a.config.PollInterval/4
		a.host.CaughtUp()
	}
}

// stateGoesFirst reports whether blobs are to be asked for before entries.
// Staged log is what donors will trim, so it usually can't wait. But when the
// link is far faster than the log, the state is better had first: installing it
// and pulling the log then overlap.
func (a *Agent) stateGoesFirst() bool {
	if !a.staging() {
		return a.local.Blocked
	}
	next := a.pull.spans.first()
	endangered := a.peers.any(a.now, func(p *peer) bool { return p.offer.Checkpoint.Base.Index >= next })
	return !endangered && a.progress.rate > 4*a.peers.live(a.now)
}

// requestEntries asks p for one span, if there is one to ask of it.
func (a *Agent) requestEntries(p *peer) bool {
	if !a.pull.active || a.local.DiskFull {
		return false
	}
	r := a.pull.spans.pick(a.now, &a.peers, p)
	if r == nil {
		return false
	}
	request := logRequest{First: r.first, Last: r.last, Bytes: int64(min(r.bytes*3/2, 2*maxSpanBytes))}
	a.allowance.spend(int(request.Bytes))
	request.ticket, r.claim = a.ask(p, r.bytes)
	a.host.Send(p.slot, request.encode(kindLogRequest))
	return true
}

func (a *Agent) onEntries(p *peer, m logReply) {
	p.flow.answered(a.now, m.ticket, len(m.Entries), a.config.Timeout)
	a.progress.received(a.now, p.slot, len(m.Entries))
	entries, err := vsr.DecodeEntries(m.Entries)
	if errors.Is(err, wire.ErrUnknownFormat) {
		a.host.Fail(fmt.Errorf("the log copied from replica %d: %w", p.slot, err))
		return
	}
	if len(entries) > 0 && entries[0].Index == m.First {
		a.pull.spans.fill(entries)
		return
	}
	if err != nil || len(entries) > 0 {
		a.host.Probe("rebuild: a donor sent wrong entries")
		a.peers.distrust(a.now, p)
	}
	a.peers.refuseEntries(a.now, p, m.First)
	a.pull.spans.refuse(m.First, p.slot)
}
