package archiver

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// These are multiples of [Config.Interval].
const (
	// silenceIntervals is how long either side of a task goes on without a word from the other.
	silenceIntervals = 10
	// stallIntervals is how long a task may move no byte. A bucket that hangs gives no error.
	stallIntervals = 100
	// maxBackoffIntervals bounds the exponential backoff after failures.
	maxBackoffIntervals = 16
)

// failuresBeforePrimary is how many batches must fail in a row before the primary takes a task that a peer could take.
const failuresBeforePrimary = 4

// A coordinator is the primary's part. It hands out one task at a time, and commits the result.
// It keeps nothing that the next primary needs.
type coordinator struct {
	host   Host
	store  Store
	config Config
	send   func(vsr.Slot, Message)

	order      Message       // the current task, which is repeated until it ends
	repeatAt   time.Duration // when the order is next sent
	heardAt    time.Duration // when the worker last replied
	advancedAt time.Duration // when the worker last moved a byte
	verified   []byte        // the body of the entry that ends the batch, which is proposed until it has been executed
	committing bool          // a proposal of that entry, or of a note, is unanswered

	scrubBehind bool // as the last uploader has said

	usual    [verifying + 1]vsr.SlotSet // by stage, the replica that has last had it; empty after a failure
	failures int                        // since the last success
	resumeAt time.Duration              // when the next batch may begin
	auditAt  time.Duration              // when the bucket is next audited, unless a batch comes first
	sealedAt time.Duration              // when a checkpoint was last begun or asked for, or covered every write
	expireAt time.Duration              // when a checkpoint may next be asked for, to let released history expire
	sealed   vsr.Index                  // the entry of the latest checkpoint at that time
}

func (c *coordinator) tick() {
	now, settings := c.host.Now(), &c.host.Stored().Settings.Archive
	if !c.host.State().Leading || settings.URL == "" {
		c.order, c.verified, c.failures, c.sealedAt = Message{}, nil, 0, now
		return
	}
	c.sealQuietLog()
	c.expireReleased()
	if c.order.Progress != settings.Progress { // a batch has committed, or an operator has restarted the archive
		c.order, c.verified, c.failures, c.resumeAt = Message{Progress: settings.Progress}, nil, 0, now
	}
	switch {
	case c.order.Stage == idle:
		c.proceed()
	case now-c.heardAt > silenceIntervals*c.config.Interval:
		c.fail("it has stopped answering")
	case now-c.advancedAt > stallIntervals*c.config.Interval:
		c.fail(fmt.Sprintf("it has moved no data for %v, so the bucket may not be answering", stallIntervals*c.config.Interval))
	}
	if now >= c.repeatAt {
		c.repeatAt = now + c.config.Interval
		for slot := range (c.host.FitPeers() | vsr.SetOf(c.host.State().Slot)).All {
			c.send(slot, c.order)
		}
	}
}

// proceed commits the last batch, or begins the next.
func (c *coordinator) proceed() {
	switch {
	case c.committing || c.host.Now() < c.resumeAt:
	case c.verified != nil:
		c.committing = true
		c.rest(silenceIntervals) // the entry's execution ends this rest
		c.host.Commit(c.verified, func(error) { c.committing = false })
	case (c.batchDue() || c.auditDue()) && c.host.FitPeers() != 0: // a new primary has yet to hear its peers
		c.assign(uploading, Batch{})
	}
}

// sealQuietLog bounds the archive's lag on a log whose checkpoints are far apart.
func (c *coordinator) sealQuietLog() {
	stored := c.host.Stored()
	covered := stored.Checkpoint.Last >= stored.Position && stored.Checkpoint.Base.Roster.Epoch == stored.Applied.Roster.Epoch
	if covered || stored.CheckpointBegun != c.sealed {
		c.sealedAt, c.sealed = c.host.Now(), stored.CheckpointBegun
	} else if c.host.Now()-c.sealedAt >= c.config.CheckpointAfter {
		c.sealedAt = c.host.Now()
		c.host.AskForCheckpoint()
	}
}

// expireReleased asks for the checkpoint at which released history expires, if no write will bring one.
func (c *coordinator) expireReleased() {
	stored := c.host.Stored()
	idle := stored.Checkpoint.Last >= stored.Position && !stored.Checkpointing
	if idle && stored.Settings.Archive.Released() >= stored.Oldest && c.host.Now() >= c.expireAt {
		c.expireAt = c.host.Now() + silenceIntervals*c.config.Interval
		c.host.AskForCheckpoint()
	}
}

// dueForRelease returns the last position that only lacks a release to expire, or zero.
func (c *coordinator) dueForRelease() storage.Position {
	if due := c.store.DueForRelease(c.host.LogAge()); due > c.host.Stored().Settings.Archive.Released() {
		return due
	}
	return 0
}

func (c *coordinator) auditDue() bool { return c.scrubBehind || c.host.Now() >= c.auditAt }

