package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A bench runs the progress monitor of slot 0, in a cluster of three whose peers are played by the test.
type bench struct {
	*Progress
	now    time.Duration
	state  vsr.State
	sample Sample
	peers  [3]Beacon
	dead   vsr.SlotSet

	roundTrip time.Duration // to each peer

	passes    func(vsr.Slot, TrialRequest) bool // whether a peer passes a trial; nil if it always does
	requests  []TrialRequest
	probes    []ProbeSend
	reason    Reason
	successor vsr.Slot
}

func newBench(leading bool) *bench {
	b := &bench{Progress: NewProgress(newMonitor(), TuningFor(300*ms)), now: start, roundTrip: ms}
	b.state = vsr.State{Sender: vsr.Sender{Voter: true}, InTouch: true, Leading: leading}
	b.sample = Sample{State: &b.state, Serving: true}
	for slot := range b.peers {
		b.peers[slot] = Beacon{Role: status.Follower, Eligible: true, QuorumRTT: ms, Applied: 1 << 30}
	}
	if !leading {
		b.state.Primary, b.peers[1].Role = 1, status.Primary
	}
	return b
}

// run calls each before every tick, and stops early if the monitor hands over.
func (b *bench) run(span time.Duration, each func()) {
	for end := b.now + span; b.now < end && b.reason == ""; b.now += tick {
		each()
		for slot := range (vsr.SetOf(1, 2) &^ b.dead).All {
			peer := &b.peers[slot]
			if request := b.Report(slot).Request; request.Number != 0 && request.Number != peer.Progress.Result.Number {
				b.requests = append(b.requests, request)
				peer.Progress.Result = TrialResult{request.Number, b.passes == nil || b.passes(slot, request)}
			}
			peer.Echo = b.now - b.roundTrip
			b.Progress.peers.Receive(b.now, slot, *peer)
		}
		d := b.Tick(b.now, b.sample)
		b.probes = append(b.probes, d.Probes...)
		b.reason, b.successor = d.HandOver, d.Successor
	}
}

// committing returns a step that commits at a rate, while the given followers' links are late.
func (b *bench) committing(bytesPerSecond int64, late ...vsr.Slot) func() {
	return func() {
		b.state.AppendedBytes += bytesPerSecond / int64(time.Second/tick)
		b.sample.Streams = [vsr.MaxSlots]vsr.Delivery{}
		for _, slot := range late {
			b.sample.Streams[slot].Silence = 300 * ms
		}
	}
}

func TestOnlyAQuorumOfLateLinksDeposesThePrimary(t *testing.T) {
	b := newBench(true)
	b.run(time.Minute, b.committing(1e6, 1))
	b.run(b.tuning.Patience/2, b.committing(1e6, 1, 2))
	b.run(time.Minute, b.committing(1e6, 2))
	if len(b.requests) > 0 {
		t.Fatalf("it asked for trials: %+v", b.requests)
	}
	b.run(b.tuning.Patience+3*tick, b.committing(1e6, 1, 2))
	if b.reason != LinksAreSlow || b.Fault() != status.SlowLinks || b.requests[0].BytesPerSecond != 1.5e6 {
		t.Errorf("the reason is %q and the fault %q, after %+v", b.reason, b.Fault(), b.requests)
	}
}

func TestAnOverloadedPrimaryStaysUntilItBecomesClearlySlower(t *testing.T) {
	const capacity = 1e6
	b := newBench(true)
	b.passes = func(slot vsr.Slot, r TrialRequest) bool { return slot == 2 && r.BytesPerSecond <= capacity }
	b.run(time.Minute, b.committing(capacity, 1, 2))
	if most := 2 * int(time.Minute/b.tuning.TrialPause); b.reason != "" || len(b.requests) > most {
		t.Fatalf("the reason is %q, after %d trials", b.reason, len(b.requests))
	}
	b.run(b.tuning.Patience, b.committing(capacity/4, 1, 2))
	if b.reason != LinksAreSlow || b.successor != 2 {
		t.Errorf("the reason is %q, and the successor %d", b.reason, b.successor)
	}
}

