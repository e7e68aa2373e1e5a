package flow

import "time"

// These were tuned with the lab scenarios "overload" and "thin-links".
const (
	admissionMinBytes = 64 << 10
	admissionMaxBytes = 128 << 20 // two target delays at 3.7 million transfers a second
	// The burst allowance absorbs a burst of writes, or a change of primary, in a cluster that was
	// keeping up. It is what arrives in burstDelays target delays, within these bounds, but never less
	// than what arrives in one. Once spent, it comes back over burstRefill.
	minBurstBytes = 3 << 20
	maxBurstBytes = 16 << 20
	burstDelays   = 6
	burstRefill   = 8 * time.Second
	// A batch did not wait in a queue if the log grew by less than unqueuedBytes, besides the batch
	// itself, while it was in flight. This exceeds the minimum limit. So if
	// gateways mistake a slow cluster for a queue and lower the limit, their batches come to
	// count as unqueued, and the latency of those batches corrects the baseline.
	unqueuedBytes = 128 << 10
	// minWindowBytes is the send window of an idle cluster. It is 0.06 s of work on links of 2 MB/s.
	minWindowBytes = 128 << 10
	// maxSendWindowBytes fits in the primary's queue.
	maxSendWindowBytes = 48 << 20
	// periodsPerTargetDelay is how many times in one target delay the throughput is measured.
	periodsPerTargetDelay = 6
	// deadlineUse is the part of a caller's remaining time that a write may be expected to take.
	// The rest is a margin for variation, and for the way to and from the caller.
	deadlineUse = 0.5
)

// Admission is an adaptive limit on the bytes of unanswered writes in the whole cluster. Each gateway
// estimates it from what it sees, and [Shares] divides it.
//
// The limit is what the cluster commits within the target delay. By Little's law that bounds the
// queueing delay to about the target, whatever the bottleneck is and however much is offered. The
// gateways refuse the rest at once, so no work is done for callers who will have given up. The limit
// has two additions:
//
//   - Only a busy cluster shows its capacity. So until a queue forms, there is a burst allowance.
//   - A cluster that is far away, or has slow disks, answers slowly even without a queue. So the
//     target delay comes on top of this baseline latency.
type Admission struct {
	targetDelay time.Duration

	doneBytes      float64 // smoothed: what the cluster commits in one target delay
	latestBytes    float64 // the same, by the last period alone
	burstLeftBytes float64 // what is left of the burst allowance
	period         period
	idle           period        // the same, until the first batch is answered
	saturatedUntil time.Duration // until then, the throughput is known to be the cluster's capacity

	syncs, executions jobTimer
	networkLatency    time.Duration // the part of the baseline that round trips take
	modelledLatency   time.Duration // the baseline that round trips, syncs and executions add up to
	observedLatency   time.Duration // the baseline as seen in a batch that met no queue

	logBytes  int64 // the log's length at the last tick
	following bool  // whether this replica's log grows as the primary's does
}

// A period is one measurement of throughput. It runs from one sign of progress to another.
type period struct {
	began         time.Duration
	finishedBytes int64 // [Log.finishedBytes] when the period began
	answeredBytes int
	minWait       time.Duration // the shortest queueing delay of any batch
}

// A Batch describes the latest sending of a batch of writes.
type Batch struct {
	Bytes    int
	SentAt   time.Duration
	LogBytes int64 // the log's length at SentAt
	HasPost  bool  // the primary first asks a quorum for the time, and that round trip is no queue
}

// A Log describes this replica's log at one moment.
type Log struct {
	Bytes           int64 // the length that has been replicated
	UnexecutedBytes int64 // the part of that length which is committed, and waits for execution
}

// finishedBytes returns the length that has passed every stage. Throughput must be measured there.
// While execution is the bottleneck, the log grows by whatever is admitted. A limit that followed
// that growth would feed on itself, and swing between admitting everything and nothing.
func (l Log) finishedBytes() int64 { return l.Bytes - l.UnexecutedBytes }

// NewAdmission returns the admission control for one of a cluster's gateways.
func NewAdmission(t Tuning) Admission {
	return Admission{targetDelay: t.QueueDelayTarget, burstLeftBytes: minBurstBytes}
}

// Limit returns how many bytes of writes the cluster may have unanswered.
func (a *Admission) Limit() int {
	return min(max(int(a.steadyBytes()+a.burstLeftBytes), admissionMinBytes), admissionMaxBytes)
}