func (c *coordinator) batchDue() bool {
	stored := c.host.Stored()
	progress, newest := &stored.Settings.Archive.Progress, &stored.Checkpoint
	hasSegments := newest.Last >= max(progress.Through+1, stored.Oldest)
	return hasSegments || c.dueForRelease() != 0 || c.config.snapshotDue(progress, newest.Base, stored.Settings.Version)
}

// assign begins a task. A verifier is never the replica that has just uploaded.
func (c *coordinator) assign(next stage, batch Batch) {
	var excluded vsr.SlotSet
	if next == verifying {
		excluded = vsr.SetOf(c.order.Worker)
	}
	candidates := c.host.FitPeers() &^ excluded
	if candidates == 0 || c.failures >= failuresBeforePrimary {
		candidates |= vsr.SetOf(c.host.State().Slot) &^ excluded
	}
	if candidates == 0 {
		c.fail("no other replica is fit to verify its upload")
		return
	}
	if candidates&c.usual[next] != 0 {
		candidates = c.usual[next]
	}
	worker := vsr.Slot(candidates.Ints()[c.config.Rand.IntN(candidates.Len())])
	c.usual[next] = vsr.SetOf(worker)
	c.order = Message{Task: c.config.Rand.Uint64() | 1, Stage: next, Worker: worker, Progress: c.order.Progress, Batch: batch, Problem: c.order.Problem}
	c.order.Due, c.order.Age = c.dueForRelease(), c.host.LogAge()
	c.repeatAt, c.heardAt, c.advancedAt = c.host.Now(), c.host.Now(), c.host.Now()
}

func (c *coordinator) onReply(from vsr.Slot, m Message) {
	if c.order.Stage == idle || m.Task != c.order.Task || from != c.order.Worker {
		return
	}
	c.heardAt = c.host.Now()
	if m.BytesDone > c.order.BytesDone {
		c.order.BytesDone, c.order.Bytes, c.advancedAt = m.BytesDone, m.Bytes, c.host.Now()
	}
	if m.Done && c.order.Stage == uploading {
		c.scrubBehind = m.ScrubBehind
	}
	switch {
	case !m.Done:
	case m.Problem != "":
		c.fail(m.Problem)
	case c.order.Stage == verifying:
		c.verified, c.auditAt = m.Progress.Encode(), c.host.Now()+c.config.CheckpointAfter
		c.rest(0)
	case m.Progress.Serial != 0:
		if c.order.Progress.Mark != 0 {
			c.host.LogEvent("the bucket has lost objects, which will be uploaded again", "after_position", m.Progress.Through)
		}
		c.verified = m.Progress.Encode()
		c.rest(0)
	case m.Batch == Batch{} && (m.Note.Released != 0 || m.ScrubBehind || !c.batchDue()): // only an audit was due
		c.order.Problem, c.failures, c.auditAt = "", 0, c.host.Now()+c.config.CheckpointAfter
		c.rest(0)
	case m.Batch == Batch{}:
		c.rest(1) // the uploader's checkpoint is not confirmed yet
		c.usual[uploading] = 0
	default:
		c.assign(verifying, m.Batch)
		c.order.Note = m.Note
	}
	if m.Done && m.Note != (statemachine.ArchiveNote{}) {
		c.commitNote(m.Note)
	}
	if m.Done && m.Backfill != "" {
		c.host.LogEvent("the log takes in hashes of old archived history")
		c.host.Probe("archive: old hashes are filled in")
		// The next audit goes on from the entry's checkpoint, or makes the same backfill again.
		c.host.Commit([]byte(m.Backfill), func(error) {})
		c.auditAt = c.host.Now() + silenceIntervals*c.config.Interval
	}
}

// commitNote proposes a note once. If that fails, the next uploader makes another.
func (c *coordinator) commitNote(note statemachine.ArchiveNote) {
	c.committing = true
	c.host.Commit(note.Encode(), func(err error) {
		c.committing = false
		if err != nil && c.order.Stage == verifying && c.order.Note == note {
			c.rest(1)
		}
	})
}

func (c *coordinator) rest(intervals int) {
	c.order = Message{Progress: c.order.Progress, Problem: c.order.Problem}
	c.resumeAt = c.host.Now() + time.Duration(intervals)*c.config.Interval
}

// fail gives up the batch. Either replica may be at fault, so the next attempt chooses both afresh.
func (c *coordinator) fail(problem string) {
	verb := map[stage]string{uploading: "upload", verifying: "verify an upload"}[c.order.Stage]
	c.host.Probe("archive: a replica fails to " + verb)
	c.order.Problem = clip(fmt.Sprintf("replica %d could not %s: %s", c.order.Worker, verb, problem))
	if c.failures == 0 {
		c.host.LogEvent("archiving has failed, and will be tried again", "because", c.order.Problem)
	}
	c.rest(min(1<<min(c.failures, maxBackoffIntervals), maxBackoffIntervals))
	c.failures++
	clear(c.usual[:])
}

func clip(problem string) string { return problem[:min(len(problem), maxProblemBytes)] }