func TestATroughInAnOverloadDeposesNoPrimary(t *testing.T) {
	const capacity = 1e6
	b := newBench(true)
	b.passes = func(_ vsr.Slot, r TrialRequest) bool { return r.BytesPerSecond <= capacity }
	b.run(5*time.Second, b.committing(capacity, 1, 2))
	for range 30 {
		b.run(time.Second, b.committing(capacity/2, 1, 2))
		b.run(1100*ms, b.committing(capacity, 1, 2))
	}
	if b.reason != "" {
		t.Errorf("the reason is %q, after %+v", b.reason, b.requests)
	}
}

func TestWritesThatWaitForCreditAreNoFault(t *testing.T) {
	b := newBench(true)
	b.run(time.Minute, func() {
		b.sample.HeldFor = time.Second
		b.peers[1].Progress.GatewayWait, b.peers[2].Progress.GatewayWait = time.Second, time.Second
	})
	if len(b.requests) > 0 || b.Report(1).GatewayLate {
		t.Errorf("it asked for %+v, and reports %+v", b.requests, b.Report(1))
	}
}

func TestExecutionIsSlowOnlyIfPeersNeedFarLessTime(t *testing.T) {
	for peersBusy, want := range map[float64]Reason{1: "", 0.6: "", 0.35: "", 0.3: ExecutionIsSlow, 0.01: ExecutionIsSlow} {
		b := newBench(true)
		b.peers[1].Progress.BusyShare, b.peers[2].Progress.BusyShare = peersBusy, peersBusy
		b.state.Commit.Index = 50
		b.run(4*time.Second, func() {
			b.state.Commit.Index++
			b.sample.Applied++
			b.sample.ExecutionBusy += tick
		})
		if b.reason != want {
			t.Errorf("with peers that are busy for %v of the time, the reason is %q", peersBusy, b.reason)
		}
	}
}

func TestAMisplacedPrimaryHandsOverOnlyAfterAWhile(t *testing.T) {
	for fault, want := range map[status.Fault]Reason{status.NoFault: FartherFromQuorum, status.SlowLinks: ""} {
		b := newBench(true)
		for now := start; now < start+time.Minute && b.reason == ""; now += tick {
			near := follower(now, 20*ms, ms)
			near.Progress = ProgressReport{Fault: fault, Result: TrialResult{b.Report(2).Request.Number, true}}
			b.Progress.peers.Receive(now, 1, follower(now, 20*ms, 20*ms))
			b.Progress.peers.Receive(now, 2, near)
			d := b.Tick(now, b.sample)
			b.now, b.reason, b.successor = now, d.HandOver, d.Successor
		}
		if b.reason != want || want != "" && (b.successor != 2 || b.now-start < 2*time.Second) {
			t.Errorf("with the fault %q: the reason is %q and the successor %d, after %v", fault, b.reason, b.successor, b.now-start)
		}
	}
}

// writing returns a step that appends an entry. The lags are in ticks.
func (b *bench) writing(commitLag, diskLag vsr.Index) func() {
	return func() {
		b.state.Head.Index = max(b.state.Head.Index+1, 100)
		b.state.Commit.Index, b.state.Durable = b.state.Head.Index-commitLag, b.state.Head.Index-diskLag
		b.sample.Applied = b.state.Commit.Index
		b.peers[1].Progress.DiskWait = time.Duration(commitLag) * tick
		b.peers[2].Progress.DiskWait = time.Duration(commitLag) * tick
	}
}

func TestADiskIsSlowOnlyIfItKeepsTrailingCommits(t *testing.T) {
	b := newBench(false)
	run := func(span time.Duration, commitLag, diskLag vsr.Index) bool {
		b.run(span, b.writing(commitLag, diskLag))
		return b.Fault() == status.SlowDisk
	}
	switch {
	case run(10*time.Second, 20, 20):
		t.Error("it is slow, though commits are as slow")
	case run(time.Second/2, 1, 20):
		t.Error("it is slow after a brief stall")
	case !run(2*time.Second, 1, 20):
		t.Error("it is not slow after a long stall")
	case !run(time.Second, 1, 1):
		t.Error("it recovered at once")
	case run(10*time.Second, 1, 1):
		t.Error("it never recovered")
	}
}

