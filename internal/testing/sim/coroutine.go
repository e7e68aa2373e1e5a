package sim

import (
	"iter"
	"time"
)

// A coroutine runs one function after another, and so keeps the stack that the earlier ones have grown.
type coroutine struct {
	run    func(yield func(time.Duration) bool) // nil once that function has returned
	resume func() (delay time.Duration, _ bool)
	stop   func() // makes every later yield return false, and ends the coroutine
}

// A coroutinePool holds a world's idle coroutines. Worlds share none, which would hide their races from the detector.
type coroutinePool []*coroutine

// take returns a coroutine that will call run when it is resumed.
func (p *coroutinePool) take(run func(yield func(time.Duration) bool)) *coroutine {
	if last := len(*p) - 1; last >= 0 {
		c := (*p)[last]
		*p, c.run = (*p)[:last], run
		return c
	}
	c := &coroutine{run: run}
	c.resume, c.stop = iter.Pull(func(yield func(time.Duration) bool) {
		defer func() {
			if cause := recover(); cause != nil {
				panic(asViolation(cause))
			}
		}()
		for more := true; more; more = yield(0) {
			c.run(yield)
			c.run = nil
		}
	})
	return c
}

func (p *coroutinePool) put(c *coroutine) { *p = append(*p, c) }

func (p *coroutinePool) stopAll() {
	for _, c := range *p {
		c.stop()
	}
	*p = nil
}
