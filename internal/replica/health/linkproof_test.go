package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A testLink serves frames in order, through a token bucket.
type testLink struct {
	bytesPerSecond, burstBytes float64
	freeAt                     time.Duration // when the bucket was empty, or will be
	carriedBytes               int
	crossingBytes              int // of another sender, which pass once, amid the first short canary
}

func (l *testLink) pass(now time.Duration, bytes int) (leftAt time.Duration) {
	timeFor := func(bytes float64) time.Duration {
		return time.Duration(bytes / l.bytesPerSecond * float64(time.Second))
	}
	if bytes == jumboFrameBytes {
		bytes, l.crossingBytes = bytes+l.crossingBytes, 0
	}
	l.freeAt = max(l.freeAt, now-timeFor(l.burstBytes)) + timeFor(float64(bytes))
	l.carriedBytes += bytes
	return max(l.freeAt, now)
}

const provingTime = 30 * time.Second

// prove runs the canaries of a follower for provingTime. Its peers are slots 2 and 3, which may share a link.
// It returns the peers that were ever unproven after the first five seconds, and those that always were.
func prove(links [2]*testLink, roundTrip time.Duration, need LinkNeed, newestVersion uint32) (ever, always vsr.SlotSet) {
	type reply struct {
		at   time.Duration
		from vsr.Slot
		Probe
	}
	var replies []reply
	state := vsr.State{Sender: vsr.Sender{Slot: 1}, InTouch: true, Membership: vsr.Membership{Members: vsr.FirstSlots(4)}}
	m := NewMonitor(Config{Slot: 1, Sites: make([]string, 4), Tick: tick, Heartbeat: 50 * ms, Election: election})
	m.Follow(&state)
	always = m.followers
	for now := start; now < start+provingTime; now += 100 * ms {
		var later []reply
		for _, r := range replies {
			if r.at > now {
				later = append(later, r)
				continue
			}
			m.CanaryAnswered(r.at, r.from, r.Probe)
		}
		replies = later
		for peer := range m.followers.All {
			m.Receive(now, peer, Beacon{Echo: now - roundTrip, Build: status.Build{Newest: newestVersion}})
			m.FrameHeard(now, peer, largeFrameBytes)
			m.StreamHeard(now, peer)
		}
		for _, send := range m.DueCanaries(now, vsr.FirstSlots(4), false, func(vsr.Slot) LinkNeed { return need }) {
			leftAt := links[send.To-2].pass(now, send.Bytes)
			r := reply{leftAt + roundTrip, send.To, Probe{Trial: send.Trial, Kind: ProbeReply}}
			if newestVersion > 4 {
				r.Receipt.At = leftAt + time.Hour // the peer's clock has another origin
			}
			if send.Kind == ProbeRequest {
				replies = append(replies, r)
			}
		}
		if unproven := m.UnprovenLinks(now)&m.followers | m.UnprovenBacklogs(now); now > start+5*time.Second {
			ever, always = ever|unproven, always&unproven
		}
	}
	return ever, always
}

