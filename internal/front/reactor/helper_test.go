package reactor

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// inOneRound has a thread find some tasks together.
func inOneRound(thread *Thread, tasks ...func()) {
	thread.Go(func() {
		for _, task := range tasks {
			thread.Go(task)
		}
	})
}

func TestABacklogRunsOnTwoGoroutinesThoughEarlierHelpersAreStuck(t *testing.T) {
	thread := startThread(t)
	thread.AllowHelper()
	unblock := make(chan struct{})
	defer close(unblock)
	for range 3 {
		var began sync.WaitGroup
		began.Add(2)
		stuck := func() { began.Done(); <-unblock }
		backlog := []func(){stuck, stuck}
		var rest sync.WaitGroup
		for len(backlog) < eventsPerPoll {
			rest.Add(1)
			backlog = append(backlog, rest.Done)
		}
		inOneRound(thread, backlog...)
		giveUp := time.AfterFunc(time.Minute, func() { panic("no second goroutine has begun a task of the backlog") })
		began.Wait()
		giveUp.Stop()
		thread.Leave()
		rest.Wait()
	}
}

func TestAThreadThatKeepsUpCallsNoHelper(t *testing.T) {
	thread := startThread(t)
	thread.AllowHelper()
	helped := make(chan bool)
	tasks := []func(){func() {
		thread.mu.Lock()
		defer thread.mu.Unlock()
		helped <- thread.helper.working
	}}
	for len(tasks) < eventsPerPoll-1 {
		tasks = append(tasks, func() {})
	}
	inOneRound(thread, tasks...)
	if <-helped {
		t.Errorf("%d tasks have woken a helper", len(tasks))
	}
}

func TestAHelpedThreadRunsEachTaskOnceThoughTasksLeave(t *testing.T) {
	const producers, tasks = 4, 20_000
	thread := startThread(t)
	thread.AllowHelper()
	var ran [producers][tasks]atomic.Int32
	var all sync.WaitGroup
	all.Add(producers * tasks)
	for p := range producers {
		go func() {
			for i := range tasks {
				thread.Go(func() {
					if i%97 == 0 {
						thread.Leave()
					}
					if ran[p][i].Add(1) == 1 {
						all.Done()
					} else {
						t.Errorf("task %d of producer %d ran again", i, p)
					}
				})
			}
		}()
	}
	all.Wait()
}
