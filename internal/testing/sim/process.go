package sim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A machine is a disk, a clock, and at most one process.
type machine struct {
	slot    vsr.Slot
	disk    *disk
	images  []*disk  // old copies of the disk, which an operator might restore
	process *process // nil while it is down

	watermark *memfs.FS   // the other device; nil if it is blank
	idle      idleMachine // the machine that this one has replaced, if any

	upgraded     bool // the next release is installed
	corruptsBulk bool // the machine flips bits in the bulk data that it sends
	wall         wallClock
	slowness     [work.Lanes]time.Duration
	diskFull     bool // another program has filled the disk

	processor   processorLimit
	executeRate int64         // of entries, in bytes a second; 0 if unlimited
	writeRate   int64         // of the disk, in bytes a second; 0 if unlimited
	writesEndAt time.Duration // when the disk will have finished the writes so far
}

// A process is a real replica, and the [replica.Env] that it runs in.
type process struct {
	w       *world
	machine *machine
	slot    vsr.Slot
	disk    *disk
	fs      *memfs.FS
	replica *replica.Replica

	newestVersion   vsr.Version // that its build supports
	settingsAtStart uint64      // the version that was committed when it started

	hadTwin     bool // the slot has had a second live process
	dead        bool
	stopping    bool     // the process has been asked to stop
	diskWasFull bool     // the disk has been full, so the process may stop with ENOSPC
	drafting    bool     // the process has resumed a half-written segment
	paused      int      // the number of faults that have paused the process
	backlog     []func() // the inputs that arrived during the pause
	dirty       bool     // the process has had input since its last Step

	resumedAs     vsr.Incarnation // the caller of the one roll call that an operator has allowed, or zero
	calledVouched bool            // its disk was vouched for when it last called the roll

	// The process's monotonic clock reads offset plus the simulated time, or offset plus stoppedAt
	// if that is set.
	offset, stoppedAt time.Duration
	resumedAt         time.Duration // when its last pause ended

	lanes      [work.Lanes]lane
	bulk       [vsr.MaxSlots]bulkConn
	coroutines coroutines
	// crashAtCall is the number of the disk call at which the process crashes, and crashKind says
	// how. See [process.crashAfter].
	crashAtCall int
	crashKind   crashKind

	loop             slowLoop
	greyDelay        greyDelay
	unpaidWriteBytes int // see [process.writeDelay]

	corruption memoryCorruption

	observed
}

// A crashKind is a way for a process to die.
type crashKind uint8

const (
	killed    crashKind = iota // unsynced writes survive in the page cache
	powerLost                  // each unsynced write is lost, kept or torn
)

func (e crashKind) String() string { return [...]string{"is killed", "loses power"}[e] }

var errCrashing = errors.New("the process is about to die")

func (p *process) String() string {
	if p.machine != p.w.machines[p.slot] {
		return fmt.Sprintf("twin of %d", p.slot)
	}
	return fmt.Sprintf("replica %d", p.slot)
}

// start runs a process on a machine that has none. If crashAfterCalls is positive, the process
// crashes after that many disk calls, perhaps before it has opened its files.
func (w *world) start(m *machine, crashAfterCalls int) {
	// A fault may still refer to a machine that its twin has replaced.
	if m.process != nil || m != w.machines[m.slot] && m != w.twins[m.slot] {
		return
	}
	w.mount(m)
	p := &process{
		w: w, machine: m, slot: m.slot, disk: m.disk, fs: m.disk.fs,
		diskWasFull: m.diskFull, offset: pick(w.rand, -w.now, 0, w.upTo(time.Hour)),
	}
	p.settingsAtStart = w.committedSettings().Version
	m.process = p
	for other := range w.running {
		if other.slot == p.slot && other != p {
			p.hadTwin, other.hadTwin = true, true
		}
	}
	w.note("%v starts", p)
	if crashAfterCalls > 0 {
		p.crashAfter(crashAfterCalls, pick(w.rand, killed, powerLost))
	}
	config := w.plan.replica
	config.Slot, config.FS, config.Probe = m.slot, watchedFS{p.fs, p}, p.probe
	config.Rand = rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64()))
	config.Unlisted &^= vsr.SetOf(m.slot)
	config.Logger = slog.New(slog.DiscardHandler)
	config.Store.Scheduler = p.choose
	config.Certificates = certificates{}
	if device := w.watermarkDevice(m); device != nil {
		config.WatermarkFS, config.WatermarkName = watchedFS{device, p}, watermarkName
	}
	config.Release = w.releaseOn(m)
	p.newestVersion = config.Release.Versions().Newest
	checkRefusal := w.checkRefusal(m)
	opened, err := replica.Open(config, p)
	checkRefusal(err == nil)
	switch {
	case p.crashed():
		w.probes["sim: crash while starting"]++
		w.handleExit(p, p.crashKind)
	case err != nil:
		w.stopped(p, err)
	default:
		p.replica = opened
		if !w.checkDiskState(p) {
			w.start(m, 0)
			return
		}
		p.disk.damage = slices.DeleteFunc(slices.Clone(p.disk.damage), damagedFile.inLog)
		p.inheritCorruption()
		w.checkStart(p)
		w.observe(p)
		w.checkStore(p)
		p.flush()
		w.after(w.upTo(tick), p.tick)
	}
}

