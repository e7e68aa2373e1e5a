package rebuild

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// maxLearnBytes bounds the entries that the host is given for one report of Local.Room.
const maxLearnBytes = 4 << 20

// A logPull is the pipeline that fetches committed entries:
//
//	donors → rangeQueue → stagingQueue → Host.Learn
//
// The [rangeQueue] requests ranges from several donors, and puts the replies back in order.
// Entries usually pass straight through the [stagingQueue]. But while a checkpoint's state is
// being copied, the pull fetches the entries that follow that checkpoint, and they wait in the
// stagingQueue until the checkpoint is installed.
type logPull struct {
	ranges  rangeQueue
	staging stagingQueue

	active         bool          // entries are being requested
	stagedAfter    vsr.Index     // the index of the checkpoint that the entries wait for; zero if there is none
	installed      vsr.Index     // the index of the last checkpoint that this Receiver installed
	nextCaughtUpAt time.Duration // the earliest time at which an idle pull calls Host.CaughtUp again
}

// first returns the next entry that the pull will pass to the host.
func (l *logPull) first() vsr.Index {
	if !l.staging.empty() {
		return l.staging.list[0].first
	}
	return l.ranges.first()
}

// learned returns the last entry that the replica has no need to fetch.
func (r *Receiver) learned() vsr.Index {
	return max(r.local.Commit, r.local.Store.Applied, r.pull.installed)
}

// staging reports whether the pulled entries must wait for a checkpoint to be installed.
func (r *Receiver) staging() bool { return r.pull.stagedAfter > r.learned() }

// checkpointToStageAfter returns the index of the copy's target, if the log that follows the
// target should be pulled now. Otherwise it returns zero. Staging begins once the target is
// final and its segments are on the disk, and continues for as long as the target stays final.
func (r *Receiver) checkpointToStageAfter() vsr.Index {
	c := &r.copy
	index := c.target.Base.Index
	if !c.final() || index <= r.learned() {
		return 0
	}
	if c.hasSegments() || r.pull.stagedAfter == index {
		return index
	}
	return 0
}

// advancePull points the pull at the right part of the log, and passes on the entries that have come.
func (r *Receiver) advancePull() {
	l := &r.pull
	stagedAfter := r.checkpointToStageAfter()
	after := max(stagedAfter, r.learned())
	active := r.peers.polling && (stagedAfter != 0 || r.local.Behind)

	// The fetched entries are of no use if there is a gap before them, or if they were fetched
	// for another checkpoint.
	if l.first() > after+1 || stagedAfter != 0 && stagedAfter != l.stagedAfter {
		l.staging.clear()
		l.ranges.restart(after)
	}
	if l.active && !active && l.staging.empty() {
		l.ranges.restart(after)
	}
	l.active = active
	l.stagedAfter = stagedAfter
	l.ranges.skipThrough(after)

	for l.staging.hasRoom(r.staging(), r.unwrittenBytes()) {
		next, ok := l.ranges.pop()
		if !ok {
			break
		}
		l.staging.push(next)
	}
	if !r.staging() {
		reachedEnd := r.deliverEntries()
		r.reportIfCaughtUp(reachedEnd)
	}
}

// deliverEntries gives the host the entries that are ready. It reports whether they reach the
// end of what the donors had when the entries were requested.
func (r *Receiver) deliverEntries() (reachedEnd bool) {
	staging := &r.pull.staging
	// After an install, the host may take a moment to move its log. Until then Commit is below learned.
	for bytes := 0; r.local.Room && r.local.Commit >= r.learned() && bytes < maxLearnBytes; {
		next := staging.pop()
		if next == nil {
			break
		}
		if next.first > r.local.Commit+1 {
			break // there is a gap, so the next advancePull restarts the pull
		}
		if next.last > r.local.Commit {
			r.host.Learn(next.entries)
			r.local.Commit = next.last
		}
		bytes += next.bytes
		reachedEnd = next.endsLog && staging.empty()
	}
	return reachedEnd
}

// reportIfCaughtUp tells the host if the donors have no more entries.
func (r *Receiver) reportIfCaughtUp(reachedEnd bool) {
	l := &r.pull
	if !r.local.Behind || !l.active || r.local.Commit < r.learned() {
		return
	}
	if reachedEnd || r.now >= l.nextCaughtUpAt && r.nothingToPull() {
		l.nextCaughtUpAt = r.now + r.config.PollInterval/4
		r.host.CaughtUp()
	}
}

// nothingToPull reports whether the pull is empty, and no peer at all has the next entry.
//
// Every peer must have had its say, the primary included. Reporting CaughtUp ends the polling.
// If the first answer were enough, the replica would find itself still behind, start to poll
// again, and stop again at the same first answer, for ever.
func (r *Receiver) nothingToPull() bool {
	l := &r.pull
	if !l.staging.empty() || len(l.ranges.list) > 0 {
		return false
	}
	return r.peers.allPolled(r.now) && !r.peers.anyHasEntry(r.now, l.ranges.next) && l.ranges.exhausted(r.now, &r.peers)
}

// blobsGoFirst reports whether pieces of blobs should be requested before entries.
//
// Entries that are being staged usually go first, because donors will trim them. But if no donor
// has a checkpoint past those entries yet, and the link is far faster than the log grows, the
// state goes first. Installing the state then overlaps with pulling the log.
func (r *Receiver) blobsGoFirst() bool {
	if !r.staging() {
		return r.local.Blocked
	}
	next := r.pull.ranges.first()
	mayBeTrimmed := r.peers.any(r.now, func(p *peer) bool { return p.inventory.Checkpoint.Base.Index >= next })
	return !mayBeTrimmed && r.progress.throughput.Rate() > 4*r.scheduler.LogRate(r.now)
}

// requestEntries asks p for one range of entries. It returns false if there is no range to ask p for.
func (r *Receiver) requestEntries(p *peer) bool {
	if !r.pull.active || r.local.DiskFull {
		return false
	}
	next := r.pull.ranges.pick(r.now, &r.peers, p)
	if next == nil {
		return false
	}
	request := logRequest{First: next.first, Last: next.last, Bytes: int64(min(next.bytes*3/2, 2*maxRangeBytes))}
	r.credit.spend(int(request.Bytes))
	request.requestHeader, next.assignment = r.newRequest(p, next.bytes)
	r.host.Send(p.slot, request.encode(kindLogRequest))
	return true
}

// onEntries handles a donor's entries, or its refusal to send them.
func (r *Receiver) onEntries(p *peer, m logReply) {
	p.flow.Answered(r.now, m.RequestID, len(m.Entries))
	r.progress.received(r.now, p.slot, len(m.Entries))
	entries, err := vsr.DecodeEntries(m.Entries)
	if errors.Is(err, wire.ErrUnknownFormat) {
		r.host.Fail(fmt.Errorf("the log copied from replica %d: %w", p.slot, err))
		return
	}
	if len(entries) > 0 && entries[0].Index == m.First {
		r.pull.ranges.fill(entries)
		return
	}
	if err != nil || len(entries) > 0 {
		r.host.Probe("rebuild: a donor sent wrong entries")
		p.flow.Distrust(r.now)
	}
	r.peers.noteRefusedEntry(r.now, p, m.First)
	r.pull.ranges.unassign(m.First, p.slot)
}
