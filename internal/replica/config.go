package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/archiver"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// An Env is the world around a replica. No method may block.
type Env interface {
	work.Runner
	work.Prioritizer
	// Now reads a monotonic clock, and Wall reads the time of day.
	Now() time.Duration
	Wall() time.Time
	// Each of these three sends its parts as one frame, or drops the frame. Frames sent by one
	// method never wait behind frames sent by another. A frame whose last part is empty is delivered
	// as soon as its own bytes have arrived; any other may also wait for some of the bytes behind it.
	// The parts' bytes are never changed afterwards, but the list of parts may be reused.
	Send(to vsr.Slot, parts ...[]byte)
	SendUrgent(to vsr.Slot, parts ...[]byte)
	SendBulk(to vsr.Slot, parts ...[]byte)
	// Pace limits the rate of bulk frames to a peer; zero lifts the limit.
	Pace(to vsr.Slot, bytesPerSecond int64)
}

// Config says which replica to be. Tuning fields that are zero take their defaults.
type Config struct {
	Cluster string
	Slot    vsr.Slot

	// These three are as the cluster file lists them. They found the cluster, and help to find it.
	// The true membership is in the log.
	Sites    []string // by slot
	Standbys vsr.SlotSet
	Unlisted vsr.SlotSet // the slots below len(Sites) that the file skips

	Release   *statemachine.Release // the cluster versions that this build can run; by default, those of this program
	BuildName string                // for status

	TimeAsleep func() time.Duration // see [clock.Clock.SetSleepTimer]; may be nil

	FS     vfs.FS
	Rand   *rand.Rand        // must be seeded differently in every process
	Logger *slog.Logger      // may be nil
	Probe  func(name string) // told when a rare branch is reached; may be nil

	// Certificates, if set, says which replicas a list of revocations would cut off.
	Certificates Certificates

	// WatermarkFS and WatermarkName say where the watermark is kept. That must be outside FS.
	// With a nil WatermarkFS there is no watermark, and the disk is never vouched for.
	WatermarkFS   vfs.FS
	WatermarkName string
	// WatermarkCannotVouch is [vsr.Config.WatermarkCannotVouch].
	WatermarkCannotVouch bool
	// AwaitWatermark, if set, runs the first read of the watermark, and returns false if it has
	// given up waiting for that read. The watermark then counts as missing.
	AwaitWatermark func(read func()) (ended bool)

	Protocol vsr.Tuning
	Flow     flow.Tuning   // Open fills in Tick
	Progress health.Tuning // by default, the one that suits Flow
	Log      wal.Options
	Store    statemachine.Options
	Rebuild  rebuild.Config  // Open fills in Self, Sites and Repairs
	Archive  archiver.Config // Open fills in Cluster, Rand and ScrubPeriod

	// ScrubPeriod is the time in which all stored data is reread in search of corruption. Default 24 h.
	ScrubPeriod time.Duration
	// ScrubBytesPerSecond is the least rate of that reading. Default 8 MiB/s.
	ScrubBytesPerSecond int64
	// ScrubPause is the pause between rounds of scrubbing. Default 10 s.
	ScrubPause time.Duration

	// StallAfter is how long this replica's own work may stand still before that counts as a stall. It is
	// the unit of the timers that have nothing to do with failover or with queues. Default 400 ms.
	StallAfter time.Duration

	// SpaceMarginBytes is [headroom.Needs.MarginBytes]. Default 8 MiB.
	SpaceMarginBytes int64

	// VerifyInterval is the longest that the accounts in memory go without a check of their
	// checksum. Every checkpoint checks it too, and at full load checkpoints come sooner. Default 30 s.
	VerifyInterval time.Duration
}