func (p *process) probe(name string) {
	if p.dead {
		return
	}
	p.w.probes[name]++
	if name == "rebuild: the target became unavailable" || name == "rebuild: moved to a newer checkpoint" {
		p.w.probes["sim: compaction overtakes a copy"]++
	}
	p.drafting = p.drafting || name == "store: a bookmark's open segment was a draft"
	if strings.HasPrefix(name, "disk has lost") && !p.disk.everDamaged && !p.w.amnesia[p.slot].forgot {
		violate(durability, "%v has a sound disk, and says that its %s", p, name)
	}
	if name == "roll call begins" {
		p.calledVouched = p.state.Vouched
	}
	if name == "standby is swapped in" {
		p.w.oracle.swaps[p.replica.Protocol().State().View]++
	}
	p.followCorruption(name)
	p.w.traceProbe(p, name)
	p.w.fireTriggers(p, name)
}

func (p *process) tick() {
	p.input(func() {
		if p.stoppedAt == 0 {
			p.replica.Tick()
		}
		p.w.after(tick, p.tick)
	})
}

// input runs do on the replica's loop. As on a real loop, several inputs often share one Step.
func (p *process) input(do func()) {
	switch {
	case p.dead:
	case p.paused > 0:
		p.backlog = append(p.backlog, func() { p.input(do) })
	case p.waitsForProcessor(do):
	default:
		do()
		if !p.w.chance(p.w.plan.batching) {
			p.flush()
		} else {
			p.w.observe(p)
			if !p.dirty {
				p.dirty = true
				p.w.after(p.w.upTo(tick/10), func() { p.input(func() { p.dirty = false }) })
			}
		}
	}
}

func (p *process) flush() {
	p.w.observe(p)
	if p.replica.Err() == nil {
		p.replica.Step()
		p.w.observe(p)
	}
	if p.crashed() {
		p.w.handleExit(p, p.crashKind)
	} else if err := p.replica.Err(); err != nil {
		p.w.stopped(p, err)
	}
}

// Now implements [replica.Env].
func (p *process) Now() time.Duration {
	if p.stoppedAt != 0 {
		return p.offset + p.stoppedAt
	}
	return p.offset + p.w.now
}

// Wall implements [replica.Env].
func (p *process) Wall() time.Time { return epoch.Add(p.machine.wall.read(p.w.now)) }

var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Send implements [replica.Env].
func (p *process) Send(to vsr.Slot, parts ...[]byte) {
	p.w.send(&packet{from: p, to: to, frame: bytes.Join(parts, nil)})
}

// SendUrgent implements [replica.Env].
func (p *process) SendUrgent(to vsr.Slot, parts ...[]byte) {
	p.w.send(&packet{from: p, to: to, frame: bytes.Join(parts, nil), ownConnection: true})
}

// SendBulk implements [replica.Env].
func (p *process) SendBulk(to vsr.Slot, parts ...[]byte) {
	if line := &p.bulk[to]; len(line.queue) < bulkFrames {
		frame := bytes.Join(parts, nil)
		if data := parts[len(parts)-1]; p.machine.corruptsBulk && p.w.chance(0.5) && len(data) > 0 { // a probe may have only a header
			frame[len(frame)-1-p.w.rand.IntN(len(data))] ^= 1 << p.w.rand.IntN(8)
		}
		line.queue = append(line.queue, frame)
		if len(line.queue) == 1 {
			p.w.pumpBulk(p, to)
		}
	}
}

// Pace implements [replica.Env].
func (p *process) Pace(to vsr.Slot, bytesPerSecond int64) {
	p.bulk[to].pace = bytesPerSecond
}

