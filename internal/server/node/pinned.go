package node

import "runtime"

// A pinnedWorker runs tasks in turn on one thread of the operating system, which the kernel tends to keep on one core.
// Go would move a goroutine to another thread whenever it waits or is preempted, and each move leaves its caches behind.
// That cost execution a tenth of its time: see journal/what-binds-execution.md.
type pinnedWorker chan func()

func newPinnedWorker() pinnedWorker {
	w := make(pinnedWorker, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for task := <-w; task != nil; task = <-w {
			task()
		}
	}()
	return w
}

// Go adds a task. It blocks if another task has yet to begin.
func (w pinnedWorker) Go(task func()) { w <- task }

// Close ends the worker. A later task does not run.
func (w pinnedWorker) Close() { w <- nil }