func TestOneStallAmongEquallyOverloadedDisksIsNoFault(t *testing.T) {
	b := newBench(false)
	b.run(10*time.Second, b.writing(40, 40))
	b.run(2500*ms, func() { b.state.Head.Index++ })
	if b.Fault() != status.NoFault {
		t.Errorf("the fault is %q", b.Fault())
	}
}

func TestAPrimaryHandsOverOnlyIfItsDiskAloneHasStalled(t *testing.T) {
	for commitLag, want := range map[vsr.Index]Reason{1: DiskHasStalled, 40: ""} {
		b := newBench(true)
		b.run(time.Second, b.writing(commitLag, 60))
		if b.reason != want {
			t.Errorf("with commits after %d ticks, the reason is %q", commitLag, b.reason)
		}
	}
}

func TestAStallThatAQuorumHasLatelyHadDeposesNoPrimary(t *testing.T) {
	for _, test := range []struct {
		lull  time.Duration
		ticks vsr.Index // of the primary's stall
		want  Reason
	}{{5 * time.Second, 60, ""}, {5 * time.Second, 85, DiskHasStalled}, {time.Minute, 60, DiskHasStalled}} {
		b := newBench(true)
		b.run(time.Second, func() { b.peers[1].Progress.DiskWait, b.peers[2].Progress.DiskWait = 300*ms, 300*ms })
		b.run(test.lull, func() { b.peers[1].Progress.DiskWait, b.peers[2].Progress.DiskWait = 0, 0 })
		b.run(time.Second, b.writing(1, test.ticks))
		if b.reason != test.want {
			t.Errorf("%+v: the reason is %q", test, b.reason)
		}
	}
}

func TestAQueueOnABusyPrimarysLinksIsNoDistance(t *testing.T) {
	for _, test := range []struct {
		roundTrip time.Duration
		rate      int64
		want      Reason
	}{{5 * ms, 1e6, ""}, {5 * ms, 0, FartherFromQuorum}, {7 * ms, 1e6, FartherFromQuorum}} {
		b := newBench(true)
		b.roundTrip = test.roundTrip
		b.run(time.Minute, b.committing(test.rate))
		if b.reason != test.want {
			t.Errorf("%+v: the reason is %q", test, b.reason)
		}
	}
}

// awaitTrain runs until the monitor sends probes, for at most a minute, and returns their size together.
func (b *bench) awaitTrain(each func()) (bytes int) {
	b.probes = nil
	for end := b.now + time.Minute; len(b.probes) == 0 && b.now < end; {
		b.run(tick, each)
	}
	for _, send := range b.probes {
		bytes += send.Bytes
	}
	return bytes
}

// answerTrain answers the probes that awaitTrain has found, as the peers would.
func (b *bench) answerTrain() {
	for _, send := range b.probes {
		if reply, ok := NewProgress(newMonitor(), b.tuning).OnProbe(b.now, 0, send.Probe); ok {
			b.OnProbe(b.now, send.To, reply)
		}
	}
}

// passEarlyRounds answers a trial's first round, which awaitTrain has found, and then all others but the last.
func (b *bench) passEarlyRounds(each func()) {
	for b.answerTrain(); len(b.trial.rounds) > 2; b.answerTrain() {
		b.awaitTrain(each)
	}
}

func TestALateGatewayServesAgainOnlyAfterATimelyTrial(t *testing.T) {
	const rate = 1 << 20
	b := newBench(false)
	load := b.committing(3 * rate) // each gateway's share stays as it was
	b.run(2*time.Second, func() { load(); b.sample.ForwardedBytes += rate / 100 })
	b.peers[1].Progress.GatewayLate = true
	b.run(tick, load)
	b.peers[1].Progress.GatewayLate = false
	for _, test := range []struct {
		repliesAfter time.Duration
		refuses      bool
	}{{2 * b.tuning.TrialSpan, true}, {b.tuning.TrialSpan / 2, false}} {
		b.awaitTrain(load)
		b.passEarlyRounds(load)
		bytes := b.awaitTrain(load)
		b.run(test.repliesAfter, load)
		b.answerTrain()
		b.run(tick, load)
		if b.RefusesClients() != test.refuses || float64(bytes) < 1.4*rate*b.tuning.TrialSpan.Seconds() {
			t.Errorf("after replies to %d bytes in %v, the fault is %q", bytes, test.repliesAfter, b.Fault())
		}
	}
}

