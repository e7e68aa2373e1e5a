package health

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// maxNameBytes bounds the name of a role, a phase, a fault or a disk's state in a beacon.
const maxNameBytes = 32

// A Beacon is the status message that every replica sends to each peer several times a second.
// The protocol's safety does not depend on beacons: they never count as a vote or an acknowledgement.
type Beacon struct {
	// Sent is by the sender's monotonic clock. It travels in the frame's header, and the recipient fills it in.
	Sent time.Duration
	// Echo is the last Sent that the sender had from the recipient, plus the time since that beacon
	// arrived. The recipient subtracts it from its clock to get a round trip. Zero means none.
	Echo time.Duration
	// EchoOf names the incarnation whose Sent is echoed. Another process's monotonic clock has another
	// origin, so its echo measures nothing.
	EchoOf Fingerprint

	Role      status.Role
	Eligible  bool          // the sender could take over as primary at once
	QuorumRTT time.Duration // the sender's round trip to its nearest quorum
	BadLinks  vsr.SlotSet   // see [Monitor.BadLinks]
	Voteless  vsr.SlotSet   // see [Monitor.Voteless]
	Unproven  Unproven
	Loaded    bool        // see [Monitor.LoadedBy]
	Standbys  vsr.SlotSet // see [Monitor.ReachedStandbys]

	Applied     vsr.Index       // the last entry that the sender has executed
	Position    ledger.Position // the last operation that it has executed
	Backlogged  bool            // some of what it has executed is waiting to be flushed or compacted
	Diverged    bool            // it is repairing its state, and may be unable to confirm any answer
	Hashes      HashSamples     // of its running state hash
	Checkpoints HashSamples     // of its checkpoints' manifests
	// OldCheckpoint confirms the latest checkpoint of a recipient that lags. See [Comparison.Answer].
	OldCheckpoint HashSample

	Build       status.Build
	Replication ReplicationReport
	Progress    ProgressReport
	Space       SpaceReport
	Rebuild     *status.Rebuild // its progress while it is being rebuilt, so that any replica can show it
	Revocations RevocationDigest
	// Directory is the encoded directory of replicas as of Applied. It is sent only to a peer that may have an older one.
	Directory string
}

// Unproven is [status.Unproven], as a beacon carries it.
type Unproven struct {
	Links, Backlogs vsr.SlotSet
	Execution       bool
}

// A Fingerprint is a short hash of an incarnation. A whole incarnation in each beacon would take 3% of
// the thinnest link over which a primary can be elected.
type Fingerprint uint32

// FingerprintOf returns an incarnation's fingerprint, which is not zero, and takes four bytes to send.
func FingerprintOf(i vsr.Incarnation) Fingerprint { return Fingerprint(1 + i%(1<<28-1)) }

// A SpaceReport is what a replica tells its peers about its disk.
type SpaceReport struct {
	status.Disk
	Through  vsr.Index // the last entry that the figures include
	Refusing bool      // the replica refuses writes for lack of space
	// RefusingUndated says that the replica refuses new ids that are not UUIDv7.
	RefusingUndated bool
}

// A RevocationDigest tells peers which list of revoked certificates a replica enforces.
type RevocationDigest struct {
	SettingsVersion uint64
	ListHash        uint64
}

// Walk encodes or decodes the message.
func (m *Beacon) Walk(c *wire.Codec) {
	wire.Number(c, 2, &m.Echo)
	wire.String(c, 3, &m.Role, maxNameBytes)
	c.Bool(4, &m.Eligible)
	wire.Number(c, 5, &m.QuorumRTT)
	wire.Number(c, 6, &m.Applied)
	wire.Number(c, 7, &m.Position)
	c.Bool(8, &m.Backlogged)
	m.Hashes.Latest.walk(c, 9)
	m.Hashes.Confirmed.walk(c, 10)
	m.Checkpoints.Latest.walk(c, 11)
	m.Checkpoints.Confirmed.walk(c, 12)
	c.Record(13, func() { m.Replication.walk(c) })
	c.Record(14, func() { m.Progress.walk(c) })
	c.Record(15, func() { m.Space.walk(c) })
	wire.Number(c, 16, &m.Revocations.SettingsVersion)
	wire.Number(c, 17, &m.Revocations.ListHash)
	wire.String(c, 18, &m.Directory, math.MaxInt)
	rebuilding := m.Rebuild != nil
	c.Bool(19, &rebuilding)
	if rebuilding && c.Decoding() {
		m.Rebuild = new(status.Rebuild)
	}
	if rebuilding {
		c.Record(20, func() { walkRebuild(c, m.Rebuild) })
	}
	wire.String(c, 21, &m.Build.Name, math.MaxInt)
	wire.Number(c, 22, &m.Build.Oldest)
	wire.Number(c, 23, &m.Build.Newest)
	wire.Number(c, 29, &m.EchoOf)
	wire.Number(c, 30, &m.BadLinks)
	c.Bool(33, &m.Diverged)
	wire.Number(c, 40, &m.Standbys)
	wire.Number(c, 41, &m.Unproven.Links)
	wire.Number(c, 42, &m.Unproven.Backlogs)
	c.Bool(43, &m.Unproven.Execution)
	c.Bool(44, &m.Loaded)
	m.OldCheckpoint.walk(c, 50)
	wire.Number(c, 55, &m.Voteless)
	c.End()
}

func (s *HashSample) walk(c *wire.Codec, field int) {
	c.Record(field, func() {
		wire.Number(c, 1, &s.Index)
		wire.Number(c, 2, &s.Hash)
		wire.Number(c, 3, &s.Position)
		wire.Number(c, 4, &s.Branch)
	})
}

func (m *SpaceReport) walk(c *wire.Codec) {
	wire.String(c, 1, &m.State, maxNameBytes)
	c.Bool(2, &m.Refusing)
	wire.Number(c, 3, &m.TotalBytes)
	wire.Number(c, 4, &m.FreeBytes)
	wire.Number(c, 5, &m.BallastBytes)
	wire.Number(c, 6, &m.HeadroomBytes)
	wire.Number(c, 7, &m.TimeUntilFull)
	wire.Number(c, 8, &m.Through)
	c.Bool(9, &m.Crowded)
	c.Bool(10, &m.RefusingUndated)
	c.Bool(11, &m.ShortOfInodes)
}

func walkRebuild(c *wire.Codec, p *status.Rebuild) {
	wire.String(c, 1, &p.Phase, maxNameBytes)
	c.Bool(2, &p.FallingBehind)
	wire.Number(c, 3, &p.BytesDone)
	wire.Number(c, 4, &p.BytesLeft)
	wire.Number(c, 5, &p.BytesPerSecond)
	wire.Number(c, 6, &p.TimeLeft)
	wire.List(c, 7, &p.BytesByDonor, vsr.MaxSlots, func(field int, bytes *int64) { wire.Number(c, field, bytes) })
	wire.Number(c, 8, &p.BytesFromArchive)
	wire.Number(c, 9, &p.MaxLogRate)
}
