// Package headroom is admission control on disk space, with two watermarks. It keeps a cluster from
// filling its own disks, so that the cluster can always restart, serve reads and delete history.
//
// All replicas store the same bytes, so disks of equal size fill at the same moment, and
// replication is no protection. Each replica therefore divides its free space like this:
//
//	room     new writes may use it
//	-------- below this line the disk is low: the replica asks the primary for no more writes
//	margin   for writes in flight, a new log file, a checkpoint of the open holds, and compaction of the id index
//	ballast  held in a file, so that other programs cannot take it
//	-------- below this line the disk is full: the replica stores no more of the log
//	floor    to flush what the replica has executed, to restart, and to make checkpoints
//
// The headroom is everything but the room. The primary admits writes while a quorum has room. The
// lines are far apart so that a replica whose disk is low can keep working meanwhile. A disk
// becomes full only if it is smaller than the disks of a quorum, or if another program fills it.
// A disk that is low or full is called short. One that another program has filled so far that the
// replica must also stop executing is called exhausted. A lack of inodes leads to the same states.
//
// Retention never frees the kept receipts of undated ids. So before those take the room that history needs, a
// disk is called crowded: the replica asks for no more new undated ids, and UUIDv7 ids go on.
//
// The package only computes. Package replica measures the disk, and acts on the results. Start
// reading at [Needs] for the sizes, [Gauge] for one disk's state, and [Judge] for the primary's
// decision. [Forecast] looks days ahead, at the disk and at the memory of the id index.
package headroom

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// DefaultMarginBytes covers the largest entry, and what is written to a disk between two
// measurements. Measurements are 10 ms apart when the disk is nearly full.
const DefaultMarginBytes = 8 << 20

// A replica makes few files, so as a rule only another program uses up the inodes. floorInodes covers the files that are made between
// two measurements. headroomInodes leaves some for a restart and its checkpoints, and is below the constant 1,000 that some shared folders report.
const floorInodes, headroomInodes = 32, 512

// EntryCost returns an upper bound on the disk space for storing and executing a number of entries
// with the given total size, apart from their [ledger.Surcharge].
func EntryCost(entries, bytes int64) int64 {
	// An operation's bytes go once into the log, up to three times into a segment, and at most once
	// each into the index and a checkpoint. Each write of the log is padded to a block.
	const copies = 6
	return copies*bytes + entries*vfs.BlockSize
}

// Needs are the bytes that a replica may have to write even if no new operation arrives. The
// watermarks are computed from them.
type Needs struct {
	statemachine.Footprint
	// LogBytes is the size of the log between two checkpoints. Replicas trim their logs at
	// different moments, so their free space differs by about this much.
	LogBytes int64
	// LogFileBytes is the size of the log's next file, which is prepared before it is needed.
	LogFileBytes int64
	// MarginBytes allows for every use of space that is too small or too brief to measure.
	MarginBytes int64
	// History says how far history has yet to grow, and whether its receipts are ever dropped.
	History statemachine.Growth
}

// finishBytes is the space that a replica needs to flush what it has executed, and to restart. It
// includes two checkpoints: one may be in progress, and another must follow a change of retention.
// The sparse tables count once, because the second checkpoint shares them, or else waits: see [Gauge.MayFlush].
func (n Needs) finishBytes() int64 {
	return n.UnwrittenBytes + n.SegmentBytes + 2*n.CheckpointBytes + n.SparseBytes
}

// floorBytes is the free space below which a replica stores no more of the log.
func (n Needs) floorBytes() int64 { return n.finishBytes() + n.MarginBytes }

// coreBytes is the smallest useful ballast. Releasing that much takes a disk with no free space
// back above the floor.
func (n Needs) coreBytes() int64 { return n.floorBytes() + n.MarginBytes }

// ballastBytes is the size of the ballast when there is space for all of it.
func (n Needs) ballastBytes() int64 { return n.coreBytes() + n.LogBytes }

// headroomBytes is the free space below which a replica asks for no more writes. It lets a
// checkpoint write the sparse tables again without touching the floor. A cut's copy of them counts only once
// the cut has been executed. Before that the copy is the cut's surcharge, so cuts are refused before payments are.
func (n Needs) headroomBytes() int64 {
	return n.floorBytes() + n.ballastBytes() + 2*n.MarginBytes + n.LogFileBytes + n.CompactionBytes + n.SparseBytes + n.CutBytes
}

// owedCostFactor allows for what grows along with the receipts that history owes: the id index's entries of expired
// UUIDv7 ids, until they are compacted, and the headroom for those compactions. Without it, a disk of 400 MB filled.
const owedCostFactor = 1.5