func TestALinkMustProveTheRateThatABacklogNeeds(t *testing.T) {
	const mbit = 125e3
	for name, test := range map[string]struct {
		need      LinkNeed
		link      testLink
		roundTrip time.Duration
		proven    bool
	}{
		"no backlog":                {LinkNeed{}, testLink{bytesPerSecond: 2 * mbit}, ms, true},
		"one canary meets others":   {LinkNeed{Busy: true, BacklogBytes: 350e3}, testLink{bytesPerSecond: 220e3, crossingBytes: 18e3}, ms, true},
		"under the least pace":      {LinkNeed{}, testLink{bytesPerSecond: mbit}, ms, false},
		"fast and distant":          {LinkNeed{Busy: true, BacklogBytes: 15e6}, testLink{bytesPerSecond: 1000 * mbit}, 40 * ms, true},
		"slow and distant":          {LinkNeed{Busy: true, BacklogBytes: 3e6}, testLink{bytesPerSecond: 2.5 * mbit}, 40 * ms, false},
		"20 Mbit/s":                 {LinkNeed{Busy: true, BacklogBytes: 15e6}, testLink{bytesPerSecond: 20 * mbit}, ms, false},
		"a brief but large backlog": {LinkNeed{BacklogBytes: 3e6}, testLink{bytesPerSecond: 2 * mbit}, ms, false},
		"a very large backlog":      {LinkNeed{Busy: true, BacklogBytes: 150e6}, testLink{bytesPerSecond: 10_000 * mbit}, ms, true},
		"more than a canary shows":  {LinkNeed{Busy: true, BacklogBytes: 300e6}, testLink{bytesPerSecond: 100_000 * mbit}, ms, false},
		"a shaper":                  {LinkNeed{Busy: true, BacklogBytes: 3e6}, testLink{bytesPerSecond: 2 * mbit, burstBytes: 64 << 10}, ms, false},
		"a deep shaper":             {LinkNeed{Busy: true, BacklogBytes: 60e6}, testLink{bytesPerSecond: 100 * mbit, burstBytes: 1 << 20}, ms, false},
		"a shaper that suffices":    {LinkNeed{Busy: true, BacklogBytes: 30e6}, testLink{bytesPerSecond: 100 * mbit, burstBytes: 1 << 20}, ms, true},
	} {
		for _, version := range []uint32{4, 5} {
			one, other := test.link, test.link
			ever, always := prove([2]*testLink{&one, &other}, test.roundTrip, test.need, version)
			if test.proven && ever != 0 || !test.proven && always.Len() != 2 {
				t.Errorf("%s, to a build for version %d: the links to %v were unproven at times, and those to %v throughout", name, version, ever.Ints(), always.Ints())
			}
		}
	}
}

// The link serves frames in order, and its rate would do for one backlog.
func TestCanariesThatGoTogetherShowALinkThatBacklogsShare(t *testing.T) {
	need := LinkNeed{Busy: true, BacklogBytes: 3e6}
	one, other := testLink{bytesPerSecond: 1.2e6}, testLink{bytesPerSecond: 1.2e6}
	if ever, _ := prove([2]*testLink{&one, &other}, ms, need, 5); ever != 0 {
		t.Errorf("separate links to %v were unproven", ever.Ints())
	}
	shared := testLink{bytesPerSecond: 1.2e6}
	if _, always := prove([2]*testLink{&shared, &shared}, ms, need, 5); always.Len() != 2 {
		t.Errorf("over a shared link, only %v stayed unproven", always.Ints())
	}
}

func TestMembersTakeTurnsWithLongCanaries(t *testing.T) {
	const members, primary = 5, 0
	for slot := vsr.Slot(1); slot < members; slot++ {
		m := NewMonitor(Config{Slot: slot, Sites: make([]string, members), Tick: tick, Heartbeat: 50 * ms, Election: election})
		m.Follow(&vsr.State{Sender: vsr.Sender{Slot: slot}, InTouch: true, Membership: vsr.Membership{Members: vsr.FirstSlots(members)}})
		now := start + time.Duration(slot)*777*ms // each member's clock has its own origin
		m.Receive(now, primary, Beacon{Sent: 3 * longCanaryPeriod})
		want := now + time.Duration(slot)*longCanaryPeriod/members
		if first, second := m.longCanaryTurn(now), m.longCanaryTurn(want+ms); first != want || second != want+longCanaryPeriod {
			t.Errorf("replica %d has turns after %v and %v", slot, first-now, second-now)
		}
	}
}

// The log grows by 60 MB/s, which is about a million transfers.
func TestCanariesTakeLittleOfALinkAtFullLoad(t *testing.T) {
	const logBytesPerSecond = 60e6
	for _, roundTrip := range []time.Duration{ms, 30 * ms, 70 * ms} {
		one, other := testLink{bytesPerSecond: 1.25e9}, testLink{bytesPerSecond: 1.25e9}
		ever, _ := prove([2]*testLink{&one, &other}, roundTrip, LinkNeed{BacklogBytes: 0.15 * logBytesPerSecond}, 5)
		if share := float64(one.carriedBytes) / provingTime.Seconds() / logBytesPerSecond; ever != 0 || share > 0.005 {
			t.Errorf("at %v, canaries are %.2f%% of the log, and %v were unproven", roundTrip, 100*share, ever.Ints())
		}
	}
}

