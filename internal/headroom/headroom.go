// Package headroom is admission control on disk space. It keeps a cluster from filling
// its own disks, so that the cluster can always restart, serve reads and delete history.
//
// All replicas store the same bytes, so equal disks fill at the same moment, and
// replication is no protection. Each replica therefore divides its free space like this:
//
//	room     new writes may use it
//	-------- below this line the disk is low: the replica asks the primary for no more writes
//	margin   for writes that were on their way, a new log file, and merges of the index
//	ballast  held in a file, so that other programs cannot take it
//	-------- below this line the disk is full: the replica stores no more of the log
//	floor    to write out what it has executed, to restart, and to make checkpoints
//
// All but the room is the headroom. The primary takes writes while a quorum has room, so
// the two lines are far apart only to let a low replica keep working meanwhile. A disk
// becomes full if it is smaller than a quorum's, or if another program fills it.
//
// The package only computes. Package replica measures the disk, and acts on the results.
package headroom

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// DefaultMarginBytes covers the largest entry, and what reaches a disk between two
// measurements of it, which are 10 ms apart when it is nearly full.
const DefaultMarginBytes = 8 << 20

// EntryCost bounds the disk space that storing and executing some entries takes.
func EntryCost(entries, bytes int64) int64 {
	// An operation's bytes go once into the log, up to three times into a segment, and up
	// to once each into the index and a checkpoint. Each write of the log ends a block.
	const copies = 6
	return copies*bytes + entries*vfs.BlockSize
}

// Needs are what a replica may have to write without any new operation.
type Needs struct {
	statemachine.Footprint
	// LogBytes is the log between two checkpoints. Replicas trim their logs at different
	// moments, so their disks differ by about this much.
	LogBytes int64
	// LogFileBytes is the next file of the log, which is written before it is needed.
	LogFileBytes int64
	// MarginBytes stands for all that is too small or too brief to measure.
	MarginBytes int64
}

// finishBytes lets a replica write out what it has executed, and restart. One checkpoint
// may be under way already, and another must follow a change of retention.
func (n Needs) finishBytes() int64 { return n.UnwrittenBytes + n.SegmentBytes + 2*n.CheckpointBytes }

// floorBytes is the free space below which a replica stores no more of the log.
func (n Needs) floorBytes() int64 { return n.finishBytes() + n.MarginBytes }

// coreBytes is the least useful ballast: a replica that has nothing else is not full.
func (n Needs) coreBytes() int64 { return n.floorBytes() + n.MarginBytes }

// ballastBytes is the ballast when there is room for all of it.
func (n Needs) ballastBytes() int64 { return n.coreBytes() + n.LogBytes }

// headroomBytes is the free space below which a replica asks for no more writes.
func (n Needs) headroomBytes() int64 {
	return n.floorBytes() + n.ballastBytes() + 2*n.MarginBytes + n.LogFileBytes + n.MergeBytes
}

// Ballast returns the size that the ballast should have. The ballast shrinks as far as it
// must to leave the floor free, and grows back when it can. It changes only in steps of
// half a margin or more, so that most measurements leave it alone.
//
// The core of the ballast is kept for as long as free space is falling. Another program
// that is filling the disk would take that space too, and most programs stop once they fail.
func (n Needs) Ballast(space vfs.Space, falling bool) int64 {
	step, floorIsFree := n.MarginBytes/2, space.FreeBytes >= n.floorBytes()
	best := min(space.UsableBytes()-n.floorBytes()-step, n.ballastBytes()+step)
	switch {
	case best >= n.coreBytes() && (!floorIsFree || best >= space.BallastBytes+step):
		return best
	case floorIsFree:
		return space.BallastBytes
	case falling:
		return min(space.BallastBytes, n.coreBytes())
	}
	return 0
}

// MergeLimit returns how much merges of the index may still write. They leave the floor
// and the ballast alone, because a merge can wait and a change of retention cannot.
func (n Needs) MergeLimit(space vfs.Space) int64 {
	return space.UsableBytes() - n.floorBytes() - n.ballastBytes()
}

