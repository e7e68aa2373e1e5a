package replica

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A logCheck refuses a directory of another log before anything is written to it. The directory's
// label does not name the log, so the check goes by the watermark and by the peers. It only spares
// the directory: the protocol keeps the logs apart whether or not the check has noticed.
type logCheck struct {
	*shared
	mark    *vsr.Watermark // nil if there is none
	asked   *vsr.Roster    // the roster whose members were last asked, or nil
	refusal error          // what came of asking those members
}

// scanAndAsk scans the log after a checkpoint, and meanwhile asks the checkpoint's members which log they run.
// After a power cut no member answers, and a restart should not wait for the disk and then for that timeout.
func (c *logCheck) scanAndAsk(base vsr.Base) *wal.ScanResult {
	var asking work.Task
	defer asking.Wait()
	if c.config.AskPeers != nil {
		c.config.Store.Scheduler.Start("question to the peers", &asking, func() { c.ask(base.Roster) })
	}
	return wal.Scan(c.config.FS, base)
}

// ask sets c.refusal for a roster. It does not repeat a question to the same members about the same log.
func (c *logCheck) ask(roster vsr.Roster) {
	if c.asked == nil || c.asked.Log != roster.Log || c.asked.Members != roster.Members {
		c.asked, c.refusal = &roster, c.askPeers(&roster)
	}
}

// run checks the log that a scan has found.
func (c *logCheck) run(scan *wal.ScanResult) error {
	if scan.Err() != nil {
		return nil //nolint:nilerr // opening the log reports the scan's error
	}
	disk, named := c.identify(scan)
	if !named {
		return nil
	}
	if datadir.IsSuperseded(c.config.FS, &disk, c.mark) {
		return fmt.Errorf("the data directory belongs to a different log than the watermark: it holds log %v, and this replica last ran log %v; "+
			"check --dir and --watermark, and keep both; if the directory is the right one, move the watermark aside", disk.Base.Roster.Log, c.mark.Log)
	}
	if c.config.AskPeers != nil {
		c.ask(disk.Base.Roster)
	}
	return c.refusal
}

// identify returns the scanned disk with a roster that names its log, or false if nothing names one.
//
// A disk that has lost its checkpoints still has history, but no roster. The cluster file then names the members.
// The hard state names the log if the disk is vouched for. Otherwise the note of the watermark does, which may be stale unless the disk was seated.
func (c *logCheck) identify(scan *wal.ScanResult) (disk vsr.Disk, named bool) {
	disk = scan.Disk()
	if disk.Base.Index > 0 {
		return disk, true
	}
	if !disk.HadHistory() || scan.Report().Stranded == 0 {
		return disk, false
	}
	disk.Base.Roster.Members = c.config.founding().Members
	if disk.Vouched {
		disk.Base.Roster.Log = disk.VouchedLog
		return disk, disk.VouchedLog != vsr.LogID{}
	}
	disk.Base.Roster.Log, named = datadir.WatermarkedLog(c.config.FS)
	return disk, named
}

// askPeers fails if a quorum of the roster's members vote in another log. It stops waiting as soon
// as too few members are left to make such a quorum.
func (c *logCheck) askPeers(roster *vsr.Roster) error {
	membership := vsr.Membership{Members: roster.Members}
	awaited := roster.Members &^ vsr.SetOf(c.config.Slot)
	var foreignVoters vsr.SlotSet
	for slot, reply := range c.config.AskPeers(awaited, c.strangersPoll()...) {
		awaited &^= vsr.SetOf(slot)
		from, _, err := DecodeFrame(slot, reply)
		if err == nil && from.Voter && from.Log != roster.Log {
			foreignVoters |= vsr.SetOf(slot)
		}
		if membership.HasQuorum(foreignVoters) {
			return fmt.Errorf("%w: it holds log %s, and they run log %s; its data was not changed; "+
				"keep this directory, which may hold the only copy of its log, and find out which log is the right one", vsr.ErrWrongLog, roster.Log, from.Log)
		}
		if !membership.HasQuorum(foreignVoters | awaited) {
			break
		}
	}
	return nil
}

// strangersPoll returns a poll from a log that nobody holds. A peer answers such a poll with its own
// identity, and does not take the poll as a claim to the slot.
func (c *logCheck) strangersPoll() [][]byte {
	from := vsr.Sender{Slot: c.config.Slot, Incarnation: 1, Log: vsr.LogID{1}, Versions: c.config.Release.Versions()}
	// The holdover clock of a new process has not been set yet, and so equals its monotonic clock.
	now := c.env.Now()
	reading := clock.Reading{Monotonic: now, Wall: c.env.Wall().UnixNano(), Holdover: int64(now)}
	return vsr.Encode(timedFrame(protocolChannel, from, reading).Encoded(), vsr.Poll{Nonce: 1})
}
