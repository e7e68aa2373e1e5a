package rate

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A path is a fluid model of donors that send to slot 3 through one shared queue. Slot 2 is in
// the receiver's site. The model drives a Scheduler as a real receiver does, but moves no data.
type path struct {
	capacity      float64 // bytes a second
	logRate       float64
	distance      time.Duration // added to every round trip
	jitter        time.Duration
	stalls        float64 // the chance that a poll begins 60 ms of slow ones
	stalledUntil  time.Duration
	limits        map[int]float64         // what a donor can send at most
	noise         func(int) time.Duration // more delay for a donor's next poll
	pauses        bool                    // each donor sends nothing for 200 ms in every 10 s, as under BBR
	commitsSlow   bool
	backlogged    bool
	outsideQuorum [slots]bool
	slowCommitsAt [slots]bool
	buffer        time.Duration // if set, the longest that the queue can be: TCP holds back the rest

	runTime, stopTime time.Duration                        // the mean spells in which the receiver has a processor, and has none
	commitLatency     func(copyRate float64) time.Duration // if set, the guard watches it

	stopped, tickDue, ticking bool
	switchAt                  time.Duration // when stopped next changes
	inbox                     []func()      // has arrived at a stopped receiver
	guard                     LatencyGuard
	tickBytes                 float64 // sent since the last tick
	scheduler                 *Scheduler
	donors                    []donor // nearest first
	rng                       *rand.Rand
	now                       time.Duration
	queue                     float64 // bytes
	asked                     [slots][]RequestID
	credit                    [slots]float64
	arrives                   map[time.Duration][]func()
}

type donor struct {
	slot int
	*Flow
}

const (
	slots     = 5
	tick      = 10 * time.Millisecond
	timeout   = 250 * time.Millisecond
	step      = 100 * time.Microsecond
	gigabit   = 125e6
	pathChunk = 256 << 10
)

var oneWay = []time.Duration{10 * step, 10 * step, step, 0, 60 * step}

func newPath(capacity float64, donors ...int) *path {
	p := &path{capacity: capacity, logRate: capacity / 10, limits: map[int]float64{}, now: time.Second}
	p.rng, p.arrives = rand.New(rand.NewPCG(1, 2)), map[time.Duration][]func(){}
	p.scheduler = NewScheduler(Limits{MinRate: int64(capacity / 30)}, timeout)
	for _, slot := range []int{2, 0, 1, 4} {
		p.donors = append(p.donors, donor{slot, p.scheduler.AddFlow(slot == 2)})
	}
	p.scheduler.Start(p.now)
	for _, slot := range donors {
		p.limits[slot] = unlimited
	}
	return p
}

type pathResult struct {
	use              float64 // of the capacity
	mean, p99, worst time.Duration
	bySlot           [slots]float64 // share of the bytes
}

