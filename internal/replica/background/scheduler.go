// Package background schedules all of a replica's work that is off the commit path. Its [Scheduler] decides when
// each [Class] may start a job, and at what priority the job runs. It reads no clock of its own, so the simulator runs the same policy.
package background

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// These were set by the scenarios "steady" and "overload".
const (
	// overloadShare is the fraction of the time that all classes together should take under overload.
	overloadShare = 0.25
	// maxPause is the longest that overload makes a class wait between two jobs. It is well within the deadline of a look-up.
	maxPause = 400 * time.Millisecond
	// logIdle is for how long the log must stand still before no commit is left to protect.
	logIdle = 400 * time.Millisecond
	// turnBytes is how far the log grows beyond unfinished work before that work takes one more of the replicas' turns.
	// That is two seconds at 120,000 transfers a second.
	turnBytes = 24 << 20
	// Work with a deadline aims to end when deadlineShare of its time has elapsed. It takes one more turn for each turnLag of the work
	// by which it trails that aim. So it is promoted before the deadline.
	deadlineShare, turnLag = 0.8, 0.05
	// promotionTurns is how many extra turns work that holds the log may need before that work is promoted.
	promotionTurns = 4
)

// A Host is the replica around a [Scheduler].
type Host interface {
	work.Runner
	work.Prioritizer
	// Now reads a monotonic clock, and Wall reads the time of day.
	Now() time.Duration
	Wall() time.Time
	// Awaits reports whether writes, or a replica's return to the quorum, are waiting for work of a class.
	Awaits(Class) bool
}

// A Config gives a [Scheduler] the replica's timers.
type Config struct {
	// Tick is the interval between calls of [Scheduler.Tick], and the length of one replica's turn.
	Tick time.Duration
	// OverloadHold is for how long one refusal of a write shows overload.
	OverloadHold time.Duration
}

// A Scheduler is a priority scheduler with priority inheritance. Work runs at [work.Idle] until something
// waits for it, and is then promoted: it runs at [work.Normal], and waits for no turn.
//
// A quorum hides a slow replica only if the replicas are not all slow at once. So replicas do staggered work
// in turns, by the time of day, and one heavy job at a time. Clocks that disagree only make the turns overlap.
// Work that the log leaves behind takes more and more of the turns, so it spreads over as much time as it can afford, and never starves.
//
// Under overload it is also a hierarchical token bucket, like Linux's HTB. Its tokens are time and not bytes, so it needs no setting
// for the disk's speed. Every job is charged to its class's bucket and to a common bucket. A class may start a job while its own bucket
// has tokens, so no class starves. A class may also borrow what the others leave in the common bucket, in order of priority.
//
// Every method belongs on the replica's loop.
type Scheduler struct {
	host           Host
	config         Config
	slot, replicas int64

	now       time.Duration // as of the last tick
	logBytes  int64         // the log's length at the last tick
	logGrewAt time.Duration // when that length last changed

	shedSince, shedUntil time.Duration // the latest spell in which writes were refused

	common  timeBucket
	classes [Classes]account
	lanes   [work.Lanes]laneState
}

// An account is the state of one class.
type account struct {
	Usage
	bucket       timeBucket
	finishedAt   time.Duration // when the class's last job ended
	idleLogBytes int64         // the log's length when the class last had nothing to do

	hasDeadline bool    // [Scheduler.SetProgress] has been called since then
	lag         float64 // the part of the work that should be done by now, and is not
}

// A laneState is what a lane was last given.
type laneState struct {
	class    Class
	jobs     int // queued or running
	priority work.Priority
}

// Usage is what one class has used since the scheduler was made.
type Usage struct {
	Busy      time.Duration // the time that its jobs have run
	Throttled time.Duration // the time for which it was out of tokens
}

// A timeBucket is a token bucket that saves no tokens. Its value is the time at which its debt is repaid.
type timeBucket time.Duration

// charge takes the tokens for a job that has just ended. The tokens that came during the job count too.
func (b *timeBucket) charge(now, took time.Duration, share float64) {
	repaidAt := max(time.Duration(*b), now-took) + time.Duration(float64(took)/share)
	*b = timeBucket(min(repaidAt, now+maxPause))
}

func (b timeBucket) repaidBy(t time.Duration) bool { return time.Duration(b) <= t }

// NewScheduler returns the scheduler of one slot in a cluster.
func NewScheduler(host Host, config Config, slot, replicas int) *Scheduler {
	s := &Scheduler{host: host, config: config}
	s.SetPlace(slot, replicas)
	return s
}

// SetPlace changes the schedule of turns, when the cluster has new members.
func (s *Scheduler) SetPlace(slot, replicas int) {
	s.replicas = int64(max(replicas, 1))
	s.slot = int64(slot) % s.replicas
}