func TestExecutionIsUnprovenOnlyWhileEveryRecentJobWasSlow(t *testing.T) {
	var proof ExecutionProof
	now := start
	run := func(jobs, bytes int, took time.Duration) bool {
		for range jobs {
			now += time.Second
			proof.Executed(now-took, now, bytes)
		}
		return proof.Unproven()
	}
	switch {
	case run(20, 100, 2*ms):
		t.Error("small jobs are unproven for their overhead")
	case proof.Tested(now):
		t.Error("small jobs are taken for a test")
	case run(20, 512<<10, 500*ms):
		t.Error("large jobs are unproven at 1 MiB/s")
	case run(2, 100, 900*ms):
		t.Error("two stalls make execution unproven")
	case !run(slowJobsInARow, 1<<10, 60*ms):
		t.Error("execution is proven at 17 KiB/s")
	case !proof.Tested(now) || proof.Tested(now+jobsCountFor):
		t.Error("recent jobs are no test, or old ones are")
	case run(1, 1<<10, ms):
		t.Error("a fast job proves nothing")
	}
}

func TestAProofExpiresUnlessACanaryRenewsIt(t *testing.T) {
	const peer = 2
	m := newMonitor()
	m.Follow(&vsr.State{InTouch: true, Primary: 1, Membership: vsr.Membership{Members: vsr.FirstSlots(3)}})
	if !m.UnprovenLinks(start).Has(peer) {
		t.Error("a link is proven before any canary")
	}
	for now := start; now < start+time.Second; now += 100 * ms {
		m.Receive(now, peer, Beacon{Echo: now - ms})
		m.FrameHeard(now, peer, largeFrameBytes)
		m.StreamHeard(now, peer)
		for _, send := range m.DueCanaries(now, vsr.FirstSlots(3), false, func(vsr.Slot) LinkNeed { return LinkNeed{} }) {
			m.CanaryAnswered(now+ms, peer, send.Probe)
		}
	}
	if soon, later := m.UnprovenLinks(start+2*time.Second), m.UnprovenLinks(start+3*time.Second); soon.Has(peer) || !later.Has(peer) {
		t.Errorf("the links to %v are unproven after 2 s, and those to %v after 3 s", soon.Ints(), later.Ints())
	}
}

func TestALinkOfThePrimaryGetsNoCanaryWhileItsTrafficProvesIt(t *testing.T) {
	const peer = 1
	m := newMonitor()
	m.Follow(&vsr.State{InTouch: true, Leading: true, Membership: vsr.Membership{Members: vsr.FirstSlots(3)}})
	now, doneBytes := start, int64(0)
	run := func(span time.Duration, bytesPerSecond int64) (sent int) {
		for end := now + span; now < end; now += 100 * ms {
			doneBytes += bytesPerSecond / 10
			m.Receive(now, peer, Beacon{
				Echo:   now - ms,
				Loaded: bytesPerSecond >= minSparePace, Replication: ReplicationReport{DoneBytes: doneBytes},
			})
			m.FrameHeard(now, peer, largeFrameBytes)
			m.StreamHeard(now, peer)
			sent += len(m.DueCanaries(now, vsr.FirstSlots(3), false, func(vsr.Slot) LinkNeed { return LinkNeed{} }))
		}
		return sent
	}
	run(2*time.Second, 2*minSparePace)
	if sent := run(10*time.Second, 2*minSparePace); sent > 0 || m.UnprovenLinks(now).Has(peer) {
		t.Errorf("under load: %d probes went, and %v are unproven", sent, m.UnprovenLinks(now).Ints())
	}
	if sent := run(3*time.Second, minSparePace/2); sent == 0 || !m.UnprovenLinks(now).Has(peer) {
		t.Errorf("under a light load: %d unanswered probes went, and %v are unproven", sent, m.UnprovenLinks(now).Ints())
	}
}