// crowds reports whether a replica with so much free space should ask for no more undated ids. That is so once its room is down to what
// history needs to reach its limit, the receipts that history then owes, and some slack. UUIDv7 ids can then go on for ever.
//
// A disk may have far less room than that from the start, as after an upgrade. No refusal can save such a disk, and
// one without notice would be an outage. So it is crowded only once kept receipts have taken half of its room.
func (n Needs) crowds(freeBytes int64, was bool) bool {
	room, slack := freeBytes-n.headroomBytes(), min(n.headroomBytes(), n.KeptBytes/2)
	if was {
		slack += min(2*n.LogBytes, slack/2) // the log and the expired history come and go with each checkpoint
	}
	slack += int64((owedCostFactor - 1) * float64(n.FutureKeptBytes))
	wanted := n.FutureKeptBytes + max(slack-n.MarginBytes, 0) // the headroom has a margin already
	least := n.FutureKeptBytes - n.headroomBytes()            // with less room, no refusal can save the disk

	// Receipts that will be dropped may never pile up. And a small debt, such as that of a new ledger's accounts, is within the estimate's error.
	owesForGood := n.History.RetainIDs == 0 && n.FutureKeptBytes > n.headroomBytes()/2
	if spare := room - growthBytes(n.History); owesForGood && least <= spare && spare < wanted {
		return true
	}
	return n.KeptBytes > 0 && room < wanted && (least <= room || was || room < n.KeptBytes)
}