// pause freezes the process, but not its clock.
func (p *process) pause() (resume func()) {
	p.w.note("%v is paused", p)
	p.runWatchdog()
	p.paused++
	return func() {
		p.paused--
		if p.paused == 0 {
			p.resume()
		}
	}
}

func (p *process) resume() {
	p.paused = 0
	if !p.dead {
		p.w.note("%v resumes", p)
	}
	p.resumedAt = p.w.now
	backlog := p.backlog
	p.backlog = nil
	// The timer, the connections and the lanes all wake at once, in no fixed order.
	if len(backlog) > 0 && !p.w.plan.steady {
		first := p.w.rand.IntN(len(backlog))
		backlog = append(backlog[first:], backlog[:first]...)
	}
	for _, do := range backlog {
		do()
	}
}

// stopClock stops the process's monotonic clock, so that none of its timeouts expire.
func (p *process) stopClock() {
	if p.stoppedAt == 0 {
		p.w.note("%v's clock stops", p)
		p.stoppedAt = p.w.now
		p.w.oracle.times.slowTimers |= only(p.slot)
	}
}

func (p *process) startClock() {
	if p.stoppedAt != 0 && !p.dead {
		p.w.note("%v's clock runs again", p)
		p.offset, p.stoppedAt = p.offset-(p.w.now-p.stoppedAt), 0
	}
}

// crashAfter lets the process make the given number of disk calls. The next call is cut short, and
// nothing that the process does afterwards has any effect.
func (p *process) crashAfter(calls int, how crashKind) {
	if !p.crashed() {
		p.fs.FailAfter(calls, errCrashing)
		p.crashAtCall, p.crashKind = p.fs.Calls()+calls+1, how
	}
}

func (p *process) crashed() bool { return p.crashAtCall > 0 && p.fs.Calls() >= p.crashAtCall }

// kill ends a machine's process, if it has one. A power cut affects the disk even if there is no
// process.
func (w *world) kill(m *machine, how crashKind) {
	if p := m.process; p != nil {
		defer p.abandonJobs()
		w.note("%v %v", p, how)
		p.dead, p.backlog, m.process = true, nil, nil
		w.abandonRequests(p)
		for peer := range w.running {
			if how == killed && peer.slot != p.slot && w.net.links[p.slot][peer.slot].cuts == 0 {
				w.after(w.net.latency, func() { peer.input(func() { peer.replica.PeerDown(p.slot) }) })
			}
		}
	}
	m.disk.fs, m.watermark = w.afterCrash(m.disk.fs, how), w.afterCrash(m.watermark, how)
	w.holdsNextVersion(m.disk)
}

// afterCrash returns what a device holds after a crash. The device may be nil.
func (w *world) afterCrash(device *memfs.FS, how crashKind) *memfs.FS {
	switch {
	case device == nil:
		return nil
	case how == powerLost:
		return device.Crash(w.rand)
	}
	if device.Calls()%2 == 0 { // half of the processes that are killed in a sync exit because it has failed
		return device.CloneAfterFailedSync()
	}
	return device.Clone()
}

// handleExit handles a process that died by itself, so that no fault is waiting to restart it.
func (w *world) handleExit(p *process, how crashKind) {
	w.kill(p.machine, how)
	if w.supervised {
		w.after(w.upTo(2*election), func() {
			if m := p.machine; m == w.machines[m.slot] || m == w.twins[m.slot] {
				w.start(m, 0)
			}
		})
	}
}

// stopped handles a process that stopped with an error. It is a violation unless an injected fault
// explains the error.
func (w *world) stopped(p *process, err error) {
	switch {
	case errors.Is(err, syscall.ENOSPC) && p.diskWasFull:
		w.probes["sim: full disk stops a process"]++
	case errors.Is(err, replica.ErrMakingRoom):
		w.note("%v starts again to make room", p)
		w.kill(p.machine, killed)
		w.start(p.machine, 0)
		return
	case errors.Is(err, wal.ErrDamaged) && p.disk.everDamaged:
		w.probes["sim: corrupt log stops a process"]++
	case errors.Is(err, vsr.ErrRemoved) && w.membership.everRemoved.has(p.slot):
	case errors.Is(err, vsr.ErrUnsupportedVersion):
		w.stoppedAsTooOld(p, err)
	case errors.Is(err, vsr.ErrSlotTaken) && p.hadTwin:
	default:
		violate(soundness, "%v stopped: %v", p, err)
	}
	w.note("%v gives up: %v", p, err)
	w.handleExit(p, killed)
}
