package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

const (
	warmUp         = time.Second
	requestTimeout = 10 * time.Second
	// peakBatches is how many batches the closed loop has in flight.
	peakBatches = 32
)

type result struct {
	name   string
	steady *sample
	peaks  []*sample
	gaps   []time.Duration
}

// A sample is the batches, all of one size, that were answered in one stretch of time.
type sample struct {
	batch    int
	from, to time.Time
	each     cost // of one transfer to one replica, in a closed loop

	mu           sync.Mutex
	latencies    []time.Duration
	answered     int   // within the stretch
	acknowledged int64 // transfers, at any time
	failed       int
	failure      error
}

func newSample(batch int, length time.Duration) *sample {
	from := time.Now().Add(warmUp)
	return &sample{batch: batch, from: from, to: from.Add(length)}
}

// record leaves answers that came after the stretch out of the rate, but not out
// of the latencies, which would hide a stall at the end.
func (s *sample) record(due time.Time, err error) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failed, s.failure = s.failed+1, err
		return
	}
	s.acknowledged += int64(s.batch)
	if now.After(s.from) && now.Before(s.to) {
		s.answered++
	}
	if now.After(s.from) {
		s.latencies = append(s.latencies, now.Sub(due))
	}
}

func (s *sample) rate() float64 { return float64(s.answered*s.batch) / s.to.Sub(s.from).Seconds() }

func (s *sample) percentile(p float64) time.Duration {
	if len(s.latencies) == 0 {
		return requestTimeout
	}
	slices.Sort(s.latencies)
	return s.latencies[int(p/100*float64(len(s.latencies)))]
}

func (s *sample) String() string {
	text := fmt.Sprintf("%s/s, p50 %s ms, p99 %s ms", thousands(s.rate()), ms(s.percentile(50)), ms(s.percentile(99)))
	if s.failed > 0 {
		text += fmt.Sprintf("; %d batches failed: %v", s.failed, s.failure)
	}
	return text
}

func submitWithin(ctx context.Context, limit time.Duration, conn connection, transfers []client.Op) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return conn.submit(ctx, transfers)
}

func (r *result) measureLoad(ctx context.Context, c *cluster) error {
	leader, err := c.leader(ctx)
	if err != nil {
		return err
	}
	targets := []int{leader}
	if *spread {
		targets = c.running()
	}
	p, err := c.connect(ctx, targets)
	if err != nil {
		return err
	}
	defer p.close()

	r.steady = openLoop(ctx, p)
	log.Printf("offered %s/s: %v", thousands(float64(*rate)), r.steady)
	acknowledged := r.steady.acknowledged
	for _, batch := range peakBatchSizes {
		before, err1 := c.cost()
		s := closedLoop(ctx, p, batch)
		after, err2 := c.cost()
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		s.each = after.eachSince(before, s.acknowledged)
		log.Printf("%d in flight: %v; %s", peakBatches*batch, s, s.each)
		r.peaks, acknowledged = append(r.peaks, s), acknowledged+s.acknowledged
	}
	// A driver that counted what was never stored would flatter its system.
	return c.retry(ctx, func(ctx context.Context, conn connection) error {
		stored, err := conn.stored(ctx)
		if err == nil && stored < acknowledged {
			err = fmt.Errorf("%d transfers were acknowledged, but %d are stored", acknowledged, stored)
		}
		return err
	})
}

// everyMillisecond calls send with each moment in turn, once it has come.
func everyMillisecond(send func(n int, due time.Time) (more bool)) {
	for n, due := 0, time.Now(); send(n, due); n++ {
		// The runtime's own timers can be a millisecond late.
		for due = due.Add(time.Millisecond); time.Until(due) > 0; {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(max(0, int64(time.Until(due))))), nil)
		}
	}
}

// openLoop sends a batch each millisecond, whatever became of the ones before,
// and times each from when it was due. Only when half a second's worth is in
// flight does it wait, so that a system that can't keep up shows its rate.
func openLoop(ctx context.Context, p pool) *sample {
	s, room := newSample(*rate/1000, *steadyTime), make(chan struct{}, 500)
	var sent sync.WaitGroup
	everyMillisecond(func(n int, due time.Time) bool {
		room <- struct{}{}
		sent.Go(func() {
			s.record(due, submitWithin(ctx, requestTimeout, p[n%len(p)], makeTransfers(nil, s.batch)))
			<-room
		})
		return ctx.Err() == nil && time.Now().Before(s.to)
	})
	sent.Wait()
	return s
}

func closedLoop(ctx context.Context, p pool, batch int) *sample {
	s := newSample(batch, *peakTime)
	var senders sync.WaitGroup
	for n := range peakBatches {
		senders.Go(func() {
			for ops := []client.Op(nil); ctx.Err() == nil && time.Now().Before(s.to); {
				ops = makeTransfers(ops, batch)
				began := time.Now()
				s.record(began, submitWithin(ctx, requestTimeout, p[n%len(p)], ops))
			}
		})
	}
	senders.Wait()
	return s
}

// measureFailover kills the leader, and then its successor.
func (r *result) measureFailover(ctx context.Context, c *cluster) error {
	for range 2 {
		leader, err := c.leader(ctx)
		if err != nil {
			return err
		}
		p, err := c.connect(ctx, c.running(leader))
		if err != nil {
			return err
		}
		gap, err := gapAround(ctx, p, func() { c.kill(leader) })
		p.close()
		if err != nil {
			return err
		}
		log.Printf("killed replica %d: gap %s ms", leader, ms(gap))
		r.gaps = append(r.gaps, gap)
	}
	return nil
}

// gapAround sends ten new transfers each millisecond, so that no client's retry
// timer is measured, and returns the longest time with no acknowledgement.
func gapAround(ctx context.Context, p pool, fault func()) (gap time.Duration, err error) {
	const before, enoughAfter, limit = 500, 500, 20_000 // batches, and so milliseconds
	ctx, cancel := context.WithCancel(ctx)
	var sent sync.WaitGroup
	var mu sync.Mutex
	var struck atomic.Bool
	var after atomic.Int64 // acknowledgements of what was sent after the fault
	last := time.Now()
	everyMillisecond(func(n int, _ time.Time) bool {
		if n == before {
			sent.Go(func() { fault(); struck.Store(true) })
		}
		late := struck.Load()
		sent.Go(func() {
			if submitWithin(ctx, time.Second, p[n%len(p)], makeTransfers(nil, 10)) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			gap, last = max(gap, time.Since(last)), time.Now()
			if late {
				after.Add(1)
			}
		})
		return after.Load() < enoughAfter && n < limit && ctx.Err() == nil
	})
	cancel()
	sent.Wait()
	if after.Load() < enoughAfter {
		return 0, errors.New("commits did not resume within 20 s")
	}
	return gap, nil
}
