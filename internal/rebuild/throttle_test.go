package rebuild

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A path is a fluid model of donors that send to slot 3 through one shared queue.
// It drives peers, flows and throttles as the Agent does, with no data.
type path struct {
	capacity       float64 // bytes a second
	live           float64
	distance       time.Duration // added to every round trip
	jitter         time.Duration
	stalls         float64 // the chance that a probe begins 60 ms of slow ones
	stalledUntil   time.Duration
	limits         map[vsr.Slot]float64         // what a donor can send at most
	noise          func(vsr.Slot) time.Duration // more delay for a donor's next probe
	strained       bool
	swamped        bool
	resting        bool
	bystanders     [vsr.MaxSlots]bool
	strainedDonors [vsr.MaxSlots]bool
	buffer         time.Duration // if set, the longest that the queue can be: TCP holds back the rest
	config         Config

	peers   peers
	rng     *rand.Rand
	now     time.Duration
	queue   float64 // bytes
	asked   [vsr.MaxSlots][]ticket
	credit  [vsr.MaxSlots]float64
	arrives map[time.Duration][]func()
}

const (
	step      = 100 * time.Microsecond
	gigabit   = 125e6
	pathChunk = 256 << 10
)

var oneWay = []time.Duration{10 * step, 10 * step, step, 0, 60 * step}

func newPath(capacity float64, donors ...vsr.Slot) *path {
	p := &path{capacity: capacity, live: capacity / 10, limits: map[vsr.Slot]float64{}, now: time.Second}
	p.config = Config{Self: 3, Sites: sites, MinRate: int64(capacity / 30)}.withDefaults()
	p.peers, p.rng, p.arrives = newPeers(p.config), rand.New(rand.NewPCG(1, 2)), map[time.Duration][]func(){}
	p.peers.setSurveying(p.now, true)
	for _, slot := range donors {
		p.limits[slot] = unlimitedRate
	}
	return p
}

type pathResult struct {
	use              float64 // of the capacity
	mean, p99, worst time.Duration
	bySlot           [vsr.MaxSlots]float64 // share of the bytes
}

func (p *path) run(d time.Duration) (r pathResult) {
	var delays []time.Duration
	var total float64
	for end := p.now + d; p.now < end; p.now += step {
		for _, arrive := range p.arrives[p.now] {
			arrive()
		}
		delete(p.arrives, p.now)
		if p.now%tick == 0 {
			p.peers.tick(p.now, p.config, p.strained, p.swamped)
		}
		delay := time.Duration(p.queue / p.capacity * 1e9)
		for _, donor := range p.peers.all {
			if p.limits[donor.slot] > 0 {
				sent := p.drive(donor, delay)
				p.queue, total, r.bySlot[donor.slot] = p.queue+sent, total+sent, r.bySlot[donor.slot]+sent
			}
		}
		p.queue = max(p.queue-p.capacity*step.Seconds(), 0)
		delays, r.mean = append(delays, delay), r.mean+delay/(d/step)
	}
	slices.Sort(delays)
	r.use, r.p99, r.worst = total/d.Seconds()/p.capacity, delays[len(delays)*99/100], delays[len(delays)-1]
	for slot := range r.bySlot {
		r.bySlot[slot] /= total
	}
	return r
}

// drive probes one donor, asks it for chunks, and returns what it sends in one step.
func (p *path) drive(donor *peer, delay time.Duration) (sent float64) {
	slot := donor.slot
	arrival := p.now + (2*oneWay[slot] + p.distance + delay + time.Duration(p.rng.Int64N(int64(p.jitter)+1))).Truncate(step)
	if p.now%tick == 0 && p.rng.Float64() < p.stalls {
		p.stalledUntil = p.now + 60*time.Millisecond
	}
	if p.now < p.stalledUntil {
		arrival += 15 * step
	}
	if p.noise != nil && p.now%tick == 0 {
		arrival += p.noise(slot)
	}
	if o := (offer{Sent: p.now, Live: int64(p.live), Resting: p.resting, Strained: p.strainedDonors[slot], Bystander: p.bystanders[slot]}); p.now%tick == 0 {
		p.arrives[arrival] = append(p.arrives[arrival], func() { p.peers.hear(p.now, donor, o) })
	}
	for donor.fresh(p.now) && !p.peers.reserved(p.now, donor) && donor.flow.hasRoom() {
		p.peers.engage(p.now, p.config, donor)
		t, _ := donor.flow.ask(p.now, pathChunk, p.config.Timeout)
		p.asked[slot] = append(p.asked[slot], t)
	}
	if len(p.asked[slot]) == 0 {
		return 0
	}
	sent = min(donor.flow.throttle.rate, p.limits[slot], 10*p.capacity) * step.Seconds()
	if p.buffer > 0 && delay >= p.buffer {
		sent = min(sent, p.capacity*step.Seconds()*donor.flow.throttle.rate/p.peers.rate())
	}
	p.credit[slot] += sent
	if p.credit[slot] >= pathChunk {
		t := p.asked[slot][0]
		p.asked[slot], p.credit[slot] = p.asked[slot][1:], p.credit[slot]-pathChunk
		p.arrives[arrival] = append(p.arrives[arrival], func() { donor.flow.answered(p.now, t, pathChunk, p.config.Timeout) })
	}
	return sent
}

