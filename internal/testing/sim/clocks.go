package sim

import (
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A wallClock is a machine's time of day. The zero wallClock is correct.
type wallClock struct {
	offset time.Duration // the clock's error at the time since
	since  time.Duration // in true time
	drift  int           // seconds gained each second; -1 if it has stopped
}

func (c wallClock) read(now time.Duration) time.Duration {
	return now + c.offset + time.Duration(c.drift)*(now-c.since)
}

// setWall replaces a machine's wall clock, and tells the oracle.
func (w *world) setWall(m *machine, c wallClock) {
	m.wall, m.wall.since = c, w.now
	if c.offset > 0 || c.drift > 0 {
		w.oracle.times.earlyWalls |= only(m.slot)
	}
	if c.offset < 0 || c.drift < 0 {
		w.oracle.times.lateWalls |= only(m.slot)
	}
}

// jumpTimer moves a process's monotonic clock forward, and tells the oracle.
func (w *world) jumpTimer(m *machine, jump time.Duration) {
	if m.process != nil {
		m.process.offset += jump
		w.oracle.times.fastTimers |= only(m.slot)
	}
}

// raceTimer runs both of a machine's clocks at twice the true rate, as a bad oscillator would.
func (w *world) raceTimer(t *task, m *machine, length time.Duration) {
	for end := w.now + length; w.now < end; t.sleep(tick) {
		w.jumpTimer(m, tick)
		w.setWall(m, wallClock{offset: m.wall.read(w.now) - w.now + tick})
	}
}

func (w *world) drawJump() time.Duration {
	return w.upTo(pick(w.rand, election, 20*election, time.Hour, 365*24*time.Hour))
}

// clockJump moves a wall clock either way, and may move a monotonic clock forward. It ignores the
// fault budget, because the promises that don't depend on clocks must hold whatever the clocks do.
func (w *world) clockJump(_ *task, m *machine) {
	w.note("the clocks of %d jump", m.slot)
	jump := w.drawJump()
	w.setWall(m, wallClock{offset: pick(w.rand, jump, -jump, 0)})
	if w.chance(0.5) {
		w.jumpTimer(m, jump)
	}
}

// wrongClocks gives up to f machines the same wrong time, and may correct them again. It picks the
// same machines throughout a run, so the log's time must stay correct.
func (w *world) wrongClocks(t *task, m *machine) {
	victims := w.oracle.times.wrong()
	if victims.size() < w.membership.leastTolerance {
		victims |= only(m.slot)
		victims |= w.some(w.membership.leastTolerance-victims.size(), w.everyone()&^victims)
	}
	jump, length, racing := w.drawJump(), 2*w.faultDuration(), w.chance(0.25)
	wrong := pick(w.rand, wallClock{offset: jump}, wallClock{offset: jump}, wallClock{offset: -jump}, wallClock{drift: -1}, wallClock{drift: 100})
	w.note("the clocks of %v go wrong: %+v, racing %t", victims, wrong, racing)
	for slot := range victims.each {
		w.setWall(w.machines[slot], wrong)
		if racing {
			w.spawn(func(t *task) { w.raceTimer(t, w.machines[slot], 4*length) })
		}
	}
	t.sleep(length)
	if w.chance(0.5) {
		w.setWalls(victims, wallClock{})
	}
}

// allClocksJump sets every wall clock wrong for a while, as a faulty time server would.
func (w *world) allClocksJump(t *task, _ *machine) {
	jump := w.drawJump()
	w.setWalls(w.everyone(), wallClock{offset: pick(w.rand, jump, jump, -jump)})
	t.sleep(w.faultDuration())
	w.setWalls(w.everyone(), wallClock{})
}

func (w *world) setWalls(slots slotSet, c wallClock) {
	w.note("the wall clocks of %v are off by %v", slots, c.offset)
	for slot := range slots.each {
		w.setWall(w.machines[slot], c)
	}
}

// timeSlack is how long a replica uses a reading of a peer's clocks. That bounds the
// error that a wrong monotonic clock can cause, and how much of an outage can go unnoticed.
const timeSlack = 2 * election

// A timeOracle checks the log's timestamps and retention against true time, which no replica knows.
// It derives nothing from the timestamps that it checks.
type timeOracle struct {
	appended   map[entryID]appendTime
	mostBehind time.Duration // the most by which a committed entry was dated before the true time, whatever the cause

	service   time.Duration // the total true time for which some primary has been running
	servedAt  time.Duration // when a primary last ran
	coldStart bool          // the last roll call may have heard only some of the clocks, and a seat has been vacant since

	// The slots whose clocks have ever been wrong. A timer is a monotonic clock.
	earlyWalls, lateWalls, fastTimers, slowTimers slotSet
}

type entryID struct {
	view  vsr.View
	index vsr.Index
}

// An appendTime says when an entry was first appended.
type appendTime struct {
	at          time.Duration // in true time
	service     time.Duration
	greyDelay   time.Duration // of the primary's latest messages
	justResumed bool          // the primary had just resumed from a pause, and may have been reading old messages
}

// wrong returns the slots that count against the fault budget for clocks.
func (o *timeOracle) wrong() slotSet { return o.earlyWalls | o.lateWalls | o.fastTimers }

// countService adds to the time in service at each step of a primary. A long gap between such steps
// is an outage, and does not count.
func (w *world) countService(p *process) {
	if o := &w.oracle.times; p.state.Leading {
		if gap := w.now - o.servedAt; gap <= timeSlack {
			o.service += gap
		}
		o.servedAt = w.now
	}
}

// noteAppends records the true time of the entries that a process is the first to hold.
func (w *world) noteAppends(p *process, before vsr.State) {
	o, head := &w.oracle.times, p.state.Head
	for id := (entryID{head.View, head.Index}); id.index > before.Commit.Index; id.index-- {
		if _, known := o.appended[id]; known {
			return
		}
		o.appended[id] = appendTime{
			at: w.now, service: o.service, greyDelay: p.greyDelay.asOf(w.now),
			justResumed: p.resumedAt != 0 && w.now-p.resumedAt < timeSlack,
		}
	}
}

func (w *world) appendTimeOf(e *vsr.Entry) appendTime {
	return w.oracle.times.appended[entryID{e.View, e.Index}]
}

// checkTimes checks that a committed entry's operations are dated correctly, as long as no
// more than f replicas have had wrong clocks.
func (w *world) checkTimes(e *vsr.Entry) {
	o, f := &w.oracle.times, w.membership.leastTolerance
	switch {
	case e.Kind.SetsRoster() && e.Roster.Seated().Len() == w.plan.slots:
		o.coldStart = false
	case e.Kind == vsr.KindRollCall:
		o.coldStart = true
	}
	if e.Kind != vsr.KindOperations {
		return
	}
	born := w.appendTimeOf(e)
	lead, allowed := time.Unix(0, e.Time).Sub(epoch)-born.at, clock.MaxLead+time.Millisecond
	o.mostBehind = max(o.mostBehind, -lead)
	if o.fastTimers != 0 {
		allowed += timeSlack
	}
	counted := w.membership.everMembers // a standby's clock has no say
	if ((o.earlyWalls|o.fastTimers)&counted).size() <= f && lead > allowed {
		violate(timeliness, "entry %v is dated %v ahead of the true time", e.Point, lead)
	}
	// In a bare quorum, one clock that is behind looks the same as f clocks that are ahead, unless
	// the monotonic clocks have been running since more replicas were present.
	ambiguous := o.slowTimers != 0 || o.coldStart && o.lateWalls != 0
	mustBeCurrent := (o.wrong()&counted).size() <= f && !ambiguous && !born.justResumed
	if mustBeCurrent && -lead > 2*timeSlack+born.greyDelay {
		violate(timeliness, "entry %v is dated %v behind the true time", e.Point, -lead)
	}
	if o.wrong() != 0 && o.wrong().size() <= f {
		w.probes["sim: entry is dated despite wrong clocks"]++
	}
}

// checkExpiry checks that the history which has just expired was outside the duplicate window and
// its grace period: either by size, or by the true time for which the cluster has since been in
// service.
func (w *world) checkExpiry(e *vsr.Entry, state statemachine.State) {
	o, t, s := &w.oracle.times, w.oracle.reference, state.Settings
	if s.RetainBytes != 0 && state.RetainedBytes >= s.RetainBytes {
		return
	}
	newest := state.Oldest - 1
	index := sort.Search(len(t.after), func(i int) bool { return t.after[i].Position >= newest })
	age := w.appendTimeOf(e).service - w.appendTimeOf(w.oracle.log[index-1]).service
	owed := s.RetainAge + s.RetainAge/8 - tick
	if o.fastTimers != 0 {
		owed -= timeSlack
	}
	if s.RetainAge == 0 || age < owed && o.fastTimers.size() <= w.membership.leastTolerance {
		violate(exactlyOnce, "position %d expired at entry %v, after %v of service, though %+v retains it", newest, e.Point, age, s)
	}
	// Timers that jump on most machines can age the log too fast. Even then, the ages that the log
	// records must allow the expiry.
	if logged := e.Age - w.oracle.log[index-1].Age; logged < s.RetainAge {
		violate(exactlyOnce, "position %d expired at entry %v, at the age of %v, though %+v retains it", newest, e.Point, logged, s)
	}
	if o.wrong() != 0 {
		w.probes["sim: history expires by age despite wrong clocks"]++
	}
}
