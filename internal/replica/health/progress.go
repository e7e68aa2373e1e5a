package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Tuning holds the time scales of a [Progress] monitor.
type Tuning struct {
	// Late is the delay, beyond the round trip, at which one stage of a write counts as queueing.
	Late time.Duration
	// Patience is how long a stage must stay late before the monitor acts.
	Patience time.Duration
	// DiskStall is how long one entry may wait for the primary's disk, though a quorum has long had it.
	DiskStall time.Duration
	// TrialSpan is for how long a trial sends at its rate.
	TrialSpan time.Duration
	// TrialPause is how long a replica that has failed a trial waits for its next.
	TrialPause time.Duration
	// Stall is how long writes may wait, with none answered anywhere, before the cluster counts as stalled.
	Stall time.Duration
}

// TuningFor returns the tuning that suits a target for queueing delay. Admission control holds the
// queue at a bottleneck near that target, so a shorter target needs a keener monitor. A longer
// target than the default changes nothing, so that a grey primary is still replaced within 5 s.
func TuningFor(queueDelayTarget time.Duration) Tuning {
	unit := min(queueDelayTarget, 300*time.Millisecond)
	return Tuning{
		Late: unit / 3, Patience: 3 * unit, DiskStall: unit * 4 / 3,
		TrialSpan: unit * 2 / 3, TrialPause: 10 * unit, Stall: 2 * time.Second,
	}
}

const (
	// starvedFactor multiplies Tuning.Late for links while this machine is short of processors, since
	// every link then seems late now and then. The scenario "hostile/crowd" called for it.
	starvedFactor = 5
	// The usual rate of commits rises over Tuning.Patience, and fades over fadeFactor times.
	fadeFactor = 30
)

// A Sample is what a replica has measured since it started, as of one tick.
type Sample struct {
	State   *vsr.State
	Serving bool // the replica is fit to serve clients, but for the verdicts of this monitor

	Applied       vsr.Index     // the last entry executed
	ExecutionBusy time.Duration // the total time for which execution has had work

	GatewayWait    time.Duration // for how long the gateway has waited for an answer; zero if it waits for none
	Answered       bool          // a write through this gateway has committed since the last tick
	ForwardedBytes int64         // the total that the gateway has sent to primaries

	// OnlySettingsWait says that no batch of operations waits, in the gateway or at this primary.
	OnlySettingsWait bool

	// The rest is set only on a primary.
	ReceivedBytes int64                      // the total that other gateways have sent here
	HeldFor       time.Duration              // since the oldest unanswered batch arrived here; zero if there is none
	RefusesLate   bool                       // new writes are refused, because earlier entries have yet to be confirmed
	WaitsForSpare bool                       // replication credit is holding writes to the pace of the spare
	Streams       [vsr.MaxSlots]vsr.Delivery // by follower
}

func (s *Sample) committedBytes() int64 { return s.State.AppendedBytes - s.State.UncommittedBytes }

// Progress is the progress monitor: a detector of grey failures, in which a replica answers
// heartbeats but cannot do its work.
//
// A queue alone proves nothing, because an overloaded cluster has one too. So the monitor blames
// a replica only when another replica has been seen to do better:
//
//   - A disk or a processor is slow if a quorum's do the same work much faster: see pace.go.
//   - A primary that is slow, or fails its [serviceCheck], hands over to a follower that passes a [trial].
//   - A replica whose links have failed a job keeps away from that job until it passes a trial itself: see [breaker].
//
// A replica with a fault sends its clients away, and stands last for election.
// The monitor's answers affect only speed and availability, never safety.
type Progress struct {
	peers  *Monitor
	tuning Tuning

	tickedAt time.Duration
	sample   Sample // the latest

	committed, forwarded rateMeter // bytes
	usualRate            float64   // of commits, in bytes a second

	disk       diskCheck
	execution  executionCheck
	service    serviceCheck
	stall      stallCheck
	contact    contactCheck
	succession succession

	leaderBreaker, gatewayBreaker breaker

	primary vsr.Slot // the last that this replica was in touch with
	led     bool     // that was this replica
	unheard verdict  // that its writes are late, and beacons to or from that primary fail

	trial      *trial        // the one that this replica is running, or nil
	roundsSent uint64        // in all its trials
	lastResult TrialResult   // of the last trial that a primary asked for
	slackAt    time.Duration // when a quorum's trial last allowed for jitter
	slackPause time.Duration // from then until the next may
	counters   status.ProgressCounters
}

// A Decision is what the replica must do after a tick.
type Decision struct {
	Probes []ProbeSend
	// If HandOver is set, this primary must hand over for that reason. Successor is its own slot if it names none.
	HandOver  Reason
	Successor vsr.Slot
	Drain     time.Duration // for how long it is worth waiting until Successor has the whole log
}

// NewProgress returns a progress monitor that learns about its peers from a [Monitor].
func NewProgress(peers *Monitor, tuning Tuning) *Progress {
	return &Progress{peers: peers, tuning: tuning}
}

