// Package archiver copies a cluster's history to its archive, one batch at a time:
//
//  1. The primary has a follower upload the blobs of the next segments, and of a snapshot if one is due.
//     That follower first reads back the old segments that are due to expire.
//  2. The primary commits a [statemachine.ArchiveNote], which announces the new segments and lets the old ones expire.
//  3. The primary has a second replica read the new blobs back, and write their descriptors.
//  4. The primary commits the new [statemachine.ArchiveProgress].
//
// Every step is idempotent, so any failure is handled by beginning the batch again, with other replicas.
// Its jobs touch the bucket only on [work.Archive], and nothing else waits for that lane.
//
// coordinator.go is the primary's part, worker.go runs a task, and batch.go has the two tasks themselves.
// backfill.go gives the log the hashes of history from before cluster version 7.
// audit.go checks that the bucket still holds what the log says, and scrub.go reads its old blobs again. restorable.go says when a snapshot counts.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A Host is the replica as an [Archiver] sees it.
type Host interface {
	loop.Loop
	Background() *background.Scheduler
	Send(to vsr.Slot, m Message)
	// FitPeers returns the other replicas that are reachable, seated and sound.
	FitPeers() vsr.SlotSet
	LogAge() time.Duration
	AskForCheckpoint()
	// Commit proposes an entry of [vsr.KindArchive].
	Commit(body []byte, done func(error))
}

// A Store is the part of [statemachine.Machine] that an [Archiver] uses.
type Store interface {
	Storage() *storage.Store
	UnarchivedBytes() int64
	RemembersArchives() bool
	Past() statemachine.Past
	LookupScoped([]ledger.ScopedID) ([]*ledger.Record, ledger.Position, error)
	DueForRelease(age time.Duration) storage.Position
}

// BacklogStreams is a server's [Config.Streams]. journal/archive-in-batches.md has the measurements.
const BacklogStreams = 4

// Config connects an [Archiver] to buckets. Tuning fields that are zero take their defaults.
type Config struct {
	Cluster string
	Rand    *rand.Rand
	Open    func(url string) (bucket.Bucket, error)
	// Sleep pauses a job, to pace a transfer. If it is nil, jobs use no real clock: transfers are not paced, and checks have no timeout.
	Sleep func(time.Duration)
	// Streams is how many blobs of a backlog move side by side. Zero is one, which keeps a job on one goroutine.
	Streams int

	// Interval is how often the primary repeats its order, and the unit of its timeouts. Default 200 ms.
	Interval time.Duration
	// CheckpointAfter is how long a write waits for a checkpoint, which seals it, before one is asked for. Default 1 min.
	CheckpointAfter time.Duration
	// SnapshotInterval is the span of the log's age that a restore may have to redo. Default 1 h.
	SnapshotInterval time.Duration
	// ScrubPeriod is the span of the log's age in which all that a restore needs is read again. Default 24 h.
	ScrubPeriod time.Duration
}

// An Archiver is one replica's part in archiving. It is idle, and sends nothing, while the log names no archive.
type Archiver struct {
	host        Host
	store       Store
	buckets     *buckets
	coordinator coordinator
	worker      worker
	stop        context.CancelFunc // ends the worker's lifetime

	heard Message // the primary's latest order, for status
	// The record after position caughtUpAt was written after the log had reached caughtUpAge.
	caughtUpAt  storage.Position
	caughtUpAge time.Duration
}

// New returns an Archiver that has no task.
func New(host Host, config Config, store Store) *Archiver {
	config.Interval = cmp.Or(config.Interval, 200*time.Millisecond)
	config.CheckpointAfter = cmp.Or(config.CheckpointAfter, time.Minute)
	config.SnapshotInterval = cmp.Or(config.SnapshotInterval, time.Hour)
	config.ScrubPeriod = cmp.Or(config.ScrubPeriod, 24*time.Hour)
	a := &Archiver{host: host, store: store, buckets: &buckets{open: config.Open}}
	a.coordinator = coordinator{host: host, store: store, config: config, send: a.send}
	a.worker = worker{host: host, config: config, send: a.send, store: store, buckets: a.buckets}
	a.worker.lifetime, a.stop = context.WithCancel(context.Background())
	return a
}

func (a *Archiver) send(to vsr.Slot, m Message) {
	if to == a.host.State().Slot {
		a.Receive(to, m)
	} else {
		a.host.Send(to, m)
	}
}

// Receive handles a message from a replica of the same log.
func (a *Archiver) Receive(from vsr.Slot, m Message) {
	if m.Reply {
		a.coordinator.onReply(from, m)
	} else if from == a.host.State().Primary {
		a.heard = m
		a.worker.onOrder(from, m)
	}
}

// Tick runs the timers.
func (a *Archiver) Tick() {
	stored := a.host.Stored()
	if through := stored.Settings.Archive.Progress.Through; through >= stored.Position {
		a.caughtUpAt, a.caughtUpAge = through, a.host.LogAge()
	} else if through != a.caughtUpAt {
		a.caughtUpAge = 0
	}
	a.coordinator.tick()
	a.worker.tick()
}

// Stop cancels this replica's task for good, so that a bucket that hangs does not delay a shutdown.
func (a *Archiver) Stop() { a.stop() }

// Lifetime returns a context that Stop ends, for any other request to the bucket. It may be called from any goroutine.
func (a *Archiver) Lifetime() context.Context { return a.worker.lifetime }

// Bucket returns the bucket at a URL. It may be called from any goroutine but the loop's.
func (a *Archiver) Bucket(url string) (bucket.Bucket, error) { return a.buckets.get(url) }

// Describe returns the archive's status, or nil if the log names no archive.
func (a *Archiver) Describe() *status.Archive {
	settings := &a.host.Stored().Settings.Archive
	if settings.URL == "" {
		return nil
	}
	progress := &settings.Progress
	out := &status.Archive{
		URL: settings.URL, Through: uint64(progress.Through), SkipThrough: uint64(settings.SkipThrough), LagBytes: a.store.UnarchivedBytes(),
		Restorable: progress.Snapshot.Entry != 0, SnapshotPosition: uint64(progress.Snapshot.Position), Problem: a.heard.Problem,
		SnapshotEntry: uint64(progress.Snapshot.Entry), Checkpointing: a.host.Stored().Checkpointing,
		OwnThrough: uint64(settings.VerifiedIn(progress.Mark)), Expired: uint64(a.host.Stored().Oldest - 1), Anchor: settings.AnchorIn(progress.Mark),
	}
	if out.LagBytes > 0 {
		out.Lag = max(a.host.LogAge()-max(a.caughtUpAge, progress.ThroughAge), 0)
	}
	if a.heard.Stage != idle {
		out.Task = &status.ArchiveTask{Replica: int(a.heard.Worker), Verifying: a.heard.Stage == verifying, BytesDone: a.heard.BytesDone, Bytes: a.heard.Bytes}
	}
	return out
}

// buckets keeps the bucket that was opened last, and so its connections.
type buckets struct {
	open func(url string) (bucket.Bucket, error)

	mu     sync.Mutex
	url    string
	opened bucket.Bucket
}

func (b *buckets) get(url string) (bucket.Bucket, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil {
		return nil, errors.New("this replica has no access to buckets")
	}
	if b.opened == nil || b.url != url {
		opened, err := b.open(url)
		if err != nil {
			return nil, err
		}
		b.url, b.opened = url, opened
	}
	return b.opened, nil
}

// forget makes the next call of get read the credentials again, which may have been renewed.
func (b *buckets) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.opened = nil
}
