package rebuild

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// noCheckpoint is the zero Checkpoint.
var noCheckpoint storage.Checkpoint

// A copyPhase is the step that a [checkpointCopy] has reached.
type copyPhase uint8

const (
	idle             copyPhase = iota // there is no target
	fetchingManifest                  // the target's manifest is being downloaded
	planning                          // a job is reading the manifest, to list the target's blobs
	copyingSegments                   // the segments are being downloaded, and a newer checkpoint may replace the target
	copyingState                      // the target is pinned, and all its remaining blobs are being downloaded; status calls this "checkpoint"
	installing                        // the host is installing the target
)

// copyTransitions lists the phases that may follow each phase, and when.
//
// A copy "changes target" when a newer checkpoint appears, or when the target can no longer be
// had. It is "abandoned" when the log has overtaken it, when no peer has anything to copy,
// or when the target is on another branch of the log.
var copyTransitions = [...][]copyPhase{
	idle: {
		fetchingManifest, // only a checkpoint can help this replica
	},
	fetchingManifest: {
		planning,         // the manifest is on the disk
		fetchingManifest, // the copy changes target
		idle,             // the copy is abandoned
	},
	planning: {
		copyingState,     // the target is pinned, or only the latest segments are missing
		copyingSegments,  // otherwise
		fetchingManifest, // the manifest could not be read
	},
	copyingSegments: {
		copyingState,     // all the segments are on the disk, or the copy pins early
		fetchingManifest, // the copy changes target, or a copied blob is corrupt
		idle,             // the copy is abandoned
	},
	copyingState: {
		installing,       // every blob is on the disk, and every segment is indexed
		fetchingManifest, // the copy changes target, or a copied blob is corrupt
		idle,             // the copy is abandoned
	},
	installing: {
		idle,         // the install succeeded
		copyingState, // the install failed
	},
}

// A checkpointCopy is the state machine that brings the store up to a peer's checkpoint, which
// is called the target. It can finish however long it takes, and however many checkpoints
// come and go meanwhile, although donors keep almost nothing back for it.
//
// At first the copy follows the latest checkpoint. It makes each new checkpoint its target, and
// copies only the blobs that checkpoints share: the accounts' fixed attributes, and the segments,
// newest first. A change of target wastes nothing, since a blob that has been copied either
// belongs to the new target too, or has expired.
//
// Once only the latest segments are missing, the copy pins its target: it stops following newer
// checkpoints. It asks the donors for a lease, so that they keep the target's files, and copies
// the balances (the plan's State). Meanwhile the [logPull] stages the log that follows the
// target, so donors are free to trim that log. If the target or its log becomes unavailable all
// the same, the copy goes back to following the latest checkpoint. A copy may also pin its target while
// it is still far behind: see pin.go.
//
// Invariants: in copyingSegments, pinned is false. In copyingState and installing, pinned is
// true. In those three phases, planned equals target.
type checkpointCopy struct {
	phase  copyPhase
	target storage.Checkpoint
	pinned bool // the copy means to install the target, and no longer follows the latest checkpoint
	// pinnedEarly says that the target was pinned from far behind. A fresh checkpoint would then
	// save little, and only cost time that the copy may need to keep up with its target.
	pinnedEarly bool

	// After a change of target, downloads go on under the old plan until the new plan is ready.
	plan    copyPlan           // the blobs of the planned checkpoint
	planned storage.Checkpoint // the latest target whose manifest has been read, or noCheckpoint
	trail   trail              // how far the copy was behind, a short while ago
	growth  backlogGrowth

	lostTarget     bool // a target has become unavailable since the plan was made
	everLostTarget bool // that has happened during this copy, so even a target that isn't pinned is leased

	tightDonors vsr.SlotSet // the donors that had no room for a lost target's segments; emptied once one of them has room

	// A replica that installs an old checkpoint then has much log to execute. So shortly before
	// the copy pins its target, it asks the primary, once, for a new checkpoint.
	requestedAt    time.Duration // when the copy began to ask; zero if it hasn't
	requestedAfter vsr.Index     // the planned checkpoint's index at requestedAt

	// The replica's old segments before releaseBefore can be deleted, once a quorum of peers
	// has a checkpoint at or after releaseAt. See releaseExpiredSegments.
	releaseBefore storage.Position
	releaseAt     vsr.Index // zero if no release is waiting
	releasedFor   vsr.Index // the latest releaseAt that has cost the replica some of its own history, or zero

	indexer indexer
}

