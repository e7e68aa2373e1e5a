package sequencer

import (
	"math"
	"time"
)

const (
	// minWitnessWindowBytes is where a slow start begins.
	minWitnessWindowBytes = 2 << 10
	// witnessWindowSpan is the time that a follower may need for a full window. An answer is held for
	// four times as long, which leaves room for its batch's wait in the queue.
	witnessWindowSpan = 500 * time.Millisecond
	// witnessWindowTerm is for how long the window stays in force after it was last needed.
	witnessWindowTerm = 4 * time.Second
	// witnessWindowPause is for how long the window is not tried again after it has not helped.
	witnessWindowPause = 30 * time.Second
)

// A witnessWindow is flow control for a primary whose every follower executes more slowly than the log could grow.
// It limits the bytes that are proposed and not yet confirmed to what a follower has lately confirmed in witnessWindowSpan.
//
// The primary's usual window is earned by its own execution. A slow follower may need longer for
// that window than an answer is held, and then every write would commit and end as unknown.
//
// Time on the network says nothing of a follower's speed. If it counted, a distant cluster would
// never earn its window back, and so would stay throttled after the follower had recovered.
//
// A follower may instead take long over each job, whatever the job's size. A small window then only
// costs throughput. So the window is given up if confirmations keep coming, and none is prompt.
type witnessWindow struct {
	until       time.Duration // the window is in force before this time
	pausedUntil time.Duration // it cannot be put in force before this time
	creditBytes int           // prompt confirmations earn them, and they decay while answers wait for execution
	slowSince   time.Duration // every confirmation from this time on was slow; zero if the latest was prompt
	tickedAt    time.Duration
}

func (w *witnessWindow) inForce(now time.Duration) bool { return now < w.until }

// room returns how many more bytes may be proposed, given the bytes that are proposed and not yet confirmed.
func (w *witnessWindow) room(now time.Duration, outstandingBytes int) int {
	if !w.inForce(now) {
		return math.MaxInt
	}
	return minWitnessWindowBytes + w.creditBytes - outstandingBytes
}

// restart puts the window in force, and begins a slow start.
func (w *witnessWindow) restart(now time.Duration) {
	if now >= w.pausedUntil {
		w.until, w.creditBytes = now+witnessWindowTerm, 0
	}
}

// onConfirmed takes in an entry's size, and the time from its proposal to its confirmation, less the network's part.
func (w *witnessWindow) onConfirmed(now time.Duration, bytes int, took time.Duration) {
	w.creditBytes += earnedBytes(bytes, took)
	switch {
	case took <= witnessWindowSpan || !w.inForce(now):
		w.slowSince = 0
	case w.slowSince == 0:
		w.slowSince = now
	case now-w.slowSince > witnessWindowTerm:
		w.until, w.pausedUntil, w.slowSince = 0, now+witnessWindowPause, 0
	}
}

// earnedBytes returns the credit for a confirmation.
func earnedBytes(bytes int, took time.Duration) int {
	switch {
	case took <= 0:
		return 3 * bytes // the follower is far from its limit, and distance makes each round of a slow start long
	case took <= witnessWindowSpan:
		return bytes
	}
	return 0 // otherwise a window that is confirmed all at once would never shrink
}

// onDropped notes that an answer was given up. The follower has yet to execute that entry, which delays the next confirmations.
func (w *witnessWindow) onDropped() { w.slowSince = 0 }

// Tick lets the credit decay. limiting says that batches are waiting for this window.
func (w *witnessWindow) tick(now time.Duration, awaitsExecution, limiting bool) {
	elapsed := min(now-w.tickedAt, witnessWindowSpan)
	w.tickedAt = now
	if awaitsExecution {
		w.creditBytes -= int(float64(w.creditBytes) * elapsed.Seconds() / witnessWindowSpan.Seconds())
	}
	if limiting {
		w.until = now + witnessWindowTerm
	}
}
