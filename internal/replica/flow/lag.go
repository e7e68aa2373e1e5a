package flow

import (
	"cmp"
	"slices"
	"time"
)

// These times follow from the promise that a failure which status allows stops writes for under
// five seconds. So they do not scale with any setting.
const (
	// A follower is lagging once it needs laggingAbove to catch up, and until it needs less than
	// LaggingBelow. The rest of the five seconds is left for an election, which took
	// up to 2.4 s when the followers were short of processors.
	laggingAbove = 2500 * time.Millisecond
	LaggingBelow = 2 * time.Second
	// LaggingAbove is the longest [Lag.CatchUp] with which a follower can count as a spare.
	LaggingAbove = laggingAbove
	// judgeAfter is how far behind a follower must be before it can be judged to be lagging. Until
	// then, a brief stall of its disk looks the same as a disk that has become very slow.
	judgeAfter = time.Second
	// paceSpan is the time over which a follower's pace is measured. A follower that has work, and
	// completes none of it in this time, has stalled.
	paceSpan = 3 * time.Second
	// [Lag.Ripple] is at most maxRipple, and falls by one second in rippleDecay. A slow disk may stall once for each segment.
	maxRipple   = time.Second
	rippleDecay = 15
	// idleDelay is the [Lag.Delay] that a follower with time to spare may show, since its reports are not continuous.
	idleDelay = 100 * time.Millisecond
	// slowStallSpan is the time to a stall for a follower that has long been behind.
	slowStallSpan = 3 * paceSpan
	// MaxCatchUp is the greatest [Lag.CatchUp]. It stands for a follower that makes no progress.
	MaxCatchUp = time.Hour

	// MinSparePace is the least rate, in bytes a second, that a spare's link must carry. On a thinner link,
	// heartbeats and an election take much of the room, and a backlog no longer says how long a failover
	// would take. In the simulator, failovers took over five seconds on links of up to 128 KiB/s.
	MinSparePace = 160 << 10
	// lateMemory is for how long one late reply casts doubt on a link. A link that is nearly full is late only now and then.
	lateMemory = 2 * time.Second

	// maxRoundTrip exceeds any round trip on Earth. Whatever is beyond it is a queue, and so is lag.
	maxRoundTrip = 400 * time.Millisecond

	// keptCommits is the length at which the history of the commit index is thinned out. The latest
	// exactCommits marks all stay, which at one mark a tick is longer than paceSpan. Older marks are
	// kept so close together that a backlog is known to within one part in backlogPrecision.
	keptCommits      = 2048
	exactCommits     = 512
	backlogPrecision = 16
)

// A LagMeter measures each follower's replication lag as the time that the follower needs to catch
// up: its backlog divided by its pace. That is how long writes would stop if a quorum came to need it.
//
// A distance in entries or in seconds would be a poor measure. A follower that is one second behind
// needs ten seconds if it has a tenth of the primary's pace.
//
// A follower that keeps up shows only how fast the log grows. But a follower that is some time behind
// has had work for all of that time, so its pace over that time is its capacity.
type LagMeter struct {
	commits   []commitMark // oldest first
	headBytes int64        // the log's length, with the entries that have not committed
	followers []progress   // by slot
}

// A commitMark records when the commit index was first seen to have some value.
type commitMark struct {
	at    time.Duration
	index uint64
	bytes int64 // the log's length through index
}

// A Report is what a follower says of its progress. An entry is done once it waits neither for the
// follower's disk nor for its execution.
type Report struct {
	Index uint64 // the last entry that is done
	Bytes int64  // the size of all the entries that this process has done
}

// progress is what a meter remembers of one follower.
type progress struct {
	steps        []step        // the reports that showed progress, or nothing to do; they cover about twice paceSpan
	workingSince time.Duration // when the follower started, or last resumed after a stall
	lateUntil    time.Duration // until then, a late reply to the stream is remembered
	thinSince    time.Duration // when the follower was last found not to be thin
	backlogBytes int64         // as of the latest report
	reportedAt   time.Duration // when that came
	idleAt       time.Duration // when the follower last had no backlog to speak of
	wasSlow      bool          // it had been busy for paceSpan at its latest step
	slowSteps    slowSteps
	lag          Lag // as of the latest report
}

// A step is a follower's [Report.Bytes] at one time.
type step struct {
	at    time.Duration
	bytes int64
}

// slowSteps describes a follower's latest steps, if all of them took about the same long time.
type slowSteps struct {
	took                  time.Duration // the first of them
	leastBytes, mostBytes int64
}

func (s *slowSteps) add(took time.Duration, bytes int64) {
	if took < levelDelay || (took-s.took).Abs() > s.took/4 {
		*s = slowSteps{took, bytes, bytes}
	}
	s.leastBytes, s.mostBytes = min(s.leastBytes, bytes), max(s.mostBytes, bytes)
}

