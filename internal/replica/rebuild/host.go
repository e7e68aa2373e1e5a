package rebuild

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
)

// A Host is the replica that an [Agent] runs in.
type Host interface {
	work.Runner
	// Send and SendBulk may lose, repeat or reorder messages. The host makes sure that
	// messages pass only between replicas of the same log.
	Send(to vsr.Slot, parts ...[]byte)
	SendBulk(to vsr.Slot, parts ...[]byte)
	// Pace sets how fast bulk messages leave for a peer. Zero is no limit.
	Pace(to vsr.Slot, bytesPerSecond int64)
	// RelyOn reports whether the entries and checkpoints of a message's sender may be copied: see [vsr.Replica.RelyOn].
	RelyOn(donor vsr.Sender) bool
	// Learn takes consecutive committed entries that continue or overlap Local.Commit.
	// Every later Local.Commit must include those entries, unless Learn returns [storage.ErrReplaced].
	Learn(committed []*vsr.Entry) error
	// Contradicted says that a donor's history is another branch of the log than this replica's.
	Contradicted(donor vsr.Slot)
	// CaughtUp says that the donors had no more entries, so the primary may push from here on.
	CaughtUp()
	// Install installs a checkpoint whose blobs are all on the disk, and moves the log to it.
	Install(c storage.Checkpoint, done func(error))
	// Checkpoint asks the cluster to make a checkpoint. It is called only on a primary.
	Checkpoint()
	// Lists returns the replica's posting lists.
	Lists() *postings.Index
	// Fail stops the process.
	Fail(error)
	// Probe notes that a rare path was reached.
	Probe(name string)
}

// A Store holds the replica's checkpoints and blobs.
type Store interface {
	DonorStore
	ReceiverStore
}

// A DonorStore is what a [Donor] needs of the store.
type DonorStore interface {
	Blobs() *blob.Store
	// Lend keeps a checkpoint's state and so many of its newest segments on the disk, until the next call, and
	// across a restart. It keeps nothing, and returns false, if the checkpoint has gone.
	Lend(c storage.Checkpoint, segments int) bool
}

// A ReceiverStore is what a [Receiver] needs of the store.
type ReceiverStore interface {
	Blobs() *blob.Store
	// Damaged lists the blobs that need repair.
	Damaged() []blob.Ref
	// BeginInstall makes a checkpoint the target of the copy, and lists its blobs. The
	// checkpoint's manifest must be on the disk.
	BeginInstall(storage.Checkpoint) (storage.Plan, error)
	// ReleaseBefore allows the replica's old segments before a position to be deleted.
	ReleaseBefore(before storage.Position)
	// IndexCopied indexes the ids of some copied segments, and returns how many segments were waiting.
	IndexCopied(storage.InMemorySegments) (waiting int, err error)
	// AbortInstall forgets the target of the copy.
	AbortInstall()
}

// A Log is what a [Donor] needs of the write-ahead log.
type Log interface {
	First() vsr.Index
	Last() vsr.Index
	// After returns the number of entries after an index, and their total size.
	After(vsr.Index) (entries, bytes int64)
	Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error)
}

