//go:build linux

package blackbox

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// A faultKind is one way to make replicas fail. None makes more than a minority of disks forget.
type faultKind struct {
	silence Rule // see [Fault]
	// inject starts the fault, and returns the function that ends it.
	inject func(s *faultTargets) (undo func())
}

// A faultTargets holds the cluster and the slots that a fault may choose from, at the start of the
// fault, when every replica votes.
type faultTargets struct {
	*cluster
	ctx      context.Context
	burst    func()
	all      []int // shuffled; the primary comes first in half of the faults
	minority []int // the first f of all
	majority []int // the first f+1
	primary  int
}

// imageAge is how far behind an old image is.
const imageAge = 2 * time.Second

var faultKinds = map[string]faultKind{
	"kill":  {"", func(s *faultTargets) func() { return s.stop(syscall.SIGKILL, s.minority...) }},
	"stop":  {"", func(s *faultTargets) func() { return s.stop(syscall.SIGTERM, s.minority...) }},
	"pause": {"", func(s *faultTargets) func() { return s.pause(s.minority...) }},
	"wipe": {"", func(s *faultTargets) func() {
		s.forget(s.minority...)
		return func() { s.start(s.minority...) }
	}},
	"old-image": {"", func(s *faultTargets) func() {
		s.ageImages(s.minority...)
		s.forget(s.minority...)
		return func() { s.start(s.minority...) }
	}},
	"kill-in-burst": {"", func(s *faultTargets) func() {
		var burst sync.WaitGroup
		burst.Go(s.burst)
		sleep(s.ctx, 500*time.Millisecond)
		start := s.stop(syscall.SIGKILL, s.primary)
		return func() { start(); burst.Wait() }
	}},

	"pause-majority": {MinorityIsMute, func(s *faultTargets) func() { return s.pause(s.majority...) }},
	"kill-majority":  {MinorityIsMute, func(s *faultTargets) func() { return s.stop(syscall.SIGKILL, s.majority...) }},
	"kill-all":       {MinorityIsMute, func(s *faultTargets) func() { return s.stop(syscall.SIGKILL, s.all...) }},
	"kill-all-and-wipe": {MinorityIsMute, func(s *faultTargets) func() {
		start := s.stop(syscall.SIGKILL, s.all...)
		s.forget(s.minority...)
		return start
	}},
	"kill-all-and-old-image": {MinorityIsMute, func(s *faultTargets) func() {
		s.ageImages(s.minority...)
		start := s.stop(syscall.SIGKILL, s.all...)
		s.forget(s.minority...)
		return start
	}},

	// A majority is running, but only if the replica that has forgotten is counted.
	"pause-and-wipe": {BlankIsSilent, (*faultTargets).pauseAndForget},
	"pause-and-old-image": {BlankIsSilent, func(s *faultTargets) func() {
		s.ageImages(s.majority[len(s.minority)])
		return s.pauseAndForget()
	}},
}

func (s *faultTargets) stop(signal syscall.Signal, slots ...int) (start func()) {
	s.signal(signal, slots...)
	return func() { s.start(slots...) }
}

func (s *faultTargets) pause(slots ...int) (resume func()) {
	s.signal(syscall.SIGSTOP, slots...)
	return func() { s.signal(syscall.SIGCONT, slots...) }
}

func (s *faultTargets) ageImages(slots ...int) {
	s.saveImages(slots...)
	sleep(s.ctx, imageAge)
}

func (s *faultTargets) pauseAndForget() (resume func()) {
	resume = s.pause(s.minority...)
	forgetful := s.majority[len(s.minority)]
	s.forget(forgetful)
	s.start(forgetful)
	return resume
}
