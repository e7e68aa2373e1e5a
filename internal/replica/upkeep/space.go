package upkeep

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

const (
	// A disk is measured at every tick once its room is less than this many headrooms.
	// With more room, it is measured as often as beacons are sent.
	nearlyFullHeadrooms = 8
	// longestExpiryGap is the most time between the checkpoints that let history expire by
	// age while writes are refused.
	longestExpiryGap = time.Minute
)

// Space is backpressure from disk space. It applies package headroom to a replica: it measures
// the disk, keeps the ballast file, and decides whether the cluster has room for new writes.
type Space struct {
	host     Host
	config   SpaceConfig
	protocol Protocol
	store    MeasuredStore
	log      *wal.Log
	copier   Copier
	peers    Peers
	outlook  *Outlook

	meter  spaceMeter
	gauge  headroom.Gauge
	trend  headroom.Trends
	report health.SpaceReport // what beacons say of this disk; its Refusing is the cluster's decision

	measuring         bool
	nextMeasurementAt time.Duration
	checkpoint        vsr.Index     // the entry of the latest checkpoint
	checkpointAt      time.Duration // when that checkpoint began
	nextExpiryAt      time.Duration // when a checkpoint may next be asked for, to let history expire
	ballastFailed     bool          // the ballast could not be set, and that has been logged

	surcharges headroom.Surcharges

	voters []headroom.Voter // scratch space for judge
}

// SpaceConfig describes the disk and the timers of a [Space].
type SpaceConfig struct {
	FS           vfs.FS
	LogFileBytes int64 // zero for the default
	MarginBytes  int64 // see [headroom.Needs]; zero for the default
	Heartbeat    time.Duration
	StallAfter   time.Duration // the unit of the timers that have nothing to do with failover
}

// Protocol is the part of [vsr.Replica] that disk space concerns.
type Protocol interface {
	After(vsr.Index) (entries, bytes int64)
	CommittedBase() vsr.Base
	SetShortOfSpace(vsr.SlotSet)
	SetDiskFull(bool)
}

// Peers is the part of [health.Monitor] that has the peers' reports of their disks.
type Peers interface {
	Peer(vsr.Slot) *health.Peer
	Reachable(now time.Duration, slot vsr.Slot) bool
}

// NewSpace returns a Space that has measured nothing yet. Call Open before Tick.
func NewSpace(outlook *Outlook, config SpaceConfig, protocol Protocol, store MeasuredStore, log *wal.Log, peers Peers) *Space {
	return &Space{
		host: outlook.host, config: config, protocol: protocol, store: store, log: log, copier: outlook.copier, peers: peers, outlook: outlook,
	}
}

// Gauge returns the state of this disk. The caller must not change it.
func (s *Space) Gauge() *headroom.Gauge { return &s.gauge }

// Report returns what beacons say of this disk. Its Refusing is the cluster's decision. The caller must not change it.
func (s *Space) Report() *health.SpaceReport { return &s.report }

// Open takes the first measurement, so that a replica never writes without knowing its free space.
func (s *Space) Open() error {
	s.meter = spaceMeter{
		fs: s.config.FS, store: s.store, logFileBytes: cmp.Or(s.config.LogFileBytes, wal.DefaultFileBytes),
		marginBytes: cmp.Or(s.config.MarginBytes, headroom.DefaultMarginBytes),
	}
	got, err := s.meter.measure(0, false)
	if err != nil {
		return fmt.Errorf("measure free space: %w", err)
	}
	s.onMeasurement(got)
	s.copier.Allow(0, got.needs.CopyLimit(got.Space))
	return nil
}

// Tick measures the disk if that is due, and acts on the latest measurement.
func (s *Space) Tick() {
	s.updateReport()
	s.protocol.SetShortOfSpace(s.host.State().Membership.Slots().Where(s.short))
	s.expireWithoutWrites()
	if s.gauge.Full() && s.host.State().Leading && s.host.HandOver("its disk is full") {
		s.host.Probe("primary with a full disk hands over")
	}
	if s.host.Now() >= s.nextMeasurementAt {
		s.startMeasurement()
	}
}

// OnLogWrite counts the entries that have just been accepted. A follower that catches up can take more
// than the margin between two ticks. If the entries may not fit beside the ballast, the disk is measured at once.
func (s *Space) OnLogWrite() {
	report := &s.report
	pendingBytes := s.updateFull()
	if report.BallastBytes > 0 && pendingBytes > report.FreeBytes-report.BallastBytes {
		s.startMeasurement()
	}
}