// latency returns the time of a step, if small steps have taken as long as large ones. Otherwise it returns zero.
func (s *slowSteps) latency() time.Duration {
	if s.mostBytes > 2*s.leastBytes {
		return s.took
	}
	return 0
}

// A Lag describes how far one follower is behind.
type Lag struct {
	Delay   time.Duration // how long ago the first entry that the follower has not done was committed
	CatchUp time.Duration // how long the follower would need for its backlog, if writes stopped
	Lagging bool          // CatchUp is too long for a quick failover

	// Thin says that entries have lately queued on its link, which carried less than MinSparePace.
	// ThinFor is for how long that has been so.
	Thin    bool
	ThinFor time.Duration

	// Blocked says that entries queue on its link, and that it has done none of them for over a second.
	Blocked bool

	// These two are as of the follower's latest progress. So they stand still during a brief stall, and
	// they are not inflated by a follower that works in large steps, as a disk with slow syncs does.
	BacklogBytes   int64
	BytesPerSecond float64
	// PeakBytes is the backlog just before that progress, which is the most that status has seen.
	PeakBytes int64
	// Ripple is the most by which CatchUp has lately exceeded PeakBytes at that pace, as it does during a stall.
	Ripple time.Duration

	// Latency is how long each step of its work takes, if that is long and does not depend on the step's size.
	Latency time.Duration

	// BusyFor is for how long the follower has had a backlog without a break.
	BusyFor time.Duration
	// WorkingFor is the time since the follower started, or resumed after a stall. It is zero
	// while the follower is stalled or silent.
	WorkingFor time.Duration
}

// NewLagMeter returns a meter for a cluster with a given number of slots.
func NewLagMeter(slots int) LagMeter { return LagMeter{followers: make([]progress, slots)} }

// ObserveLog is told at each tick about this replica's log: its commit index, its length through
// that index, and its whole length.
func (m *LagMeter) ObserveLog(now time.Duration, commit uint64, commitBytes, headBytes int64) {
	m.headBytes = headBytes
	if n := len(m.commits); n > 0 {
		last := m.commits[n-1]
		if commit <= last.index {
			return
		}
		if commitBytes-last.bytes < int64(commit-last.index) {
			m.commits = nil // the log has skipped to a checkpoint, over entries of unknown size
		}
	}
	m.commits = append(m.commits, commitMark{now, commit, commitBytes})
	if len(m.commits) >= keptCommits {
		m.thinOut()
	}
}

// thinOut drops the old marks that add little. Entries are batches, whose size follows the load. So the
// size of a backlog cannot be guessed from later entries, and the marks must reach back to any follower.
//
// The gaps grow geometrically with their distance from the head, so a petabyte of log needs about a thousand marks.
func (m *LagMeter) thinOut() {
	old := len(m.commits) - exactCommits
	kept := m.commits[:1]
	for i := 1; i < old; i++ {
		next := m.commits[i+1]
		if gapBytes := next.bytes - kept[len(kept)-1].bytes; gapBytes > (m.headBytes-next.bytes)/backlogPrecision {
			kept = append(kept, m.commits[i])
		}
	}
	m.commits = append(kept, m.commits[old:]...)
}

// Observe takes in a follower's report. The round trip to the follower is not counted as delay,
// since a distant follower that keeps up has no backlog to work off.
func (m *LagMeter) Observe(now time.Duration, slot int, report Report, roundTrip time.Duration) {
	p := &m.followers[slot]
	if !p.thin(now) {
		p.thinSince = now
	}
	committedAt, doneBytes := m.locate(now, report.Index)
	backlogBytes := max(m.headBytes-doneBytes, 0)
	delay := max(now-min(roundTrip, maxRoundTrip)-committedAt, 0)
	p.lag.Delay = delay
	if delay <= idleDelay {
		p.idleAt = now
	}
	p.lag.BusyFor = now - p.idleAt

	advanced := len(p.steps) == 0 || report.Bytes != p.lastStep().bytes
	if advanced || delay == 0 {
		p.addStep(step{now, report.Bytes})
		p.lag.BacklogBytes, p.lag.PeakBytes = backlogBytes, max(backlogBytes, p.backlogBytes)
		p.wasSlow = p.lag.BusyFor >= paceSpan
		p.lag.Latency = p.slowSteps.latency()
		p.lag.BytesPerSecond = p.capacity(now, delay)
	}

	p.backlogBytes = backlogBytes

	p.lag.CatchUp = delay
	if delay > judgeAfter {
		p.lag.CatchUp = timeFor(backlogBytes, p.pace(now, min(delay, paceSpan)))
	}
	if len(m.commits) > 0 && report.Index < m.commits[0].index {
		p.lag.CatchUp = max(p.lag.CatchUp, delay) // the backlog's size is only a guess
	}
	p.noteRipple(now)
	p.lag.Lagging = p.lag.CatchUp > laggingAbove || p.lag.Lagging && p.lag.CatchUp > LaggingBelow
}

