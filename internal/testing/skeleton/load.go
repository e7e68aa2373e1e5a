//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	senders    = 2
	requestGap = 400 * time.Microsecond // the least time between a connection's requests
	warmUp     = time.Second
	drainTime  = 30 * time.Second // for the last receipts
)

// A sender offers Poisson load on some connections. It polls and never sleeps, so that it adds no delay of its own.
type sender struct {
	poller    *poller
	sites     []string                   // by connection
	latencies map[string][]time.Duration // by site, from when each transfer was due
}

// generate runs the load, and prints its figures.
func generate(o *options, addresses []string) (err error) {
	var all [senders]sender
	for i := range all {
		all[i].latencies = map[string][]time.Duration{}
		if all[i].poller, err = newPoller(); err != nil {
			return err
		}
	}
	for i, slot := range o.gateways() {
		s := &all[i*senders/connections]
		c, err := dial(addresses[slot], clientRole)
		if err != nil {
			return err
		}
		if err := s.poller.add(c); err != nil {
			return err
		}
		s.sites = append(s.sites, sites[slot])
	}
	var group errgroup.Group
	for i := range all {
		group.Go(func() error { return all[i].run(o) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, site := range slices.Compact(slices.Clone(sites[:])) {
		var sorted []time.Duration
		for i := range all {
			sorted = append(sorted, all[i].latencies[site]...)
		}
		if len(sorted) == 0 {
			return fmt.Errorf("no transfer was due in %s: raise -rate or -duration", site)
		}
		slices.Sort(sorted)
		ms := func(percent int) float64 { return sorted[len(sorted)*percent/100].Seconds() * 1e3 }
		fmt.Printf("%-5s %6.0f/s  p50 %.2f ms  p99 %.2f ms\n", site, float64(len(sorted))/o.duration.Seconds(), ms(50), ms(99))
	}
	return nil
}

// run returns once every transfer has its receipt.
func (s *sender) run(o *options) error {
	runtime.LockOSThread()
	conns, began, end := s.poller.conns, time.Now(), warmUp+o.duration
	unsent, lastSent := make([][]byte, len(conns)), make([]time.Duration, len(conns))
	op, unanswered := make([]byte, opBytes), 0
	handle := func(c *conn, f frame) {
		now, site := time.Since(began), s.sites[c.id]
		for receipt := range slices.Chunk(f.body, receiptBytes) {
			unanswered--
			if due := time.Duration(le.Uint64(receipt)); due >= warmUp {
				s.latencies[site] = append(s.latencies[site], now-due)
			}
		}
	}
	for due := time.Duration(0); due < end || unanswered > 0; {
		now := time.Since(began)
		if now > end+drainTime {
			return fmt.Errorf("%d transfers got no receipt", unanswered)
		}
		for ; due <= now && due < end; due += time.Duration(rand.ExpFloat64() * float64(time.Second) * senders / o.rate) {
			le.PutUint64(op, uint64(due))
			le.PutUint64(op[8:], rand.Uint64())
			i := rand.IntN(len(conns))
			unsent[i] = append(unsent[i], op...)
			unanswered++
		}
		for i, c := range conns {
			if len(unsent[i]) > 0 && now >= lastSent[i]+requestGap {
				c.put(frame{kind: request, body: unsent[i]})
				c.flush()
				unsent[i], lastSent[i] = unsent[i][:0], now
			}
		}
		if err := s.poller.poll(0, handle); err != nil {
			return err
		}
	}
	return nil
}