func (r pathResult) expect(t *testing.T, leastUse float64, p99 time.Duration) {
	t.Helper()
	t.Logf("used %.1f%%; queue p99 %v, worst %v; shares %.2f", 100*r.use, r.p99, r.worst, r.bySlot[:len(sites)])
	if r.use < leastUse || r.p99 > p99 {
		t.Errorf("want at least %.0f%% at a p99 of at most %v", 100*leastUse, p99)
	}
}

func TestTheThrottleFillsALinkWithoutAQueue(t *testing.T) {
	for _, donors := range [][]vsr.Slot{{2}, {1}, {4}, {0, 1, 4}, {1, 2, 4}} {
		newPath(gigabit, donors...).run(40*time.Second).expect(t, 0.88, time.Millisecond)
	}
}

func TestTheThrottleFindsSlowAndFastLinks(t *testing.T) {
	for _, capacity := range []float64{gigabit / 20, gigabit * 4} {
		p := newPath(capacity, 1, 4)
		p.run(8 * time.Second)
		p.run(30*time.Second).expect(t, 0.88, 2*time.Millisecond)
	}
}

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	p := newPath(gigabit, 4)
	p.jitter = 3 * time.Millisecond
	p.run(40*time.Second).expect(t, 0.8, 5*time.Millisecond)
}

func TestABusyProcessorCostsLittleOfTheLink(t *testing.T) {
	p := newPath(gigabit, 2)
	p.stalls = 0.01
	p.run(60*time.Second).expect(t, 0.8, 2*time.Millisecond)
}

// makeBusy replays the delays of successive probes to a real donor: a virtual machine
// of four cores, two thirds busy, whose link was not full. The file has them in steps.
func (p *path) makeBusy(t *testing.T, donors ...vsr.Slot) {
	t.Helper()
	text, err := os.ReadFile("testdata/busy-donor.txt")
	if err != nil {
		t.Fatal(err)
	}
	delays := strings.Fields(string(text))
	p.noise = func(slot vsr.Slot) time.Duration {
		if !slices.Contains(donors, slot) {
			return 0
		}
		steps, _ := strconv.Atoi(delays[(int(p.now/tick)+200*int(slot))%len(delays)])
		return time.Duration(steps) * step
	}
}

func TestBusyMachinesAreNotTakenForAFullLink(t *testing.T) {
	for _, donors := range [][]vsr.Slot{{2}, {1, 2, 4}, {0, 1, 4}} {
		p := newPath(gigabit, donors...)
		p.makeBusy(t, donors...)
		p.run(40*time.Second).expect(t, 0.88, 5*time.Millisecond)
	}
}

func TestABusyDonorIsLeftLessOfTheWork(t *testing.T) {
	for _, c := range []struct {
		busy []vsr.Slot
		most float64 // that any of them supplies
	}{{[]vsr.Slot{2}, 0.3}, {[]vsr.Slot{1, 2}, 0.3}, {[]vsr.Slot{1, 2, 4}, 0.45}} {
		p := newPath(gigabit, 1, 2, 4)
		p.makeBusy(t, c.busy...)
		p.run(20 * time.Second)
		r := p.run(30 * time.Second)
		r.expect(t, 0.88, 5*time.Millisecond)
		if slices.ContainsFunc(c.busy, func(slot vsr.Slot) bool { return r.bySlot[slot] > c.most }) {
			t.Errorf("with %v busy, the shares are %.2f", c.busy, r.bySlot[:len(sites)])
		}
	}
}