// Local is the replica's own condition. The host supplies it with every tick and every message.
type Local struct {
	Log vsr.LogID // the log that the replica belongs to; while it is zero, nothing is fetched
	// Membership is the cluster as the replica's log shows it.
	Membership vsr.Membership
	Commit     vsr.Index // the last entry that the replica holds and knows to be committed
	CommitView vsr.View  // that entry's view
	// ReadableThrough is the last entry that is both committed and durable in the log.
	// Between that entry and Commit, the disk may still hold older entries that were never committed.
	ReadableThrough vsr.Index
	Store           StoreState
	// Version is the highest cluster version of which the replica may store a checkpoint.
	Version vsr.Version

	MustPull bool // the replica must pull the log
	Blocked  bool // execution can't go on without a repair or a newer checkpoint
	HasRoom  bool // Host.Learn can take more entries
	Leading  bool // the replica is the primary, or will be once its peers have caught up
	// HasArchive says that the newest settings that the replica knows of name an archive.
	HasArchive bool
	// DiskFull says that there is no space to copy anything but a manifest.
	DiskFull bool
	// DiskShort says that the disk is low or full.
	DiskShort bool
	// DiskTight says that the disk has no room to spare for segments that have expired. It is set well before DiskShort.
	DiskTight bool
	// DiskFreeBytes is the disk's free space. It matters only while DiskFull is set.
	DiskFreeBytes int64
	// Diverged says that the replica's state is being repaired. What the replica serves is still
	// sound, since it is all confirmed or committed, but peers should prefer other donors.
	Diverged bool
	// RolledBack says that the repair has taken records out of the store, and that executing the log can bring them back.
	RolledBack bool
	// StandingUnstored keeps a checkpoint from being installed: see [vsr.State].
	StandingUnstored bool
	// OutsideQuorum says that the replica is so far from the primary that commits don't wait for it.
	OutsideQuorum bool

	// AppendedBytes is the total size of all entries appended so far.
	AppendedBytes int64
	// CommitLatency is the worst latency of a commit since the last tick, or zero if there was no commit.
	CommitLatency time.Duration
}

// StoreState is the condition of the replica's [Store].
type StoreState struct {
	Applied    vsr.Index        // the last entry executed
	Oldest     storage.Position // the first position that is retained
	Last       storage.Position // the last position that has been executed
	HasHistory bool             // at least one operation has been executed
	Damaged    int              // the number of blobs that need repair

	Checkpoint      storage.Checkpoint // the newest checkpoint that peers may copy
	Checkpointing   bool               // a checkpoint is being written, or the thinning that it began is unfinished
	SinceCheckpoint int64              // bytes of log executed since the last checkpoint
	CheckpointBytes int64              // bytes of log between regular checkpoints

	// IndexCrowded is backpressure from the id index, whose compaction is behind the copy. The copy's
	// window of segments then stands still. While the cluster takes writes, the install waits too, until a
	// look-up costs about what it will in the long run.
	IndexCrowded      bool
	IndexBacklogBytes int64 // what that compaction must still write
}

// Config sets up an Agent. Zero sizes and times take the defaults.
type Config struct {
	Self  vsr.Slot
	Sites []string // each replica's site, by slot, until [Agent.SetPeers] says otherwise

	// MaxRate bounds what this replica fetches, and separately what it serves, in bytes a
	// second. By default there is no bound. MaxRate overrides MinRate.
	// See Rebuild.MaxRate in internal/server/config for when to set it.
	MaxRate int64
	// MinRate is how much faster than the log's growth a copy may always run, in bytes a second.
	MinRate int64
	// Unthrottled turns off all rate control except MaxRate.
	// Off by default: see Rebuild.Unthrottled in internal/server/config.
	Unthrottled bool

	// Timeout is the shortest wait before a request is taken for lost.
	Timeout time.Duration
	// PollInterval is how often peers are asked what they hold, while anything is needed.
	PollInterval time.Duration
	// StageMemoryBytes is how much pulled log may wait in memory for a checkpoint to be
	// installed. The rest waits on the disk.
	StageMemoryBytes int64

	// ReadArchived reads a chunk from the archive, unverified, or the blob's table if the number is negative. It is
	// called from a job, and returns [blob.ErrMissing] if the archive has answered that it lacks the blob.
	ReadArchived func(ref blob.Ref, chunk int) ([]byte, error)

	// Repairs, if set, is told of each file that is repaired from a peer.
	Repairs *repair.Recorder
	// ReadGate keeps a donor's reads from filling its disk's queue. The simulator leaves it nil.
	ReadGate *ReadGate
	// Scheduler runs concurrent writes. A server leaves it nil.
	Scheduler work.Scheduler
}

func (c Config) withDefaults() Config {
	c.MinRate = cmp.Or(c.MinRate, 4<<20)
	c.Timeout = cmp.Or(c.Timeout, 250*time.Millisecond)
	c.PollInterval = cmp.Or(c.PollInterval, 100*time.Millisecond)
	c.StageMemoryBytes = cmp.Or(c.StageMemoryBytes, 64<<20)
	return c
}