// Tick takes in a sample, and decides what to do.
func (p *Progress) Tick(now time.Duration, s Sample) (d Decision) {
	p.tickedAt = cmp.Or(p.tickedAt, now)
	elapsed := min(now-p.tickedAt, p.tuning.Patience/2) // one pause of the whole process, however long, begins no verdict
	late := p.tuning.Late
	starved := p.peers.CPUStarved(now)
	if starved {
		late *= starvedFactor
	}

	p.committed.add(now, p.tuning.Patience, s.committedBytes())
	rate := float64(p.committed.leastPerSecond(p.tuning.Patience))
	p.usualRate = max(movingAverage(p.usualRate, rate, elapsed, p.tuning.Patience), movingAverage(p.usualRate, rate, elapsed, fadeFactor*p.tuning.Patience))
	p.forwarded.add(now, p.tuning.Patience, s.ForwardedBytes)
	p.disk.update(now, elapsed, p.tuning, &s, p.quorumDiskWait(now), starved)
	p.execution.measure(now, now-p.tickedAt, p.peers.config.Tick, p.tuning, &s)
	p.execution.judge(elapsed, p.tuning, s.State.Voter, p.quorumBusyShare(now, s.Applied))
	p.service.update(now, elapsed, p.tuning, late, &s, p.peers)
	p.service.findStarved(elapsed, p.tuning, p.peers, int64(rate))
	p.stall.noteLostGateways(now, p.peers)
	p.stall.update(now, p.tuning, &s, p.RefusesClients())
	p.contact.update(&s, p.peers.exchangesBeacons(now, s.State.Primary))
	p.tickedAt, p.sample = now, s

	p.reviewGateway(now, elapsed, late)
	d.Probes = p.runTrial(now)
	d.HandOver, d.Successor = p.reviewPrimary(now, elapsed)
	if d.HandOver != "" && d.Successor != s.State.Slot {
		d.Drain = p.drainTime()
	}
	return d
}

// slowed reports whether the cluster commits clearly less than it lately did, which an overload does not cause.
func (p *Progress) slowed() bool {
	return float64(clearlyMore(p.committed.perSecond(0))) <= p.usualRate
}

// OnProbe takes in a probe, and returns the reply to send, if there is one.
func (p *Progress) OnProbe(now time.Duration, from vsr.Slot, probe Probe) (reply Probe, send bool) {
	switch {
	case probe.Kind == ProbeReply:
		p.onReceipt(now, from, probe)
	case probe.Trial >= firstCanaryNumber:
		return p.peers.receiptFor(now, from, probe), true
	}
	return Probe{Trial: probe.Trial, Kind: ProbeReply, Bytes: probe.Bytes}, probe.Kind == ProbeRequest
}

// Fault returns what is wrong with this replica, if anything is.
func (p *Progress) Fault() status.Fault {
	switch {
	case p.gatewayBreaker.open:
		return status.SlowGateway
	case p.execution.verdict.holds:
		return status.SlowExecution
	case p.disk.verdict.holds:
		return status.SlowDisk
	case p.leaderBreaker.open:
		return status.SlowLinks
	}
	return status.NoFault
}

// RefusesClients reports whether writes through this replica are so late that it should take none.
func (p *Progress) RefusesClients() bool { return p.gatewayBreaker.open || p.contact.doubtful }

// Reluctant reports whether this replica should become primary only if no other can. A slow gateway
// is not enough, because the last primary may have been the cause.
func (p *Progress) Reluctant() bool {
	return p.leaderBreaker.open || p.execution.verdict.holds || p.disk.verdict.holds
}

// Stalled reports whether writes have waited for long at some replica, while none has been
// answered at any replica that this one can hear.
func (p *Progress) Stalled(now time.Duration) bool {
	waiting, answering := p.stall.unanswered, p.stall.answering
	for slot := range p.peers.gateways().All {
		if report := &p.peers.Peer(slot).Progress; p.peers.Reachable(now, slot) {
			waiting = waiting || report.Unanswered
			answering = answering || p.peers.Peer(slot).answering()
		}
	}
	return waiting && !answering
}

// Counters returns what the monitor has done since the process started.
func (p *Progress) Counters() status.ProgressCounters { return p.counters }

// Report returns the monitor's part of the next beacon to a peer.
func (p *Progress) Report(to vsr.Slot) ProgressReport {
	report := ProgressReport{
		Fault:         p.Fault(),
		DiskWait:      max(p.disk.wait, time.Duration(p.disk.meanWait).Truncate(p.peers.config.Tick)), // waits are measured in ticks
		BusyShare:     max(p.execution.busyShare, p.execution.meanBusyShare),
		ExecutionLate: p.execution.late,
		GatewayWait:   p.sample.GatewayWait, RTTRise: p.peers.rttRise(p.tickedAt), GatewayLate: p.service.followers[to].blame.holds,
		Unanswered: p.stall.unanswered, Answering: p.stall.answering, Result: p.lastResult,
	}
	if s := &p.succession; s.awaiting && s.candidate == to {
		report.Request = s.attempts[to].TrialRequest
	}
	return report
}