// Tick notes the log's length, and until when the replica's refusals of writes show overload. It promotes the jobs that are now awaited.
func (s *Scheduler) Tick(logBytes int64, shedUntil time.Duration) {
	s.now = s.host.Now()
	for class := range Classes {
		if !s.hasTokens(class, s.now) {
			s.classes[class].Throttled += s.config.Tick
		}
	}
	if shedAt := shedUntil - s.config.OverloadHold; shedAt >= s.shedUntil {
		s.shedSince = shedAt
	}
	s.shedUntil = shedUntil
	if s.logBytes != logBytes {
		s.logBytes, s.logGrewAt = logBytes, s.now
	}
	for lane := range work.Lanes {
		if s.lanes[lane].jobs > 0 {
			s.prioritize(lane)
		}
	}
}

// Overloaded reports whether the replica is refusing writes, and those refusals span half of [Config.OverloadHold]. The refusals
// that follow a failover or a pause end sooner, and clients retry those writes. Throttling look-ups then would fail thousands of them for nothing.
func (s *Scheduler) Overloaded() bool {
	lastAt := s.shedUntil - s.config.OverloadHold
	return s.now < s.shedUntil && lastAt-s.shedSince >= s.config.OverloadHold/2
}

// Allows reports whether a class may start a job.
func (s *Scheduler) Allows(class Class) bool {
	return s.hasTokens(class, s.host.Now()) && (!policies[class].staggered || s.Promoted(class) || s.hasTurn(class))
}

// Promoted reports whether a class's work is urgent.
func (s *Scheduler) Promoted(class Class) bool {
	behind := policies[class].holdsLog && s.extraTurns(class) >= promotionTurns
	return policies[class].interactive || behind || s.host.Awaits(class)
}

// OnSchedule reports whether a class keeps up with ease: its work is not promoted, and there is no overload.
func (s *Scheduler) OnSchedule(class Class) bool { return !s.Promoted(class) && !s.Overloaded() }

func (s *Scheduler) hasTokens(class Class, now time.Duration) bool {
	if !s.Overloaded() || policies[class].assuredShare == 1 || s.classes[class].bucket.repaidBy(now) {
		return true
	}
	// A later class borrows only after the earlier classes have let the tokens lie for longer.
	return s.common.repaidBy(now - time.Duration(class-Lookup)*s.config.Tick)
}

// extraTurns returns how many turns a class needs besides the replica's own. It is negative for work that is ahead of its deadline.
func (s *Scheduler) extraTurns(class Class) int64 {
	if account := &s.classes[class]; account.hasDeadline {
		return int64(math.Floor(account.lag / turnLag))
	}
	return (s.logBytes - s.classes[class].idleLogBytes) / turnBytes
}

func (s *Scheduler) hasTurn(class Class) bool {
	if s.host.Now()-s.logGrewAt > logIdle {
		return true
	}
	extraTurns := s.extraTurns(class)
	if extraTurns == 0 && policies[class].heavy && s.runsHeavyJob() {
		return false
	}
	sinceOwnTurn := (s.host.Wall().UnixNano()/int64(s.config.Tick) + s.replicas - s.slot) % s.replicas
	return sinceOwnTurn <= extraTurns
}

func (s *Scheduler) runsHeavyJob() bool {
	return slices.ContainsFunc(s.lanes[:], func(l laneState) bool { return l.jobs > 0 && policies[l.class].heavy })
}

// Rest notes that a class has nothing to do.
func (s *Scheduler) Rest(class Class) {
	s.classes[class].idleLogBytes, s.classes[class].hasDeadline = s.logBytes, false
}

// SetProgress spreads a class's work evenly until a deadline. It is given the part of the work that is done, and the part of the time that has elapsed.
func (s *Scheduler) SetProgress(class Class, done, elapsed float64) {
	s.classes[class].hasDeadline, s.classes[class].lag = true, elapsed/deadlineShare-min(done, 1)
}

// Go queues a job on a lane, and charges its time to a class.
func (s *Scheduler) Go(class Class, lane work.Lane, job work.Job) {
	s.lanes[lane].class = class
	s.lanes[lane].jobs++
	s.prioritize(lane)
	queuedAt := s.host.Now()
	s.host.Go(lane, func() func() {
		then := job()
		return func() {
			s.lanes[lane].jobs--
			s.charge(class, queuedAt)
			if then != nil {
				then()
			}
		}
	})
}

func (s *Scheduler) prioritize(lane work.Lane) {
	l, priority := &s.lanes[lane], work.Idle
	if s.Promoted(l.class) {
		priority = work.Normal
	}
	if priority != l.priority {
		l.priority = priority
		s.host.Prioritize(lane, priority)
	}
}

// charge notes the end of a job. Time that the job spent queued behind another of its class is not counted.
func (s *Scheduler) charge(class Class, queuedAt time.Duration) {
	account, now := &s.classes[class], s.host.Now()
	took := now - max(queuedAt, account.finishedAt)
	account.finishedAt = now
	account.Busy += took
	// The archive's jobs wait for the bucket, and leave the disk free meanwhile.
	if s.Overloaded() && class != Archive {
		account.bucket.charge(now, took, policies[class].assuredShare)
		s.common.charge(now, took, overloadShare)
	}
}

// Usage returns what a class has used so far.
func (s *Scheduler) Usage(class Class) Usage { return s.classes[class].Usage }