// updateFull decides whether the replica may take more entries. It returns the cost of those that the last measurement does not show.
func (s *Space) updateFull() (pendingBytes int64) {
	pendingBytes = s.costAfter(s.report.Through)
	s.gauge.UpdateFull(pendingBytes)
	s.protocol.SetDiskFull(s.gauge.Full())
	return pendingBytes
}

func (s *Space) startMeasurement() {
	if s.measuring {
		return
	}
	s.measuring = true
	if s.report.RoomBytes() > nearlyFullHeadrooms*s.report.HeadroomBytes {
		s.nextMeasurementAt = s.host.Now() + 2*s.config.Heartbeat
	}
	meter, pendingBytes := s.meter, s.costAfter(s.report.Through)
	copiedBytes := s.copier.StoredBytes()
	falling := s.gauge.FellSince(s.host.Now() - s.config.StallAfter)
	s.host.Go(work.Space, func() func() {
		// This comes first, or the measurement would make a new ballast in a directory that has been emptied.
		if err := s.log.CheckPresent(); err != nil {
			return s.host.Then("check the data directory", err, nil)
		}
		got, err := meter.measure(pendingBytes, falling)
		return s.host.Then("measure free space", err, func() {
			s.measuring = false
			s.onMeasurement(got)
			s.copier.Allow(copiedBytes, got.needs.CopyLimit(got.Space))
		})
	})
}

func (s *Space) onMeasurement(got measurement) {
	if got.ballastErr != nil && !s.ballastFailed {
		s.ballastFailed = true
		s.host.Logger().Warn("cannot keep a ballast file: if another program fills this disk, the replica will wait for space", "error", got.ballastErr)
	}
	if s.copier.Copying() || s.report.Short() {
		// A rebuild will end, and writes stop when a disk is short. So the present rate predicts nothing.
		s.trend = headroom.Trends{}
	} else {
		s.trend.Add(s.host.Now(), got.TotalBytes-got.UsableBytes(), s.host.Stored().RetainedBytes)
	}
	s.gauge.Measure(s.host.Now(), got.Space, got.needs)
	s.report.Through = got.through
	s.updateReport()
}

// updateReport brings this replica's report up to date, and acts on it.
func (s *Space) updateReport() {
	was := s.report
	s.updateFull()
	s.limitPull()
	s.report.Disk = s.gauge.Disk()
	if !s.report.Short() {
		s.report.TimeUntilFull = s.trend.TimeToUse(s.report.RoomBytes(), s.finalHistoryBytes())
	}
	if s.report.State != cmp.Or(was.State, status.DiskOK) {
		s.host.Probe("disk is " + string(s.report.State))
		s.host.LogEvent("disk space", "state", s.report.State, "free_bytes", s.report.FreeBytes, "headroom_bytes", s.report.HeadroomBytes)
	}

	// A follower repeats the primary's decision, since it may not hear the same voters.
	primary := s.peers.Peer(s.host.State().Primary)
	if s.host.State().InTouch && !s.host.State().Leading && s.peers.Reachable(s.host.Now(), s.host.State().Primary) {
		s.report.Refusing, s.report.RefusingUndated = primary.Space.Refusing, primary.Space.RefusingUndated
	} else {
		s.report.Refusing = s.Judge(0) == headroom.Refuse
		s.report.RefusingUndated = headroom.Crowded(s.voters, s.host.State().Membership.Quorum())
	}
	if s.report.RefusingUndated != was.RefusingUndated && s.host.State().InTouch {
		s.host.LogEvent("space for ids that are not UUIDv7", "refusing", s.report.RefusingUndated)
	}
	if s.report.Refusing != was.Refusing && s.host.State().InTouch {
		s.host.LogEvent("space for writes", "refusing", s.report.Refusing)
	}
}

// limitPull keeps a replica that catches up from taking more of the log than it has the space to execute. Execution
// frees space at each checkpoint, so a long log fits if it is taken a part at a time.
func (s *Space) limitPull() {
	through := s.report.Through
	entries, bytes := s.gauge.EntryLimit(max(s.gauge.MaxEntryCost(s.protocol.After(through)), s.gauge.MaxEntryCost(s.log.After(through))))
	if through >= s.host.State().Commit.Index { // waiting would free nothing, so the pull goes on until the disk is full
		entries, bytes = max(entries, 1), max(bytes, 1)
	}
	s.copier.AllowEntries(entries, bytes)
}