func TestTheThrottleFollowsTheCapacity(t *testing.T) {
	p := newPath(gigabit, 1)
	p.run(5 * time.Second)
	p.capacity /= 3
	p.run(time.Second)
	p.run(10*time.Second).expect(t, 0.85, 2*time.Millisecond)
	p.capacity *= 3
	p.run(8 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestFarDonorsYieldToANearOneUnlessItCrawls(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	if r := p.run(30 * time.Second); r.bySlot[2] < 0.9 {
		t.Errorf("the near donor sent only %.2f", r.bySlot[2])
	}
	p.limits[2] = gigabit / 10
	p.run(10 * time.Second)
	p.run(20*time.Second).expect(t, 0.85, 2*time.Millisecond)
}

func TestADonorThatNoCommitWaitsForDoesMostOfTheWorkUnlessItCrawls(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	p.bystanders[4] = true
	p.run(5 * time.Second)
	r := p.run(30 * time.Second)
	r.expect(t, 0.88, 2*time.Millisecond)
	if r.bySlot[4] < 0.6 {
		t.Errorf("the shares are %.2f", r.bySlot[:len(sites)])
	}
	p.limits[4] = gigabit / 10
	p.run(10 * time.Second)
	p.run(20*time.Second).expect(t, 0.85, 2*time.Millisecond)
}

func TestStrainSlowsACopyToItsFloorAndNoFurther(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.run(5 * time.Second)
	p.strained = true
	p.run(5 * time.Second)
	floor := (p.live + float64(p.config.MinRate)) / gigabit
	if r := p.run(5 * time.Second); r.use < 0.98*floor || r.use > 1.05*floor {
		t.Errorf("it used %.3f of the link, want %.3f", r.use, floor)
	}
}

func TestRatesFallWhileTheReceiverCannotStoreWhatArrives(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.run(5 * time.Second)
	p.swamped = true
	p.run(2 * time.Second)
	if r := p.run(time.Second); r.use > 0.5 {
		t.Errorf("it still used %.2f of the link", r.use)
	}
	p.swamped = false
	p.run(3 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestADonorKeepsPartOfASlowDiskForItself(t *testing.T) {
	const disk, wanted = 60e6, 110e6
	var r reserve
	var served float64
	ticks, full := 6000, 0
	for i := 1; i <= ticks; i++ {
		asked := min(wanted, cmp.Or(r.limit, wanted))
		served += min(asked, disk) * tick.Seconds()
		if asked > disk {
			full++
		}
		r.observe(time.Duration(i)*tick, asked > disk, int64(served), 1e6)
	}
	if use := served / disk / (time.Duration(ticks) * tick).Seconds(); full > ticks/20 || use < 0.8 {
		t.Errorf("the copy took %.2f of the disk, and all of it at %d of %d ticks", use, full, ticks)
	}
}

func TestWithTheThrottleOffTheQueueFills(t *testing.T) {
	p := newPath(gigabit, 1)
	p.config.Unthrottled = true
	if r := p.run(5 * time.Second); r.use < 0.99 || r.p99 < 10*time.Millisecond {
		t.Errorf("it used %.2f with a queue of %v", r.use, r.p99)
	}
}

func TestStrainBlamesTheCopyOnlyWhileItIsHard(t *testing.T) {
	var s strain
	for _, period := range []struct {
		latency        time.Duration
		hard, strained bool
	}{
		{3 * time.Millisecond, false, false},
		{3500 * time.Microsecond, true, false},
		{6 * time.Millisecond, true, true},
		{0, true, false},                     // no commits
		{6 * time.Millisecond, false, false}, // it stays slow without the copy
		{6 * time.Millisecond, true, false},
	} {
		for range 10 * strainTicks {
			s.observe(period.latency, period.hard)
		}
		if s.strained() != period.strained {
			t.Errorf("after %+v, strained is %v", period, s.strained())
		}
	}
}

// Found by the simulator: a lost request held up a whole pull for eight seconds.
func TestARequestMadeAtALowRateIsNotAwaitedAtThatRate(t *testing.T) {
	const timeout = 250 * time.Millisecond
	f := flow{throttle: throttle{rate: leastRate}}
	f.ask(0, maxSpanBytes, timeout)
	f.throttle.rate = 10e6
	for now := tick; now < time.Second; now += tick {
		f.tick(now, timeout)
	}
	if f.busy() {
		t.Errorf("it is awaited until %v", f.pending[0].deadline)
	}
}

func TestACopyAtItsFloorGainsWhatThePrimaryGivesUp(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.strained = true
	p.run(10 * time.Second)
	floor := (p.live + float64(p.config.MinRate)) / gigabit
	p.live, p.resting = p.live/4, true
	if r := p.run(10 * time.Second); r.use < 0.9*floor {
		t.Errorf("it used %.3f of the link, and before that %.3f", r.use, floor)
	}
}

func TestStrainDoesNotBlameACopyForTheLossThatCausedIt(t *testing.T) {
	var s strain
	spend := func(latency time.Duration, hard bool) bool {
		for range restPeriods * strainTicks {
			s.observe(latency, hard)
		}
		return s.strained()
	}
	spend(3*time.Millisecond, false)
	if spend(6*time.Millisecond, true) {
		t.Error("the copy was blamed for a latency that it found")
	}
	if !spend(9*time.Millisecond, true) {
		t.Error("the copy was not blamed for a latency that came later")
	}
}

func TestStallsCostLittleWhenSeveralDonorsShareTheLink(t *testing.T) {
	for _, donors := range [][]vsr.Slot{{1, 2, 4}, {0, 1, 4}} {
		p := newPath(gigabit, donors...)
		p.stalls = 0.01
		p.run(40*time.Second).expect(t, 0.9, 2*time.Millisecond)
	}
}

func TestTheThrottleFillsALongLink(t *testing.T) {
	for _, capacity := range []float64{gigabit / 10, gigabit} {
		p := newPath(capacity, 1, 2, 4)
		p.distance = 80 * time.Millisecond
		p.run(8 * time.Second)
		p.run(30*time.Second).expect(t, 0.92, 5*time.Millisecond)
	}
}

func TestALongerRouteIsNotTakenForAQueueForLong(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.run(5 * time.Second)
	p.distance = 5 * time.Millisecond
	p.run(15 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

// While the log grows faster than the link, the floor keeps the link's queue full.
func TestTheQueueDrainsOnceABurstOfWritesHasPassed(t *testing.T) {
	for _, burst := range []time.Duration{5 * time.Second, 70 * time.Second} {
		p := newPath(gigabit, 1, 4)
		p.buffer, p.live = 10*time.Millisecond, 1.5*gigabit
		p.run(burst)
		p.live = gigabit / 10
		p.run(5 * time.Second)
		p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
	}
}

func TestFarDonorsTakeOverFromANearOneWhoseCommitsSuffer(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	p.run(100 * time.Millisecond)
	p.strainedDonors[2] = true
	p.run(8 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestAStallIsNotTakenForASlowDisk(t *testing.T) {
	const wanted, stalledAt = 110e6, 1000
	for _, stall := range []int{35, 70, 100, 500} {
		var r reserve
		var served float64
		for i := 1; i <= 3000; i++ {
			stalled := i >= stalledAt && i < stalledAt+stall
			if !stalled {
				served += min(wanted, cmp.Or(r.limit, wanted)) * tick.Seconds()
			}
			r.observe(time.Duration(i)*tick, stalled, int64(served), 8<<20)
		}
		if lost := 30 - served/wanted - float64(stall)*tick.Seconds(); lost > 5 {
			t.Errorf("a stall of %d ticks cost a further %.1f s", stall, lost)
		}
	}
}

func TestANearDonorGetsTheWorkBackAfterABusySpell(t *testing.T) {
	for _, busy := range [][]vsr.Slot{{2}, {1, 2, 4}} {
		for _, spell := range []time.Duration{time.Second, 10 * time.Second} {
			p := newPath(gigabit, 1, 2, 4)
			p.makeBusy(t, busy...)
			p.run(spell)
			p.noise = nil
			p.run(slowTime + 20*time.Second) // it gains a part each time that the link fills
			r := p.run(10 * time.Second)
			r.expect(t, 0.88, 2*time.Millisecond)
			if r.bySlot[2] < 0.85 {
				t.Errorf("after %v with %v busy, the shares are %.2f", spell, busy, r.bySlot[:len(sites)])
			}
		}
	}
}