func TestAGatewayThatForwardedNothingMustStillProveItsShare(t *testing.T) {
	const share = 1 << 20
	b := newBench(false)
	load := b.committing(3 * share)
	b.run(2*time.Second, load)
	b.peers[1].Progress.GatewayLate = true
	b.awaitTrain(load)
	if rate := b.gatewayBreaker.proof.BytesPerSecond; rate < share {
		t.Errorf("its trial is at %d bytes a second", rate)
	}
	b.passEarlyRounds(load)
	if bytes := b.awaitTrain(load); float64(bytes) < share*b.tuning.TrialSpan.Seconds() {
		t.Errorf("its trial's last round has %d bytes", bytes)
	}
}

func TestATrialOnAFullLinkEndsEarly(t *testing.T) {
	const capacity = 1e6
	b := newBench(false)
	b.peers[1].Progress.Request = TrialRequest{Number: 1, BytesPerSecond: clearlyMore(capacity), LinksAreFull: true}
	b.awaitTrain(func() {})
	b.answerTrain()
	b.awaitTrain(func() {})
	b.answerTrain()
	bytes := b.awaitTrain(func() {}) / 2 // to each peer
	sent := len(b.probes)
	b.run(time.Duration(float64(bytes)/capacity*float64(time.Second)), func() {})
	b.answerTrain()
	b.run(time.Second, func() {})
	if result := b.Report(1).Result; result != (TrialResult{Number: 1}) || len(b.probes) > sent || bytes > capacity/25 {
		t.Errorf("the result is %+v, after a round of %d bytes and %d more probes", result, bytes, len(b.probes)-sent)
	}
}

func TestAProgressReportSurvivesItsEncoding(t *testing.T) {
	want := ProgressReport{
		Fault: status.SlowLinks, DiskWait: ms, BusyShare: 0.25, ExecutionLate: true, GatewayWait: 3 * ms, Answering: true, GatewayLate: true,
		Request: TrialRequest{7, 1 << 20, true, true}, Result: TrialResult{Number: 6},
	}
	encoder := wire.Encoder(nil)
	want.walk(&encoder)
	var got ProgressReport
	decoder := wire.Decoder(encoder.Encoded())
	got.walk(&decoder)
	if got != want || decoder.Finish() != nil {
		t.Errorf("got %+v and %v", got, decoder.Finish())
	}
}

func TestAGatewayThatRelapsesWaitsLongerForItsNextTrial(t *testing.T) {
	b := newBench(false)
	b.run(tick, func() {})
	for _, pauses := range []time.Duration{1, relapseFactor} {
		b.peers[1].Progress.GatewayLate = true
		b.run(tick, func() {})
		b.peers[1].Progress.GatewayLate = false
		blamedAt := b.now
		b.awaitTrain(func() {})
		if waited := b.now - blamedAt; waited != pauses*b.tuning.TrialPause {
			t.Errorf("it waited for %v, and not for %d pauses", waited, pauses)
		}
		b.passEarlyRounds(func() {})
		b.awaitTrain(func() {})
		b.answerTrain()
		b.run(time.Second, func() {})
	}
}

func TestAPrimaryWhoseDiskHoldsUpCommitsHandsOverOnceThatHasLasted(t *testing.T) {
	b := newBench(true)
	b.state.Head.Index = 1
	b.run(b.tuning.Patience-tick, func() {})
	early := b.reason
	b.run(b.tuning.Patience, func() {})
	if early != "" || b.reason != DiskHasStalled {
		t.Errorf("the reason was %q, and then %q", early, b.reason)
	}
}