// Ballast returns the size that the ballast should have. The ballast shrinks as far as necessary to
// keep the floor free, and grows back when it can. It grows only in steps of half a margin or more,
// so that most measurements leave it unchanged.
//
// If free space is falling, the core of the ballast is kept even though the floor is not free.
// Another program that is filling the disk would take the released space too, and most programs
// stop once a write fails.
func (n Needs) Ballast(space vfs.Space, falling bool) int64 {
	step := n.MarginBytes / 2
	floorIsFree := space.FreeBytes >= n.floorBytes()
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

// CompactionLimit returns how many more bytes compactions of the id index may write. They may not
// use the floor or the ballast, because a compaction can wait and a change of retention cannot.
// Nor may they use pendingBytes, which is as for [Gauge.UpdateFull].
func (n Needs) CompactionLimit(space vfs.Space, pendingBytes int64) int64 {
	return space.UsableBytes() - pendingBytes - n.floorBytes() - n.ballastBytes()
}

// CopyLimit returns how many bytes a rebuild may store before the disk is measured again.
func (n Needs) CopyLimit(space vfs.Space) int64 { return space.FreeBytes - n.floorBytes() }

// A Gauge compares measurements of one disk with the watermarks, and so finds whether the disk is
// low or full. It has hysteresis: a disk leaves either state only half a margin above the line at
// which it entered. The zero Gauge has no measurement.
type Gauge struct {
	needs              Needs     // at the last measurement
	space              vfs.Space // the last measurement
	crowded, low, full bool

	levelBytes int64         // the most usable space since fellAt
	fellAt     time.Duration // when usable space last fell a sixteenth of a margin below levelBytes
}

// Measure records a new measurement, at a time on a monotonic clock. Call [Gauge.UpdateFull] next.
func (g *Gauge) Measure(now time.Duration, space vfs.Space, needs Needs) {
	usable := space.UsableBytes()
	if usable < g.levelBytes-needs.MarginBytes/16 {
		g.levelBytes, g.fellAt = usable, now
	}
	g.levelBytes = max(g.levelBytes, usable)
	g.space, g.needs = space, needs
	wasLow := g.low
	g.low = g.below(g.low, usable, needs.headroomBytes()) || !space.HasInodes(headroomInodes)
	g.crowded = needs.crowds(usable, g.crowded && !wasLow)
}

// FellSince reports whether free space has fallen noticeably since the given time.
func (g *Gauge) FellSince(since time.Duration) bool { return g.fellAt > since }

// UpdateFull decides whether the disk is full. pendingBytes is the cost of what the replica has
// accepted but the measurement does not show yet.
func (g *Gauge) UpdateFull(pendingBytes int64) {
	floor := g.needs.floorBytes()
	pendingBytes += g.needs.CutBytes
	// Space in the ballast cannot be written until the ballast has been released.
	awaitsBallast := g.space.FreeBytes < max(floor, pendingBytes)
	g.full = awaitsBallast || g.below(g.full, g.space.UsableBytes()-pendingBytes, floor) || !g.space.HasInodes(floorInodes)
}

// MaxEntryCost is [EntryCost] for entries whose surcharge is not known.
func (g *Gauge) MaxEntryCost(entries, bytes int64) int64 {
	return EntryCost(entries, bytes) + bytes*g.needs.SurchargePerByte
}

// EntryLimit returns how many more entries, and how many bytes of them, would surely not make the disk full.
// pendingBytes is as for [Gauge.UpdateFull]. The limit leaves out what compactions may write meanwhile.
func (g *Gauge) EntryLimit(pendingBytes int64) (entries, bytes int64) {
	room := min(g.space.UsableBytes()-g.needs.floorBytes(), g.space.FreeBytes) - g.needs.MarginBytes/2 - pendingBytes
	room -= max(min(g.needs.CompactionBytes, g.needs.CompactionLimit(g.space, pendingBytes)), 0)
	return room / 2 / EntryCost(1, 0), room / 2 / g.MaxEntryCost(0, 1)
}

// below reports whether bytes is below a line, which is raised if it was below last time.
func (g *Gauge) below(was bool, bytes, line int64) bool {
	if was {
		line += g.needs.MarginBytes / 2
	}
	return bytes < line
}

// Full reports whether the replica must store no more of the log, and copy nothing.
func (g *Gauge) Full() bool { return g.full }

// Exhausted reports whether the replica must not even execute the entries that it holds. Only
// another program can leave a disk with so little space.
func (g *Gauge) Exhausted() bool {
	return g.space.FreeBytes < g.needs.finishBytes()+g.needs.MarginBytes/4 || !g.space.HasInodes(floorInodes)
}

// MayFlush reports whether the history that waits in memory would fit on the disk. A restart always
// begins with some unflushed history, so a replica that flushed without this check would fail at
// every start. extraBytes must fit too: those of a checkpoint that is about to begin.
func (g *Gauge) MayFlush(extraBytes int64) bool {
	return g.space.FreeBytes >= g.needs.UnwrittenBytes+extraBytes+g.needs.MarginBytes/4 && g.space.HasInodes(floorInodes)
}

// StateHeadroomBytes returns the part of the headroom that is for checkpoints.
func (g *Gauge) StateHeadroomBytes() int64 {
	state := statemachine.Footprint{CheckpointBytes: g.needs.CheckpointBytes, SparseBytes: g.needs.SparseBytes, CutBytes: g.needs.CutBytes}
	return Needs{Footprint: state}.headroomBytes()
}

// Disk returns the disk's status, without the forecast that a [Trend] gives.
func (g *Gauge) Disk() status.Disk {
	disk := status.Disk{
		State: status.DiskOK, TotalBytes: g.space.TotalBytes, FreeBytes: g.space.UsableBytes(),
		BallastBytes: g.space.BallastBytes, HeadroomBytes: g.needs.headroomBytes(), Crowded: g.crowded,
		ShortOfInodes: !g.space.HasInodes(headroomInodes),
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
	// PendingBytes is the [EntryCost] and the surcharge of the entries that the voter's last measurement does not
	// show.
	PendingBytes int64
}

// A Decision says what the primary does with new writes.
type Decision uint8

// The verdicts.
const (
	// Admit means that a quorum has room.
	Admit Decision = iota
	// Wait means that the entries in flight might use up a quorum's room. Their cost is only
	// an upper bound, so the next measurements decide. This is credit-based flow control.
	Wait
	// Refuse means that too few voters have room.
	Refuse
)

// Judge returns the decision, given the voters that the primary can reach. It admits writes if a
// quorum has room. It also admits them if fewer than a quorum can be reached and all of those have
// room, because space is not then the reason that writes cannot commit.
//
// The margin covers the next entry, but not its surcharge, which must fit too.
func Judge(voters []Voter, quorum int, marginBytes, surchargeBytes int64) Decision {
	withRoom, withCredit := 0, 0
	for _, v := range voters {
		credit := v.RoomBytes() + marginBytes - surchargeBytes
		if v.Short() || credit <= 0 {
			continue
		}
		withRoom++
		if v.PendingBytes < credit {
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

// HasReserve reports whether a quorum of the voters still have three quarters of their headroom. The first quarter may
// go to the entries that let holds expire while writes are refused. The floor is less than half of the headroom.
func HasReserve(voters []Voter, quorum int) bool {
	count := 0
	for _, v := range voters {
		if v.State != status.DiskFull && v.FreeBytes-v.PendingBytes >= v.HeadroomBytes*3/4 {
			count++
		}
	}
	return count >= quorum
}

// Crowded reports whether too few of the voters that the primary can reach have room for more kept receipts.
func Crowded(voters []Voter, quorum int) bool {
	withRoom, crowded := 0, false
	for _, v := range voters {
		crowded = crowded || v.Crowded
		if !v.Crowded && !v.Short() {
			withRoom++
		}
	}
	return crowded && withRoom < min(quorum, len(voters))
}