func (p *path) run(d time.Duration) (r pathResult) {
	var delays []time.Duration
	var total float64
	for end := p.now + d; p.now < end; p.now += step {
		p.schedule()
		p.inbox = append(p.inbox, p.arrives[p.now]...)
		delete(p.arrives, p.now)
		if !p.stopped {
			for _, arrive := range p.inbox {
				arrive()
			}
			p.inbox = nil
		}
		if p.ticking {
			p.scheduler.Tick(p.now, p.commitsSlow || p.guard.Tripped(), p.backlogged)
			p.observeCommits()
		}
		delay := time.Duration(p.queue / p.capacity * 1e9)
		for _, donor := range p.donors {
			if p.limits[donor.slot] > 0 {
				sent := p.drive(donor, delay)
				p.tickBytes += sent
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

// schedule decides whether the receiver has a processor in this step, and whether it ticks. A tick that it has missed comes late.
func (p *path) schedule() {
	if mean := p.runTime; p.stopTime > 0 && p.now >= p.switchAt {
		p.stopped = !p.stopped
		if p.stopped {
			mean = p.stopTime
		}
		p.switchAt = p.now + time.Duration(p.rng.ExpFloat64()*float64(mean))
	}
	p.tickDue = p.tickDue && !p.ticking || p.now%tick == 0
	p.ticking = p.tickDue && !p.stopped
}

func (p *path) observeCommits() {
	if p.commitLatency != nil {
		p.guard.Observe(p.commitLatency(p.tickBytes/tick.Seconds()), p.scheduler.AtSpeed(p.now))
	}
	p.tickBytes = 0
}

// drive polls one donor, asks it for chunks, and returns what it sends in one step.
func (p *path) drive(donor donor, delay time.Duration) (sent float64) {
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
	if o := (Report{Sent: p.now, LogRate: int64(p.logRate), CommitsSlow: p.slowCommitsAt[slot], OutsideQuorum: p.outsideQuorum[slot]}); p.ticking {
		p.arrives[arrival] = append(p.arrives[arrival], func() { p.scheduler.Observe(p.now, donor.Flow, o) })
	}
	for !p.stopped && donor.Fresh(p.now) && donor.HasRoom() && !p.scheduler.Paused(p.now) {
		request := p.scheduler.Request(p.now, donor.Flow, pathChunk)
		p.asked[slot] = append(p.asked[slot], request.RequestID)
	}
	paused := p.pauses && (p.now+time.Duration(slot)*time.Second)%(10*time.Second) < 200*time.Millisecond
	if len(p.asked[slot]) == 0 || paused {
		return 0
	}
	sent = min(donor.Rate(), p.limits[slot], 10*p.capacity) * step.Seconds()
	if p.buffer > 0 && delay >= p.buffer {
		sent = min(sent, p.capacity*step.Seconds()*donor.Rate()/p.scheduler.totalRate())
	}
	p.credit[slot] += sent
	if p.credit[slot] >= pathChunk {
		t := p.asked[slot][0]
		p.asked[slot], p.credit[slot] = p.asked[slot][1:], p.credit[slot]-pathChunk
		p.arrives[arrival] = append(p.arrives[arrival], func() { donor.Answered(p.now, t, pathChunk) })
	}
	return sent
}

func (r pathResult) expect(t *testing.T, leastUse float64, p99 time.Duration) {
	t.Helper()
	t.Logf("used %.1f%%; queue p99 %v, worst %v; shares %.2f", 100*r.use, r.p99, r.worst, r.bySlot)
	if r.use < leastUse || r.p99 > p99 {
		t.Errorf("want at least %.0f%% at a p99 of at most %v", 100*leastUse, p99)
	}
}

func TestTheControllerFillsALinkWithoutAQueue(t *testing.T) {
	for _, donors := range [][]int{{2}, {1}, {4}, {0, 1, 4}, {1, 2, 4}} {
		newPath(gigabit, donors...).run(40*time.Second).expect(t, 0.88, time.Millisecond)
	}
}

func TestTheControllerFindsSlowAndFastLinks(t *testing.T) {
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

// makeBusy replays the delays of successive polls to a real donor: a virtual machine
// of four cores, two thirds busy, whose link was not full. The file gives the delays in units of step.
func (p *path) makeBusy(t *testing.T, donors ...int) {
	t.Helper()
	text, err := os.ReadFile("testdata/busy-donor.txt")
	if err != nil {
		t.Fatal(err)
	}
	delays := strings.Fields(string(text))
	p.noise = func(slot int) time.Duration {
		if !slices.Contains(donors, slot) {
			return 0
		}
		steps, _ := strconv.Atoi(delays[(int(p.now/tick)+200*slot)%len(delays)])
		return time.Duration(steps) * step
	}
}

func TestBusyMachinesAreNotTakenForAFullLink(t *testing.T) {
	for _, donors := range [][]int{{2}, {1, 2, 4}, {0, 1, 4}} {
		p := newPath(gigabit, donors...)
		p.makeBusy(t, donors...)
		p.run(40*time.Second).expect(t, 0.88, 5*time.Millisecond)
	}
}

// A jittery flow is the last to notice each queue. Without weighted growth it would end up with nearly all of the work.
func TestABusyDonorDoesNotTakeOverTheWork(t *testing.T) {
	for _, busy := range [][]int{{0}, {0, 1}, {0, 1, 4}} {
		p := newPath(gigabit, 0, 1, 4)
		p.makeBusy(t, busy...)
		p.run(60 * time.Second)
		r := p.run(30 * time.Second)
		r.expect(t, 0.88, 5*time.Millisecond)
		if slices.Max(r.bySlot[:]) > 0.6 {
			t.Errorf("with %v busy, the shares are %.2f", busy, r.bySlot)
		}
	}
}

func TestTheControllerFollowsTheCapacity(t *testing.T) {
	p := newPath(gigabit, 1)
	p.run(5 * time.Second)
	p.capacity /= 3
	p.run(time.Second)
	p.run(10*time.Second).expect(t, 0.85, 2*time.Millisecond)
	p.capacity *= 3
	p.run(8 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestANearDonorDoesItsWeightedShareUnlessItIsVerySlow(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	if r := p.run(30 * time.Second); r.bySlot[2] < 0.45 || r.bySlot[2] > 0.55 {
		t.Errorf("the near donor sent %.2f", r.bySlot[2])
	}
	p.limits[2] = gigabit / 10
	p.run(10 * time.Second)
	p.run(20*time.Second).expect(t, 0.85, 2*time.Millisecond)
}

func TestADonorThatNoCommitWaitsForDoesMostOfTheWorkUnlessItIsVerySlow(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	p.outsideQuorum[4] = true
	p.run(5 * time.Second)
	r := p.run(30 * time.Second)
	r.expect(t, 0.88, 2*time.Millisecond)
	if r.bySlot[4] < 0.9 {
		t.Errorf("the shares are %.2f", r.bySlot)
	}
	p.limits[4] = gigabit / 10
	p.run(10*time.Second).expect(t, 0.7, 2*time.Millisecond)
	p.run(20*time.Second).expect(t, 0.85, 2*time.Millisecond)
}

func TestSlowCommitsSlowACopyToItsMinimumRateAndNoFurther(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.run(5 * time.Second)
	p.commitsSlow = true
	p.run(5 * time.Second)
	minimum := (p.logRate + float64(p.scheduler.Limits.MinRate)) / gigabit
	if r := p.run(5 * time.Second); r.use < 0.98*minimum || r.use > 1.05*minimum {
		t.Errorf("it used %.3f of the link, want %.3f", r.use, minimum)
	}
}

func TestRatesFallWhileTheReceiverCannotStoreWhatArrives(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.run(5 * time.Second)
	p.backlogged = true
	p.run(2 * time.Second)
	if r := p.run(time.Second); r.use > 0.5 {
		t.Errorf("it still used %.2f of the link", r.use)
	}
	p.backlogged = false
	p.run(3 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestAnUnthrottledCopyFillsTheQueue(t *testing.T) {
	p := newPath(gigabit, 1)
	p.scheduler.Limits.Unthrottled = true
	if r := p.run(5 * time.Second); r.use < 0.99 || r.p99 < 10*time.Millisecond {
		t.Errorf("it used %.2f with a queue of %v", r.use, r.p99)
	}
}

func TestStallsCostLittleWhenSeveralDonorsShareTheLink(t *testing.T) {
	for _, donors := range [][]int{{1, 2, 4}, {0, 1, 4}} {
		p := newPath(gigabit, donors...)
		p.stalls = 0.01
		p.run(40*time.Second).expect(t, 0.9, 2*time.Millisecond)
	}
}

func TestTheControllerFillsALongLink(t *testing.T) {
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

// While the log grows faster than the link, the minimum rate keeps the link's queue full.
func TestTheQueueDrainsOnceABurstOfWritesHasPassed(t *testing.T) {
	for _, burst := range []time.Duration{5 * time.Second, 70 * time.Second} {
		p := newPath(gigabit, 1, 4)
		p.buffer, p.logRate = 10*time.Millisecond, 1.5*gigabit
		p.run(burst)
		p.logRate = gigabit / 10
		p.run(5 * time.Second)
		p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
	}
}

func TestFarDonorsTakeOverFromANearOneWhoseCommitsAreSlow(t *testing.T) {
	p := newPath(gigabit, 1, 2, 4)
	p.run(100 * time.Millisecond)
	p.slowCommitsAt[2] = true
	p.run(8 * time.Second)
	p.run(10*time.Second).expect(t, 0.88, 2*time.Millisecond)
}

func TestANearDonorGetsItsShareBackAfterABusySpell(t *testing.T) {
	for _, busy := range [][]int{{2}, {1, 2, 4}} {
		for _, spell := range []time.Duration{time.Second, 10 * time.Second} {
			p := newPath(gigabit, 1, 2, 4)
			p.makeBusy(t, busy...)
			p.run(spell)
			p.noise = nil
			p.run(28 * time.Second) // the near donor gains some of the rate each time that the link fills
			r := p.run(10 * time.Second)
			r.expect(t, 0.88, 2*time.Millisecond)
			if r.bySlot[2] < 0.45 || r.bySlot[2] > 0.55 {
				t.Errorf("after %v with %v busy, the shares are %.2f", spell, busy, r.bySlot)
			}
		}
	}
}

// losePackets delays polls as TCP would. A lost packet is resent after a round trip and a quarter,
// or one time in twenty after a timeout, and every poll that is sent meanwhile waits for it. About
// five packets share a poll's connections in each tick.
func (p *path) losePackets(fraction float64) {
	var resentAt [slots]time.Duration
	p.noise = func(slot int) time.Duration {
		if p.rng.Float64() < 5*fraction {
			wait := (2*oneWay[slot] + p.distance) * 5 / 4
			if p.rng.IntN(20) == 0 {
				wait += 200 * time.Millisecond
			}
			resentAt[slot] = max(resentAt[slot], p.now+wait)
		}
		return max(resentAt[slot]-p.now, 0).Truncate(step)
	}
}

// A loss of 0.1% must cost nothing. At 1%, polls wait so often for retransmissions that a real queue is
// noticed late. That queue must still cost a commit much less than the round trip of a retransmission.
func TestRetransmissionsAreNotTakenForAQueue(t *testing.T) {
	for _, distance := range []time.Duration{0, 20 * time.Millisecond, 80 * time.Millisecond} {
		for _, loss := range []float64{0.001, 0.01} {
			for _, donors := range [][]int{{1}, {0, 1, 4}} {
				p := newPath(gigabit, donors...)
				p.distance = distance
				p.losePackets(loss)
				p.run(8 * time.Second)
				t.Logf("%v away, with %v lost", distance, loss)
				queue := 2 * time.Millisecond
				if loss > 0.001 {
					queue += distance / 2
				}
				p.run(30*time.Second).expect(t, 0.88, queue)
			}
		}
	}
}

func TestThePausesOfBBRCostLittleOfTheLink(t *testing.T) {
	for _, donors := range [][]int{{1}, {0, 1, 4}} {
		p := newPath(gigabit, donors...)
		p.distance, p.pauses = 20*time.Millisecond, true
		p.run(8 * time.Second)
		p.run(60*time.Second).expect(t, 0.9, 2*time.Millisecond)
	}
}

// A connection stalls so after a few losses in a row, and a donor while its disk is busy.
func TestACopyGainsOnTheLogAlthoughADistantDonorOftenStalls(t *testing.T) {
	const stall, period, periods = 400 * time.Millisecond, 2 * time.Second, 10
	p := newPath(gigabit, 1)
	p.distance, p.logRate = 80*time.Millisecond, gigabit/2
	p.run(8 * time.Second)
	var use float64
	for range periods {
		p.limits[1] = 1
		p.run(stall)
		p.limits[1] = gigabit
		use += p.run(period-stall).use * (period - stall).Seconds() / (periods * period).Seconds()
	}
	if use < 0.6 {
		t.Errorf("the copy used %.2f of the link, and the log grows by half of it", use)
	}
}

func TestACopyStartsQuicklyAndWithLittleQueue(t *testing.T) {
	for _, test := range []struct {
		capacity       float64
		distance, full time.Duration // the link is in full use after full
		queue          time.Duration
	}{
		{10 * gigabit, 0, 2 * time.Second, 10 * time.Millisecond},
		{gigabit, 0, time.Second, 10 * time.Millisecond},
		{gigabit / 4, 30 * time.Millisecond, time.Second, 12 * time.Millisecond},
		{gigabit / 4, 80 * time.Millisecond, 2 * time.Second, 20 * time.Millisecond},
	} {
		p := newPath(test.capacity, 1, 4)
		p.distance, p.logRate, p.scheduler.Limits.MinRate = test.distance, 15e6, 4<<20
		if worst := p.run(test.full).worst; worst > test.queue {
			t.Errorf("%+v: the queue reached %v", test, worst)
		}
		p.run(2*time.Second).expect(t, 0.85, test.queue)
	}
}

func TestAReceiverDoesNotTakeItsOwnStallsForAFullLink(t *testing.T) {
	for _, test := range []struct {
		runs, stops time.Duration // in milliseconds
		use         float64
	}{{2, 2, 0.9}, {1, 4, 0.9}, {20, 20, 0.85}, {50, 50, 0.8}, {200, 50, 0.9}, {25, 75, 0.7}} {
		for _, donors := range [][]int{{4}, {1, 2, 4}} {
			p := newPath(gigabit, donors...)
			p.runTime, p.stopTime = test.runs*time.Millisecond, test.stops*time.Millisecond
			t.Logf("it runs for %v and stops for %v", p.runTime, p.stopTime)
			p.run(5 * time.Second)
			p.run(20*time.Second).expect(t, test.use, 8*time.Millisecond+p.stopTime/8)
		}
	}
}