func TestAStandbysGatewayIsJudgedToo(t *testing.T) {
	const standby = 3
	b := newBench(true)
	b.Progress.peers.membership.Standbys = vsr.SetOf(standby)
	b.run(2*b.tuning.Patience, func() {
		b.Progress.peers.Receive(b.now, standby, Beacon{Echo: b.now - ms, Progress: ProgressReport{GatewayWait: time.Second, Unanswered: true}})
	})
	if !b.Report(standby).GatewayLate || !b.Stalled(b.now) || b.reason != "" {
		t.Errorf("the report is %+v, and the reason %q", b.Report(standby), b.reason)
	}
}

// A follower in the primary's site shares its links, so the primary commits less during each trial.
func TestTrialsThatSlowThePrimaryDoNotDeposeIt(t *testing.T) {
	const capacity = 1e6
	b := newBench(true)
	b.passes = func(_ vsr.Slot, r TrialRequest) bool { return r.BytesPerSecond <= capacity }
	trials, slowUntil := 0, time.Duration(0)
	b.run(time.Minute, func() {
		if len(b.requests) > trials {
			trials, slowUntil = len(b.requests), b.now+b.tuning.Patience
		}
		rate := int64(capacity)
		if b.now < slowUntil {
			rate /= 2
		}
		b.committing(rate, 1, 2)()
	})
	if b.reason != "" {
		t.Errorf("the reason is %q, after %+v", b.reason, b.requests)
	}
}

func TestTrialsOnFullLinksAreSpaced(t *testing.T) {
	b := newBench(true)
	b.passes = func(vsr.Slot, TrialRequest) bool { return false }
	for want := 1; want <= 2; want++ {
		b.run(b.tuning.Patience+5*tick, b.committing(1e6, 1, 2))
		if len(b.requests) != want {
			t.Fatalf("it asked for %+v, want %d trials", b.requests, want)
		}
	}
}

// Round trips vary by more than an early round lasts, as on a full link. Commits halve after a minute, for good.
func TestTrialsAllowForJitterOnlyJustAfterCommitsHaveSlowed(t *testing.T) {
	if lenient := lenientTrials(5e5); lenient[0] > 0 || lenient[1] < 3 || lenient[1] > 6 || lenient[2] > 0 {
		t.Errorf("trials that allowed for jitter, by minute: %v", lenient)
	}
}

func TestTrialsThatAllowForJitterBackOffWhileNothingCommits(t *testing.T) {
	if lenient := lenientTrials(0); lenient[1]+lenient[2] < 3 || lenient[1]+lenient[2] > 6 {
		t.Errorf("trials that allowed for jitter, by minute: %v", lenient)
	}
}

// lenientTrials counts the trials that allow for jitter, by minute.
func lenientTrials(laterRate int64) (lenient [3]int) {
	b := newBench(false)
	for ; b.now < start+3*time.Minute; b.now += tick {
		minute := (b.now - start) / time.Minute
		b.committing([3]int64{1e6, laterRate, laterRate}[minute])()
		b.peers[1].Progress.Request = TrialRequest{Number: uint64((b.now - start) / b.tuning.TrialPause), BytesPerSecond: 1e6, LinksAreFull: true}
		for _, slot := range []vsr.Slot{1, 2} {
			b.peers[slot].Echo = b.now - ms - b.now/tick%8*10*ms
			b.Progress.peers.Receive(b.now, slot, b.peers[slot])
		}
		if len(b.Tick(b.now, b.sample).Probes) > 0 && b.trial.rounds[0].allowed > b.tuning.TrialSpan/4 {
			lenient[minute]++
		}
	}
	return lenient
}

func TestATrialFailsIfAnyOfItsFramesIsLost(t *testing.T) {
	for _, lost := range []int{0, 2} { // the last frame to each peer
		b := newBench(false)
		b.peers[1].Progress.Request = TrialRequest{Number: 1, BytesPerSecond: 1e6}
		b.awaitTrain(func() {})
		b.probes = b.probes[:len(b.probes)-lost]
		b.answerTrain()
		b.run(time.Second, func() {})
		if result := b.Report(1).Result; result != (TrialResult{1, lost == 0}) {
			t.Errorf("with %d frames lost, the result is %+v", lost, result)
		}
	}
}