// Window returns how many bytes of writes may be on their way from the gateways to a quorum. The rest
// of the burst allowance waits at the gateways. The window grows with the throughput, as in TCP's slow start.
func (a *Admission) Window() int { return min(int(a.steadyBytes())+minWindowBytes, maxSendWindowBytes) }

// steadyBytes returns the limit without the burst allowance.
func (a *Admission) steadyBytes() float64 { return a.doneBytes * (1 + a.inTargetDelays(a.baseline())) }

// Burst returns the part of the limit that is burst allowance.
func (a *Admission) Burst() int { return int(a.burstLeftBytes) }

// TimeToCommit returns how long some bytes take to commit, at the recent throughput.
func (a *Admission) TimeToCommit(bytes int) time.Duration {
	delays := float64(bytes) / max(a.doneBytes, a.latestBytes, admissionMinBytes)
	return time.Duration(delays * float64(a.targetDelay))
}

// ProgressedAt returns about when the cluster was last seen to commit anything.
func (a *Admission) ProgressedAt() time.Duration { return a.period.began }

// FractionFor returns the fraction of the limit at which a write is answered well within a given
// time. It returns 1 unless the cluster is saturated, since only then is its capacity known.
func (a *Admission) FractionFor(now, timeLeft time.Duration) float64 {
	if !a.Saturated(now) {
		return 1
	}
	// The queue gets a part of what the baseline leaves, so that a short limit keeps the cluster busy.
	latency := a.baseline() + time.Duration(deadlineUse*float64(timeLeft-a.baseline()))
	// A light load can seem saturated, if frames are lost. Its throughput says nothing, hence the minimum.
	bytes := max(max(a.doneBytes, a.latestBytes)*a.inTargetDelays(latency), admissionMinBytes)
	return min(bytes/float64(a.Limit()), 1)
}

// Saturated reports whether a queue has lately stood, so that the throughput is the cluster's capacity.
func (a *Admission) Saturated(now time.Duration) bool { return now < a.saturatedUntil }

// StillSaturated notes that a write was refused by a fraction of the limit. Such refusals can keep
// the queue too short to show, although the cluster is as busy as before.
func (a *Admission) StillSaturated(now time.Duration) { a.saturatedUntil = now + a.targetDelay }

// Answered notes that a batch has committed.
func (a *Admission) Answered(now time.Duration, b Batch, log Log) {
	latency := now - b.SentAt
	metNoQueue := a.following && log.Bytes-b.LogBytes < int64(b.Bytes+unqueuedBytes)
	switch {
	case latency < a.observedLatency:
		a.observedLatency -= (a.observedLatency - latency) / 16
	case a.burstLeftBytes == 0 && metNoQueue:
		a.observedLatency = latency // admitting less has not helped, so the cluster is just this slow
	}
	a.period.answeredBytes += b.Bytes
	a.advance(now, log, a.queueingDelay(now, b))
}

// Unanswered is told at each tick about the oldest batch in flight, before [Admission.Tick].
// A batch that is late while the log grows is in a queue. Waiting for its answer to show
// that would let a sudden flood spend the whole burst allowance.
func (a *Admission) Unanswered(now time.Duration, oldest Batch, log Log) {
	if wait := a.queueingDelay(now, oldest); log.Bytes > a.logBytes && a.isQueueing(wait) {
		a.advance(now, log, wait)
	}
}

// Idle is told at each tick at which this gateway has no batch, and its log follows the primary's. The limit is the whole cluster's, so until
// a batch has been answered it follows the other gateways' throughput.
// Otherwise a rebuilt replica would greet its returning clients with the limit of an idle cluster.
func (a *Admission) Idle(now time.Duration, log Log) {
	length := now - a.idle.began
	if a.period.began != 0 || a.following && length < a.targetDelay/3 {
		return
	}
	// What a replica has pulled says nothing of the cluster's pace.
	if a.following {
		a.doneBytes = float64(max(log.finishedBytes()-a.idle.finishedBytes, 0)) / a.inTargetDelays(length)
	}
	a.idle = period{began: now, finishedBytes: log.finishedBytes()}
}

// Tick notes the log's length, and whether this replica's log is following the primary's.
func (a *Admission) Tick(logBytes int64, following bool) {
	a.logBytes = logBytes
	a.following = following
}

