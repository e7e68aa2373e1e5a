package replica

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs/deferred"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// A replica writes nothing to a directory with data until its peers have confirmed that directory's log. It opens the
// directory through an overlay, which keeps the changes in memory. Then it only polls its peers, replays and scrubs its data, and
// answers for its status. [vsr.Replica.LogConfirmed] ends that wait. A start that fails leaves the directory as it was.

// A logCheck is the state of that wait. It is also the replica's [Env], because no job may use the disk during the flush.
type logCheck struct {
	Env
	overlay *deferred.FS

	waiting   bool     // the directory holds data, and the overlay has not been flushed
	confirmed bool     // the flush is due or running, so new jobs are held
	flushing  bool     // the flush is running
	running   int      // the jobs that began during the wait, and have not ended
	held      []func() // each starts a job
}

// Go implements [work.Runner].
func (c *logCheck) Go(lane work.Lane, job work.Job) {
	switch {
	case !c.waiting:
		c.Env.Go(lane, job)
	case c.confirmed:
		c.held = append(c.held, func() { c.Env.Go(lane, job) })
	default:
		c.running++
		c.Env.Go(lane, func() func() {
			then := job()
			return func() {
				c.running--
				if then != nil {
					then()
				}
			}
		})
	}
}

// end ends the wait, and starts the jobs that were held.
func (c *logCheck) end() {
	for _, start := range c.held {
		start()
	}
	c.waiting, c.held = false, nil
}

// errUnnamed reports a directory that holds data, but does not say of which log.
var errUnnamed = errors.New("the data directory holds data that names no log")

// nameLog says which log a scanned directory's data belongs to, or returns zero if it holds no data. It refuses a
// directory whose watermark has moved on. hadFiles says whether the store had files before it was opened.
func (d *dataDir) nameLog(scan *wal.ScanResult, hadFiles bool, mark *vsr.Watermark) (vsr.LogID, error) {
	disk := scan.Disk()
	// Entries that no commit covers are those of an interrupted founding, which the next founding may replace.
	if disk.Base.Index == 0 && !hadFiles && scan.Report().Stranded == 0 {
		return vsr.LogID{}, nil
	}
	if disk.NamedLog() == (vsr.LogID{}) {
		disk.DataLog = d.logInOtherFiles(&disk)
	}
	log := disk.NamedLog()
	switch {
	case log == vsr.LogID{}:
		return log, errUnnamed
	case disk.Superseded(mark):
		return log, fmt.Errorf("the data directory belongs to a different log than the watermark: it holds log %v, and this replica last ran log %v; "+
			"check --dir and --watermark, and keep both; if the directory is the right one, move the watermark aside", log, mark.Log)
	}
	return log, nil
}

// logInOtherFiles returns the log that a founding entry names, or the checkpoint that was being copied, or zero.
// Those are all that a directory has if its hard state is lost, or is that of 862f73da.
func (d *dataDir) logInOtherFiles(disk *vsr.Disk) vsr.LogID {
	if len(disk.Tail) > 0 && disk.Tail[0].Roster != nil {
		return disk.Tail[0].Roster.Log
	}
	blobs, err := blob.Inspect(d.config.FS)
	if err != nil {
		return vsr.LogID{} // whatever cannot be read names nothing
	}
	defer blobs.Close()
	markers, _ := checkpoint.Markers(d.config.FS)
	for _, marker := range markers {
		if encoded, err := blobs.ReadAll(marker.Manifest); err == nil {
			if manifest, err := checkpoint.Decode(encoded); err == nil {
				return manifest.Base.Roster.Log
			}
		}
	}
	return vsr.LogID{}
}

// open opens the directory through an overlay. Data that names no log can never be confirmed, and may
// be the last of another log. So it is set aside, and the replica starts blank.
func (d *dataDir) open(real vfs.FS) (disk vsr.Disk, err error) {
	if disk, err = d.openDeferred(real, false); errors.Is(err, errUnnamed) {
		if err := d.close(); err != nil {
			return disk, err
		}
		d.machine = nil
		disk, err = d.openDeferred(real, true)
	}
	if err != nil {
		return disk, err
	}
	d.logCheck.waiting = disk.Unconfirmed != vsr.LogID{}
	if d.logCheck.waiting {
		return disk, nil
	}
	return disk, d.flushOverlay()
}

func (d *dataDir) openDeferred(real vfs.FS, setAside bool) (disk vsr.Disk, err error) {
	if d.logCheck.overlay, err = deferred.New(real); err != nil {
		return disk, fmt.Errorf("measure free space: %w", err)
	}
	d.config.FS = repair.UnreadableAsCorrupt(d.logCheck.overlay, d.repairs)
	if d.lock, err = datadir.Claim(d.config.FS, d.config.Cluster, d.config.Slot, d.config.Release.Stored(), d.repairs); err != nil {
		return disk, err
	}
	if setAside {
		if err := datadir.BeginSetAside(d.config.FS, errUnnamed.Error()); err != nil {
			return disk, err
		}
	}
	return d.openClaimed()
}

// flushOverlay makes the deferred writes. No other job may be using the disk.
func (d *dataDir) flushOverlay() error {
	if err := d.logCheck.overlay.Flush(); err != nil {
		return err
	}
	if err := d.log.Renew(); err != nil {
		return err
	}
	if !d.log.ExposesCopies() {
		d.logger.Warn("the data directory's file system shows no birth times, so a copy of the directory would pass for the original; never start one")
	}
	return nil
}

// stepUnconfirmed takes the place of [Replica.Step] until the overlay has been flushed.
func (r *Replica) stepUnconfirmed() {
	r.readClock()
	sends, _ := r.protocol.Drain() // there is no write
	for _, send := range sends {
		r.dispatch(send)
	}
	r.outbox.endStep(r.now, false)
	r.pollReplies = r.pollReplies[:0]
	r.observe()
	if r.primaryLost() { // see tickUnconfirmed
		r.executor.Step()
	}

	check := &r.dir.logCheck
	check.confirmed = check.confirmed || r.protocol.LogConfirmed()
	if !check.confirmed || check.flushing || check.running > 0 {
		return
	}
	check.flushing = true
	check.Env.Go(work.Log, func() func() {
		err := r.dir.flushOverlay()
		if vfs.IsNoSpace(err) {
			err = errors.Join(err, check.overlay.FS.SetBallast(0)) // frees space for the next start
		}
		return r.then("open the data directory", err, func() {
			check.end()
			r.probe("peers confirm the log")
			r.logEvent("peers have confirmed the log", "log", r.state.Log)
			r.protocol.Admit()
		})
	})
}

// tickUnconfirmed takes the place of [Replica.Tick] until the overlay has been flushed.
func (r *Replica) tickUnconfirmed() {
	r.readClock()
	r.protocol.Tick(r.hints())
	r.tickPeers()
	r.tickedAt = r.now
	// The flush must await any job. So jobs begin only once the peers have had time to answer.
	if r.primaryLost() {
		r.executor.Tick(false)
		r.background.Tick(r.state.AppendedBytes, 0)
		r.housekeeping.tickScrubber()
		r.divergence.Tick(r.executor.Idle())
	}
}