// CopyLimit returns how much a rebuild may store before the disk is measured again.
func (n Needs) CopyLimit(space vfs.Space) int64 { return space.FreeBytes - n.floorBytes() }

// A Gauge turns measurements of one disk into its state, with hysteresis: a disk leaves a
// state only half a margin above where it entered it. The zero Gauge has no measurement.
type Gauge struct {
	needs     Needs
	space     vfs.Space
	low, full bool

	levelBytes int64         // usable space when it last rose, or fell noticeably
	fellAt     time.Duration // when it last fell noticeably
}

// Measure takes a new measurement, at a time on a monotonic clock. Call [Gauge.Charge] next.
func (g *Gauge) Measure(now time.Duration, space vfs.Space, needs Needs) {
	usable := space.UsableBytes()
	if usable < g.levelBytes-needs.MarginBytes/16 {
		g.levelBytes, g.fellAt = usable, now
	}
	g.levelBytes = max(g.levelBytes, usable)
	g.space, g.needs = space, needs
	g.low = g.below(g.low, usable, needs.headroomBytes())
}

// FellSince reports whether free space has fallen by more than a trickle since a time.
func (g *Gauge) FellSince(since time.Duration) bool { return g.fellAt > since }

// Charge says how many bytes the replica has accepted that the measurement does not show.
func (g *Gauge) Charge(pendingBytes int64) {
	floor := g.needs.floorBytes()
	awaitsBallast := g.space.FreeBytes < max(floor, pendingBytes)
	g.full = awaitsBallast || g.below(g.full, g.space.UsableBytes()-pendingBytes, floor)
}

func (g *Gauge) below(was bool, bytes, line int64) bool {
	if was {
		line += g.needs.MarginBytes / 2
	}
	return bytes < line
}

// Full reports whether the replica must store no more of the log, and copy nothing.
func (g *Gauge) Full() bool { return g.full }

// Exhausted reports whether the replica must not even execute the entries that it holds.
// Only another program can bring a disk to that.
func (g *Gauge) Exhausted() bool {
	return g.space.FreeBytes < g.needs.finishBytes()+g.needs.MarginBytes/4
}

// MayFlush reports whether the history that waits in memory would fit on the disk. A restart
// begins with some, so a replica that tried regardless would fail at every start.
func (g *Gauge) MayFlush() bool {
	return g.space.FreeBytes >= g.needs.UnwrittenBytes+g.needs.MarginBytes/4
}

// Disk describes the disk, but for its trend.
func (g *Gauge) Disk() status.Disk {
	disk := status.Disk{
		State: status.DiskOK, TotalBytes: g.space.TotalBytes, FreeBytes: g.space.UsableBytes(),
		BallastBytes: g.space.BallastBytes, HeadroomBytes: g.needs.headroomBytes(),
	}
	switch {
	case g.full:
		disk.State = status.DiskFull
	case g.low:
		disk.State = status.DiskLow
	}
	return disk
}

// A Voter is one voter's disk, as the primary knows it.
type Voter struct {
	status.Disk
	// PendingBytes is the [EntryCost] of the entries that its measurement does not show.
	PendingBytes int64
}

// A Verdict says what the primary does with new writes.
type Verdict uint8

// The verdicts.
const (
	Admit Verdict = iota
	// Wait is for when the entries on their way might use up a quorum's room. Their cost
	// is only a bound, so the next measurements decide. This is credit-based flow control.
	Wait
	Refuse
)

// Judge returns the verdict for the voters that can be reached. It admits writes if a
// quorum has room. If all have room and are too few, space is not what holds writes up.
func Judge(voters []Voter, quorum int, marginBytes int64) Verdict {
	withRoom, withCredit := 0, 0
	for _, v := range voters {
		if v.Short() {
			continue
		}
		withRoom++
		if v.PendingBytes < v.RoomBytes()+marginBytes {
			withCredit++
		}
	}
	switch needed := min(quorum, len(voters)); {
	case withRoom < needed:
		return Refuse
	case withCredit < needed:
		return Wait
	}
	return Admit
}