// ObserveRoundTrip updates the baseline latency from the network's part in a commit. It is given
// the least of the recent round trips, and the latest. A longer route is believed at once,
// except under overload, when the extra time may be a queue on the link.
func (a *Admission) ObserveRoundTrip(least, latest time.Duration, overloaded bool) {
	network := least
	if !overloaded {
		network = min(latest, least+a.targetDelay)
	}
	// This replica's disk stands in for the quorum's. It may be the only slow disk, hence the cap.
	a.networkLatency = network
	a.modelledLatency = network + min(a.syncs.delay()+a.executions.delay(), a.targetDelay)
}

// ObserveSync notes that a write of the log has finished.
func (a *Admission) ObserveSync(queuedAt, now time.Duration) { a.syncs.finished(queuedAt, now) }

// ObserveExecution notes that a job of execution has finished.
func (a *Admission) ObserveExecution(queuedAt, now time.Duration) {
	a.executions.finished(queuedAt, now)
}

// Reset drops the limit to its minimum. It is for when the primary is in touch but no answers come.
func (a *Admission) Reset() { a.doneBytes, a.latestBytes, a.burstLeftBytes = 0, 0, 0 }

// baseline returns the latency of a batch that meets no queue.
func (a *Admission) baseline() time.Duration { return max(a.modelledLatency, a.observedLatency) }

// queueingDelay returns how much longer a batch has taken so far than one that meets no queue.
func (a *Admission) queueingDelay(now time.Duration, b Batch) time.Duration {
	delay := now - b.SentAt - a.baseline()
	if b.HasPost {
		delay -= a.networkLatency
	}
	return delay
}

func (a *Admission) inTargetDelays(d time.Duration) float64 {
	return float64(d) / float64(a.targetDelay)
}

func (a *Admission) isQueueing(wait time.Duration) bool {
	return wait > a.targetDelay/periodsPerTargetDelay
}

// advance notes a batch's queueing delay, and starts a new period if one is due.
func (a *Admission) advance(now time.Duration, log Log, wait time.Duration) {
	// The first delayed batch may mark the end of a pause. Only what follows that batch
	// shows the throughput, so it starts a new period too.
	firstDelayed := a.isQueueing(wait) && !a.isQueueing(a.period.minWait)
	a.period.minWait = min(a.period.minWait, wait)
	if length := now - a.period.began; length >= a.targetDelay/periodsPerTargetDelay || firstDelayed {
		if a.isQueueing(a.period.minWait) {
			a.StillSaturated(now)
		}
		a.endPeriod(length, max(log.finishedBytes()-a.period.finishedBytes, 0))
		a.period = period{began: now, finishedBytes: log.finishedBytes(), minWait: wait}
	}
}

// endPeriod updates the throughput and the burst allowance.
func (a *Admission) endPeriod(length time.Duration, finishedBytes int64) {
	// A follower that lags sees less work finished than the cluster does. It may even see more of its
	// own writes answered.
	done := max(float64(a.period.answeredBytes), float64(finishedBytes))
	delays := a.inTargetDelays(length)
	a.doneBytes = a.doneBytes*max(1-delays, 0) + done/max(delays, 1)
	a.latestBytes = done / max(delays, 1.0/periodsPerTargetDelay)

	if a.isQueueing(a.period.minWait) {
		// A queue stood throughout, so the capacity is known. Allow at most two target delays'
		// work, but keep enough for the bursts of a light load.
		a.burstLeftBytes = min(a.burstLeftBytes, max(2*max(done/delays, a.doneBytes), 2*unqueuedBytes))
	}
	switch full := min(max(burstDelays*a.doneBytes, minBurstBytes), max(maxBurstBytes, a.doneBytes)); {
	case a.period.minWait > a.targetDelay/2:
		// The queue is long. Charge completed work to the allowance, so that the queue drains.
		a.burstLeftBytes = max(a.burstLeftBytes-done, 0)
	case a.burstLeftBytes < full:
		a.burstLeftBytes = min(a.burstLeftBytes+full*length.Seconds()/burstRefill.Seconds(), full)
	}
}

// A jobTimer measures the service time of one lane's jobs, without their time in the lane's queue.
type jobTimer struct {
	finishedAt time.Duration    // when the last job ended
	took       [2]time.Duration // the last two service times, latest first
}

func (t *jobTimer) finished(queuedAt, now time.Duration) {
	t.took = [...]time.Duration{now - max(queuedAt, t.finishedAt), t.took[0]}
	t.finishedAt = now
}

// delay returns what the lane adds to a batch's latency: the job before the batch's own, and then its own.
func (t *jobTimer) delay() time.Duration { return 2 * min(t.took[0], t.took[1]) }