// ObserveLateReply notes that a follower's reply to the stream is overdue. Replies do not wait for
// the follower's disk, so its link is full or broken, and its pace is all that the link carries.
func (m *LagMeter) ObserveLateReply(now time.Duration, slot int) {
	m.followers[slot].lateUntil = now + lateMemory
}

// Lag returns what is known of a follower.
func (m *LagMeter) Lag(now time.Duration, slot int) Lag {
	p := &m.followers[slot]
	lag := p.lag
	lag.Blocked = now < p.lateUntil && lag.CatchUp == MaxCatchUp
	if p.thin(now) {
		lag.Thin, lag.ThinFor = true, now-p.thinSince
	}
	if len(p.steps) > 0 && now-p.lastStep().at <= p.stallAfter() && now-p.reportedAt <= paceSpan {
		lag.WorkingFor = now - p.workingSince
	}
	return lag
}

// locate returns when the entry after an index was committed, or now if it has not been. It also
// returns the log's length through that index, which is an estimate unless the index has a mark.
func (m *LagMeter) locate(now time.Duration, index uint64) (committedAt time.Duration, bytes int64) {
	next, _ := slices.BinarySearchFunc(m.commits, index+1, func(c commitMark, i uint64) int { return cmp.Compare(c.index, i) })
	switch last := len(m.commits) - 1; {
	case last < 0:
		return now, m.headBytes
	case next > last:
		return now, m.commits[last].bytes
	case next == 0:
		return m.commits[0].at, interpolate(m.commits[0], m.commits[last], index)
	}
	return m.commits[next].at, interpolate(m.commits[next-1], m.commits[next], index)
}

// interpolate estimates the log's length through an index, as if all entries had the mean size of
// those between two marks.
func interpolate(a, b commitMark, index uint64) int64 {
	entryBytes := float64(b.bytes-a.bytes) / float64(max(b.index-a.index, 1))
	return a.bytes + int64(entryBytes*(float64(index)-float64(a.index)))
}

// noteRipple updates [Lag.Ripple] after a report.
func (p *progress) noteRipple(now time.Duration) {
	excess := min(p.lag.CatchUp-timeFor(p.lag.PeakBytes, p.lag.BytesPerSecond), maxRipple)
	p.lag.Ripple = max(p.lag.Ripple-(now-p.reportedAt)/rippleDecay, excess, 0)
	p.reportedAt = now
}

func (p *progress) thin(now time.Duration) bool {
	return now < p.lateUntil && p.lag.BytesPerSecond < MinSparePace
}

// stallAfter returns for how long the follower may complete nothing before it has stalled. A follower that
// was slow already has longer. To take one long step for a stall would release a burst of writes, after
// which its steps would be longer still.
func (p *progress) stallAfter() time.Duration {
	if p.wasSlow {
		return slowStallSpan
	}
	return paceSpan
}

func (p *progress) lastStep() step { return p.steps[len(p.steps)-1] }

// addStep records progress. After a stall or a restart, it forgets the earlier steps.
func (p *progress) addStep(s step) {
	if len(p.steps) == 0 || s.at-p.lastStep().at > p.stallAfter() || s.bytes < p.lastStep().bytes {
		p.steps = nil
		p.workingSince = s.at
	}
	if len(p.steps) > 0 {
		p.slowSteps.add(s.at-p.lastStep().at, s.bytes-p.lastStep().bytes)
	}
	p.steps = append(p.steps, s)
	for len(p.steps) > 1 && p.steps[1].at <= s.at-2*paceSpan {
		p.steps = p.steps[1:]
	}
}

// capacity estimates the bytes that the follower can do in a second. Only time in which it had work shows that.
// The more such time there is, the less one stall of its disk matters, or the burst that follows.
func (p *progress) capacity(now, delay time.Duration) float64 {
	recent := p.pace(now, paceSpan)
	if p.lag.BusyFor < paceSpan {
		return max(recent, p.pace(now, min(delay, paceSpan)))
	}
	return min(p.pace(now, min(p.lag.BusyFor, 2*paceSpan)), recent*3/2)
}

// pace returns the bytes done in a second, from the last step that is at least span old until now.
// If no step is so old, it measures from the first.
func (p *progress) pace(now, span time.Duration) float64 {
	from := p.steps[0]
	for _, s := range p.steps {
		if s.at <= now-span {
			from = s
		}
	}
	if from.at == now {
		return 0
	}
	return float64(p.lastStep().bytes-from.bytes) / (now - from.at).Seconds()
}

// timeFor returns how long some bytes take at a pace, but at most MaxCatchUp.
func timeFor(bytes int64, bytesPerSecond float64) time.Duration {
	if float64(bytes) >= bytesPerSecond*MaxCatchUp.Seconds() {
		return MaxCatchUp
	}
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}
