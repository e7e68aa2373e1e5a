package rebuild

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// maxLearnBytes bounds the entries that the host is given for one report of Local.HasRoom.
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
	host         Host
	peers        *peerSet
	pollInterval time.Duration // Config.PollInterval

	ranges  rangeQueue
	staging stagingQueue

	creditEntries, creditBytes int64 // what is left of the latest [Agent.AllowEntries]

	active         bool          // entries are being requested
	stagedAfter    vsr.Index     // the index of the checkpoint that the entries wait for; zero if there is none
	installed      vsr.Index     // the index of the last checkpoint that this process copied and installed
	nextCaughtUpAt time.Duration // the earliest time at which an idle pull calls Host.CaughtUp again
}

func newLogPull(config Config, host Host, blobs *blob.Store, peers *peerSet) logPull {
	return logPull{
		host: host, peers: peers, pollInterval: config.PollInterval, staging: newStagingQueue(config, host, blobs),
		creditEntries: math.MaxInt64, creditBytes: math.MaxInt64,
	}
}

// first returns the next entry that the pull will pass to the host.
func (l *logPull) first() vsr.Index {
	if !l.staging.empty() {
		return l.staging.list[0].first
	}
	return l.ranges.first()
}

// learned returns the index through which the replica holds everything, in its log or in a checkpoint.
func (l *logPull) learned(local *Local) vsr.Index {
	return max(local.Commit, local.Store.Applied, l.installed)
}

// awaitsInstall reports whether the pulled entries must wait for a checkpoint to be installed.
func (l *logPull) awaitsInstall(local *Local) bool { return l.stagedAfter > l.learned(local) }

// advance points the pull at the right part of the log, and passes on the entries that have come.
// It raises local.Commit as it does so. If stagedAfter is not zero, the entries after that index
// are fetched, and held back until a checkpoint is installed there. storingBytes is the size of the
// pieces of blobs that wait for the disk, since they share a bound with the staged entries.
func (l *logPull) advance(now time.Duration, local *Local, stagedAfter vsr.Index, storingBytes int) {
	after := max(stagedAfter, l.learned(local))
	active := l.peers.polling && (stagedAfter != 0 || local.MustPull)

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

	for l.staging.hasRoom(l.awaitsInstall(local), storingBytes+l.staging.spillingBytes) {
		next, ok := l.ranges.pop()
		if !ok {
			break
		}
		l.staging.push(next)
	}
	if !l.awaitsInstall(local) {
		reachedEnd := l.deliver(now, local)
		l.reportIfCaughtUp(now, local, reachedEnd)
	}
}

// deliver gives the host the entries that are ready. It reports whether they reach the
// end of what the donors had when the entries were requested.
func (l *logPull) deliver(now time.Duration, local *Local) (reachedEnd bool) {
	// After an install, the host may take a moment to move its log. Until then Commit is below learned.
	for bytes := 0; l.hostHasRoom(local) && local.Commit >= l.learned(local) && bytes < maxLearnBytes; {
		next := l.staging.pop()
		if next == nil {
			break
		}
		if next.first > local.Commit+1 {
			break // there is a gap, so the next advance restarts the pull
		}
		if next.last > local.Commit {
			if err := l.host.Learn(next.entries); err != nil {
				l.peers.exclude(now, l.peers.find(next.donor))
				l.host.Contradicted(next.donor)
				return false // this leaves a gap too
			}
			local.Commit = next.last
			l.creditEntries -= int64(len(next.entries))
			l.creditBytes -= int64(next.bytes)
		}
		bytes += next.bytes
		reachedEnd = next.endsLog && l.staging.empty()
	}
	return reachedEnd
}

func (l *logPull) hostHasRoom(local *Local) bool {
	return local.HasRoom && l.creditEntries > 0 && l.creditBytes > 0
}

// reportIfCaughtUp tells the host if the donors have no more entries.
func (l *logPull) reportIfCaughtUp(now time.Duration, local *Local, reachedEnd bool) {
	if !local.MustPull || !l.active || local.Commit < l.learned(local) {
		return
	}
	if reachedEnd || now >= l.nextCaughtUpAt && l.nothingToPull(now) {
		l.nextCaughtUpAt = now + l.pollInterval/4
		l.host.CaughtUp()
	}
}

// nothingToPull reports whether the pull is empty, and no peer at all has the next entry.
//
// Every peer must have had time to answer, the primary included. Reporting CaughtUp ends the polling.
// If the first answer were enough, the replica would find itself still behind, start to poll
// again, and stop again at the same first answer, for ever.
func (l *logPull) nothingToPull(now time.Duration) bool {
	if !l.staging.empty() || len(l.ranges.list) > 0 {
		return false
	}
	return l.peers.allPolled(now) && !l.peers.anyHasEntry(now, l.ranges.next) && l.ranges.exhausted(now, l.peers)
}

// onEntries handles a donor's entries, or its refusal to send them.
func (l *logPull) onEntries(now time.Duration, p *peer, m logReply) {
	p.flow.Answered(now, m.RequestID, len(m.Entries))
	entries, err := vsr.DecodeEntries(m.Entries)
	if errors.Is(err, wire.ErrUnknownFormat) {
		l.host.Fail(fmt.Errorf("the log copied from replica %d: %w", p.slot, err))
		return
	}
	if len(entries) > 0 && entries[0].Index == m.First {
		l.ranges.fill(p.slot, entries, m.LaterEntryBytes)
		return
	}
	if err != nil || len(entries) > 0 {
		l.host.Probe("rebuild: a donor sent wrong entries")
		p.flow.Distrust(now)
	}
	l.peers.noteRefusedEntry(now, p, m.First)
	l.ranges.unassign(m.First, p.slot)
}