// finalHistoryBytes returns the size at which retention will hold history, or zero if it will not.
// History outgrows its limit by the grace, which is an eighth at most, and by two checkpoint intervals:
// one before it expires, and one before it is thinned.
func (s *Space) finalHistoryBytes() int64 {
	limit := s.outlook.latest.FinalBytes
	if limit == 0 {
		return 0
	}
	return limit + limit/8 + 2*s.host.Stored().Settings.CheckpointBytes
}

// short reports whether a slot's disk was low or full when it last reported.
func (s *Space) short(slot vsr.Slot) bool {
	if slot == s.host.State().Slot {
		return s.report.Short()
	}
	return s.peers.Peer(slot).Space.Short()
}

// hasRoomForSmallFile reports whether a few blocks are free outside the ballast.
func (s *Space) hasRoomForSmallFile() bool {
	return s.report.FreeBytes-s.report.BallastBytes >= 4*vfs.BlockSize
}

// Charge notes the [ledger.Surcharge.DiskBytes] of an entry that this replica has proposed.
func (s *Space) Charge(index vsr.Index, surchargeBytes int) {
	s.surcharges.Add(uint64(index), int64(surchargeBytes))
}

// costAfter returns an upper bound on the disk space needed by the log's entries after an index. Only their proposer knows their surcharges.
func (s *Space) costAfter(index vsr.Index) int64 {
	entries, bytes := s.protocol.After(index)
	return headroom.EntryCost(entries, bytes) + s.surcharges.After(uint64(index))
}

// Judge says whether the voters that this replica hears have room for more writes, given the next entry's [ledger.Surcharge.DiskBytes].
func (s *Space) Judge(surchargeBytes int) headroom.Decision {
	s.listVoters()
	return headroom.Judge(s.voters, s.host.State().Membership.Quorum(), s.meter.marginBytes, int64(surchargeBytes))
}

// HasReserve says whether those voters can take an empty write, even if they have no room for others.
func (s *Space) HasReserve() bool {
	s.listVoters()
	return headroom.HasReserve(s.voters, s.host.State().Membership.Quorum())
}

func (s *Space) listVoters() {
	s.voters = s.voters[:0]
	measured := s.report.Through // by all the voters
	add := func(report *health.SpaceReport) {
		measured = min(measured, report.Through)
		s.voters = append(s.voters, headroom.Voter{Disk: report.Disk, PendingBytes: s.costAfter(report.Through)})
	}
	if s.host.State().Voter && s.host.State().Membership.Members.Has(s.host.State().Slot) {
		add(&s.report)
	}
	for slot := range s.host.State().Membership.Members.All {
		if p := s.peers.Peer(slot); s.peers.Reachable(s.host.Now(), slot) && p.Role.Votes() {
			add(&p.Space)
		}
	}
	s.surcharges.Forget(uint64(measured))
}

// expireWithoutWrites keeps retention going while writes are refused, and works off a backlog of expired history.
// Space is freed only at checkpoints, and checkpoints usually follow from writes.
//
// A backlog leaves each thinning its whole pause. This replica may have finished sooner, but the others would wait at the checkpoint.
func (s *Space) expireWithoutWrites() {
	if begun := s.host.Stored().CheckpointBegun; begun != s.checkpoint {
		s.checkpoint, s.checkpointAt = begun, s.host.Now()
	}
	if !s.host.State().Leading || s.host.Now() < s.nextExpiryAt {
		return
	}
	stored, reclaimable := s.host.Stored(), s.store.Reclaimable()
	gap := max(2*s.config.StallAfter, reclaimable.Pause)
	switch age := stored.Settings.RetainAge; {
	case reclaimable.Backlog && !stored.Checkpointing && s.host.Now()-s.checkpointAt >= reclaimable.Pause:
		gap = max(s.config.Heartbeat, reclaimable.Pause)
	case !s.report.Refusing && !s.report.RefusingUndated:
		return
	case reclaimable.Now:
	case age > 0 && stored.RetainedBytes > 0:
		gap = max(gap, min(age/8, longestExpiryGap))
	case stored.Settings.RetainIDs > 0 && stored.Kept.Count > 0:
		gap = max(gap, longestExpiryGap)
	default:
		return
	}
	s.host.Probe("checkpoint lets history expire without writes")
	s.nextExpiryAt = s.host.Now() + gap
	s.host.AskForCheckpoint()
}