// enter moves the copy to another phase.
func (c *checkpointCopy) enter(next copyPhase) {
	if !slices.Contains(copyTransitions[c.phase], next) {
		panic(fmt.Sprintf("rebuild: a copy can't go from phase %d to phase %d", c.phase, next))
	}
	c.phase = next
}

// reset makes the copy idle. Indexing jobs may still be running.
func (c *checkpointCopy) reset() {
	c.enter(idle)
	*c = checkpointCopy{indexer: indexer{running: c.indexer.running}}
}

func (c *checkpointCopy) active() bool { return c.phase != idle }

// donorsLackRoom reports whether a pin would be lost again, because the donors would not keep its segments.
func (c *checkpointCopy) donorsLackRoom() bool { return c.tightDonors != 0 }

// awaitsPlan reports whether the target's manifest has yet to be read.
func (c *checkpointCopy) awaitsPlan() bool { return c.phase == fetchingManifest || c.phase == planning }

// final reports whether the plan is for the pinned target, which is installed unless it becomes unavailable.
func (c *checkpointCopy) final() bool { return c.phase == copyingState || c.phase == installing }

// hasPlan reports whether the manifest of this target, or of an earlier target, has been read.
func (c *checkpointCopy) hasPlan() bool { return c.planned != noCheckpoint }

// hasSegments reports whether all the plan's segments are known to be on the disk.
func (c *checkpointCopy) hasSegments() bool { return len(c.plan.missing) == 0 }

// lease returns the checkpoint that donors are asked to keep, or noCheckpoint.
func (c *checkpointCopy) lease() storage.Checkpoint {
	if (c.pinned || c.everLostTarget) && c.phase != installing {
		return c.target
	}
	return noCheckpoint
}

// wantedBlobs lists the blobs that the copy needs in its present phase, most urgent first, as far as
// the plan has queued its segments. The list may include blobs that are already on the disk.
func (c *checkpointCopy) wantedBlobs() (refs []blob.Ref) {
	if c.awaitsPlan() {
		refs = append(refs, c.target.Manifest)
	}
	var state []blob.Ref
	if c.wantsState() {
		state = c.plan.State
	}
	segments := c.plan.missing[:c.plan.queued]
	return slices.Concat(refs, c.plan.Shared, segments, state)
}

// wantsState reports whether the plan's State belongs in the download queue.
func (c *checkpointCopy) wantsState() bool { return c.final() && c.plan.allQueued() }

// onDownloaded notes a complete blob for the next indexing job. If the blob is a segment that
// is still in memory, the job won't have to read it back.
func (c *checkpointCopy) onDownloaded(d *download) {
	x := &c.indexer
	x.due = true
	contents := d.contents()
	if contents != nil && len(x.inMemory) < storage.MaxIndexers && c.plan.hasSegment(d.ref) {
		if x.inMemory == nil {
			x.inMemory = storage.InMemorySegments{}
		}
		x.inMemory[d.ref] = contents
	}
}

// maxUnindexed is how many segments may wait to be indexed before the copy pauses. Running
// further ahead would not end the copy sooner. It would only load the donors, and make the
// receiver stage the log for as long as the indexing took.
const maxUnindexed = 12

// An indexer tracks the jobs that add the copied segments' ids to the id index. They run
// alongside the downloads, from the first plan until the install begins.
type indexer struct {
	running  int                      // the jobs that are under way
	due      bool                     // there may be a segment that no job has covered
	backlog  int                      // the segments that were waiting when the last finished job began
	inMemory storage.InMemorySegments // the contents of new segments, for the next job
}

// backlogged reports whether the copy should wait for the indexing. The backlog counts only
// while a job is running, because the last job of an abandoned copy leaves a stale count behind.
func (x *indexer) backlogged() bool { return x.running > 0 && x.backlog > maxUnindexed }
