package flow

import "time"

// An OverloadSignal says whether a replica has lately refused a write as overloaded.
// While the signal is active, background reads leave most of the disk's time to writes.
type OverloadSignal struct {
	hold  time.Duration // how long one refusal keeps the signal active
	until time.Duration // when the signal ends
}

// NewOverloadSignal returns a signal that is not active.
func NewOverloadSignal(t Tuning) OverloadSignal { return OverloadSignal{hold: t.OverloadHold} }

// Raise notes a refusal.
func (s *OverloadSignal) Raise(now time.Duration) { s.until = now + s.hold }

// Active reports whether there has been a refusal within [Tuning.OverloadHold].
func (s *OverloadSignal) Active(now time.Duration) bool { return now < s.until }

// pauseRatio is the pause for each unit of low-priority work under overload. Such work then
// gets an eighth of the time. The scenario "overload" called for it.
const pauseRatio = 7

// BackgroundPeriod returns how often low-priority work that takes a given time may start under overload.
func BackgroundPeriod(work time.Duration) time.Duration { return (1 + pauseRatio) * work }

// A DutyCycle holds the jobs of one lane to an eighth of the time under overload, by pausing
// after each job. Without overload it imposes no pause.
type DutyCycle struct {
	maxPause    time.Duration
	finishedAt  time.Duration // when the last job ended
	pausedUntil time.Duration
}

// NewDutyCycle returns a duty cycle that is not paused.
func NewDutyCycle(t Tuning) DutyCycle { return DutyCycle{maxPause: t.MaxBackgroundPause} }

// Finished notes the end of a job. Time that the job spent queued behind another is not counted.
func (d *DutyCycle) Finished(queuedAt, now time.Duration, overloaded bool) {
	if overloaded {
		pause := pauseRatio * (now - max(queuedAt, d.finishedAt))
		d.pausedUntil = min(max(d.pausedUntil, now)+pause, now+d.maxPause)
	}
	d.finishedAt = now
}

// Paused reports whether the next job must wait.
func (d *DutyCycle) Paused(now time.Duration) bool { return now < d.pausedUntil }

// maxTurnBacklogBytes is two seconds of log at 120,000 transfers a second.
const maxTurnBacklogBytes = 24 << 20

// Turns is time-division scheduling of maintenance, such as flushes and compactions, among replicas.
//
// All replicas execute the same log, so the same task falls due on all of them at once. If all
// ran it then, it would slow every log write that a commit could wait for. So they take turns of
// one tick by the time of day, and the other replicas form a quorum meanwhile. Clocks that
// disagree only make the turns overlap. The p99 latency of the scenario "steady" called for it.
type Turns struct {
	slot, replicas int64
	length         time.Duration // of one turn: enough for a few steps, and for a tick to begin them
	idleAfter      time.Duration

	logBytes  int64         // the log's length at the last tick
	logGrewAt time.Duration // when that length last changed
}

// NewTurns returns the schedule of one slot in a cluster.
func NewTurns(t Tuning, slot, replicas int) Turns {
	return Turns{slot: int64(slot), replicas: int64(replicas), length: t.Tick, idleAfter: t.LogIdle}
}

// Tick notes the log's length.
func (t *Turns) Tick(now time.Duration, logBytes int64) {
	if t.logBytes != logBytes {
		t.logBytes = logBytes
		t.logGrewAt = now
	}
}

// MayRun reports whether a task may take a step. backlogBytes is how much the log has grown
// since the task last had nothing to do. A task need not wait for its turn once that backlog is
// large, or while the log is idle.
func (t *Turns) MayRun(now time.Duration, wall time.Time, backlogBytes int64) bool {
	ownTurn := wall.UnixNano()/int64(t.length)%t.replicas == t.slot
	logIdle := now-t.logGrewAt > t.idleAfter
	return ownTurn || logIdle || backlogBytes > maxTurnBacklogBytes
}
