package node

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

func onGoroutine(task func()) { go task() }

func TestALaneKeepsItsOrderAndLeavesTheThreadAfterALongJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newLoop(func() bool { return true }, func() {}, onGoroutine)
		loop.begin()
		onThread := 0
		l := &lane{loop: loop, width: 1, workers: new(sync.WaitGroup), onWorker: onGoroutine, onThread: func(task func()) { onThread++; go task() }}
		var finished []int
		jobs := 0
		run := func(took ...time.Duration) (jobsOnThread int) {
			onThread = 0
			for _, d := range took {
				job := jobs
				jobs++
				l.put(func() func() { time.Sleep(d); return func() { finished = append(finished, job) } })
			}
			l.workers.Wait()
			synctest.Wait()
			return onThread
		}
		if got := run(shortJob/2, shortJob/2, time.Second, 0, 0); got != 3 {
			t.Errorf("the thread ran %d jobs, and not just those through the long one", got)
		}
		if run(0) != 0 {
			t.Error("the thread ran a job soon after a long one")
		}
		run(make([]time.Duration, 30)...)
		if run(0) != 1 {
			t.Error("the lane did not return to the thread")
		}
		if len(finished) != jobs || !slices.IsSorted(finished) {
			t.Errorf("of %d jobs, these finished: %v", jobs, finished)
		}
	})
}

// The node's thread both delivers frames and runs scheduled turns, so it must not wait for such a turn.
func TestAFullLoopIsRunByTheGoroutineThatWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newLoop(func() bool { return true }, func() {}, func(func()) {})
		loop.begin()
		go loop.put(func() { time.Sleep(time.Second) })
		synctest.Wait()
		began, ran := time.Now(), 0
		for range 3 {
			loop.putBounded(func() { ran++ }, 3)
		}
		if ran != 3 || time.Since(began) != time.Second {
			t.Errorf("%d events had run after %v", ran, time.Since(began))
		}
	})
}

func TestADeferrableEventWaitsOnlyWhileAnotherTurnIsPromised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newLoop(func() bool { return true }, func() {}, onGoroutine)
		loop.deferUntil = time.Now().Add(time.Millisecond)
		loop.begin()
		synctest.Wait()
		ran := 0
		for _, step := range []struct {
			put   func(func()) bool
			pause time.Duration
			ran   int
		}{{loop.putDeferrable, 0, 0}, {loop.put, 0, 2}, {loop.putDeferrable, 0, 2}, {loop.putDeferrable, time.Millisecond, 4}} {
			time.Sleep(step.pause)
			step.put(func() { ran++ })
			synctest.Wait()
			if ran != step.ran {
				t.Fatalf("%d events have run, and not %d", ran, step.ran)
			}
		}
	})
}

func TestALaneGoesByTheMeanOfItsJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onThread, gap := false, time.Duration(0)
		l := &lane{width: 1, workers: new(sync.WaitGroup), onWorker: onGoroutine, onThread: func(task func()) { onThread = true; go task() }}
		endsOnThread := func(took ...time.Duration) bool {
			for _, d := range slices.Concat(slices.Repeat(took, 40), []time.Duration{0}) {
				onThread = false
				time.Sleep(gap)
				l.put(func() func() { time.Sleep(d); return nil })
				l.workers.Wait()
			}
			return onThread
		}
		if !endsOnThread(0, 0, 0, 0, 2*shortJob) {
			t.Error("a few jobs that were not short took the lane off the thread")
		}
		if endsOnThread(2 * shortJob) {
			t.Error("the thread runs a lane whose jobs are not short")
		}
		gap = 2 * time.Millisecond
		if !endsOnThread(2 * shortJob) {
			t.Error("a light lane of medium jobs is off the thread")
		}
		if endsOnThread(2 * mediumJob) {
			t.Error("the thread runs a light lane whose jobs are above medium")
		}
	})
}

func TestAHelpersJobNeverWaitsForAnother(t *testing.T) {
	thread, err := reactor.NewThread()
	if err != nil {
		t.Fatal(err)
	}
	defer thread.Close()
	h := helper{thread: thread, pool: new(reactor.Pool)}
	defer h.pool.Close()
	var all sync.WaitGroup
	all.Add(3)
	for range 3 {
		h.Go(func() { all.Done(); all.Wait() })
	}
	all.Wait()
}

func TestALaneIsPinnedOnlyWhileItIsBusyMostOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker, pinned := newPinnedWorker(), false
		defer worker.Close()
		l := &lane{width: 1, workers: new(sync.WaitGroup), onWorker: onGoroutine, onPinned: func(task func()) { pinned = true; worker.Go(task) }}
		endsPinned := func(took, gap time.Duration) bool {
			for range 60 {
				pinned = false
				l.put(func() func() { time.Sleep(took); return nil })
				l.workers.Wait()
				time.Sleep(gap)
			}
			return pinned
		}
		if light, heavy, lightAgain := endsPinned(mediumJob, time.Millisecond), endsPinned(mediumJob, shortJob), endsPinned(time.Millisecond, time.Second); light || !heavy || lightAgain {
			t.Errorf("the lane was pinned under a light load: %t; a heavy one: %t; a light one again: %t", light, heavy, lightAgain)
		}
	})
}
