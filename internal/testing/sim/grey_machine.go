package sim

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

// A processorLimit makes a machine's processor slow. The zero value is a processor that takes no time.
type processorLimit struct {
	stepTime       time.Duration // what each turn of the loop and each job take, whatever they do
	bytesPerSecond int64         // of frames sent and received; 0 if unlimited
}

// A slowLoop is the state of a process's loop on a slow processor. While the loop is busy with
// one turn, inputs wait, and the next turn takes all of them.
type slowLoop struct {
	busy    bool
	inTurn  bool // the inputs of a turn are being handled
	waiting []func()
	bytes   int // of the frames that the next turn must pay for
	watch   loopWatch
}

// A loopWatch runs a real server's watchdog for a simulated process. Its checks are made up for
// whenever their inputs are about to change, so they need no events.
type loopWatch struct {
	watchdog health.Watchdog
	turns    uint64
	checkAt  time.Duration    // when the next check is due
	state    health.LoopState // the last check's, unless the loop has turned since
}

// slowProcessor slows the loop and the jobs of whatever process runs on a machine.
func (w *world) slowProcessor(m *machine, limit processorLimit) (end func()) {
	w.note("processor %d takes %v a step, and handles %d bytes a second", m.slot, limit.stepTime, limit.bytesPerSecond)
	m.processor = limit
	return func() { m.processor = processorLimit{} }
}

// slowAllWork is like [world.slowProcessor], but execution is limited to the same rate.
func (w *world) slowAllWork(m *machine, limit processorLimit) (end func()) {
	endLoop := w.slowProcessor(m, limit)
	m.executeRate = limit.bytesPerSecond
	return func() { endLoop(); m.executeRate = 0 }
}

// slowWrites limits the rate at which a machine's disk takes writes, for all lanes together.
// To add a delay to each job of one lane instead, set [machine.slowness].
func (w *world) slowWrites(m *machine, bytesPerSecond int64) (end func()) {
	w.note("disk %d writes %d bytes a second", m.slot, bytesPerSecond)
	m.writeRate = bytesPerSecond
	return func() { m.writeRate, m.writesEndAt = 0, 0 }
}

// waitsForProcessor reports whether an input must wait for the next turn of a slow loop, and if so queues the input.
func (p *process) waitsForProcessor(do func()) bool {
	l := &p.loop
	if l.inTurn || !l.busy && p.machine.processor == (processorLimit{}) {
		p.runWatchdog()
		l.watch.turns++
		l.watch.state = health.LoopTurns
		return false
	}
	l.waiting = append(l.waiting, do)
	if !l.busy {
		p.beginTurn()
	}
	return true
}

func (p *process) beginTurn() {
	l, limit := &p.loop, p.machine.processor
	takes := limit.stepTime + timeFor(l.bytes, limit.bytesPerSecond)
	l.busy, l.bytes = true, 0
	p.w.afterSlowWork(takes, func() bool { return p.machine.processor == limit }, func() {
		inputs := l.waiting
		l.waiting, l.inTurn = nil, true
		for _, do := range inputs {
			p.input(do)
		}
		l.busy, l.inTurn = false, false
	})
}

// afterSlowWork schedules do for when some work is done, or for when the fault that slows the work has ended.
func (w *world) afterSlowWork(takes time.Duration, stillSlow func() bool, do func()) {
	switch {
	case takes <= election:
		w.after(takes, do)
	case stillSlow():
		w.after(election, func() { w.afterSlowWork(takes-election, stillSlow, do) })
	default:
		w.after(0, do)
	}
}

// stuck reports whether the watchdog of a real server would report the process as not ready.
func (p *process) stuck() bool {
	p.runWatchdog()
	return p.loop.watch.state != health.LoopTurns
}

// runWatchdog makes the checks that are due. Of those that fell into a pause, one is made when the pause ends.
func (p *process) runWatchdog() {
	for w := &p.loop.watch; p.paused == 0 && w.checkAt <= p.w.now; w.checkAt += health.WatchdogInterval {
		w.checkAt = max(w.checkAt, p.resumedAt)
		w.state = w.watchdog.Check(w.checkAt, w.turns)
	}
}

// chargeFrame makes a slow processor pay for a frame that its process sends or receives.
func (p *process) chargeFrame(frame []byte) {
	if p.machine.processor.bytesPerSecond > 0 {
		p.loop.bytes += len(frame)
	}
}

// A greyDelay is the longest that a grey fault has lately delayed a frame to some process. The
// frame's reading of its sender's clock is that old, and the promise about dates allows for it.
type greyDelay struct{ length, until time.Duration }

func (d greyDelay) asOf(now time.Duration) time.Duration {
	if now > d.until {
		return 0
	}
	return d.length
}

func (p *process) noteGreyDelay(frame *packet) {
	now := p.w.now
	if delay := now - frame.sentAt; (frame.queued || p.loop.inTurn) && delay >= p.greyDelay.asOf(now) {
		p.greyDelay = greyDelay{delay, now + 2*p.w.plan.replica.Protocol.WithDefaults().Election} // for as long as the reading is used
	}
}

// writeDelay returns how long a slow disk needs for the bytes that the process has written since
// the last call, behind the writes of other lanes.
func (p *process) writeDelay() time.Duration {
	m, bytes := p.machine, p.unpaidWriteBytes
	p.unpaidWriteBytes = 0
	if m.writeRate == 0 || bytes == 0 {
		return 0
	}
	m.writesEndAt = max(m.writesEndAt, p.w.now) + timeFor(bytes, m.writeRate)
	return m.writesEndAt - p.w.now
}

// slowlyExecuted returns the size of the entries that a job has just executed, if execution is slow.
// It must be called before the oracle takes note of them.
func (p *process) slowlyExecuted(which work.Lane) (bytes int) {
	if which != work.Apply || p.machine.executeRate == 0 {
		return 0
	}
	log := p.w.oracle.log
	applied := min(p.replica.Store().State().Applied.Index, vsr.Index(len(log)))
	for _, e := range log[min(p.applied, applied):applied] {
		bytes += len(e.Encoded())
	}
	return bytes
}

// afterExecuting calls done once slow execution has got through some bytes, or has ceased to be slow.
func (p *process) afterExecuting(bytes int, done func()) {
	rate := p.machine.executeRate
	if bytes == 0 || rate == 0 {
		done()
		return
	}
	part := min(bytes, int(rate/10)+1)
	p.w.after(timeFor(part, rate), func() { p.afterExecuting(bytes-part, done) })
}

// endSlowness makes a machine's processor and disk as fast as any other's.
func (m *machine) endSlowness() {
	m.processor, m.writeRate, m.writesEndAt = processorLimit{}, 0, 0
	m.executeRate = 0
	clear(m.slowness[:])
}
