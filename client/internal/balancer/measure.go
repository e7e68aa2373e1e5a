package balancer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

// Each measurement of a round trip costs a TLS handshake. So a client stops repeating one that it has
// confirmed, and the clients of a process share what they measure.

const (
	pingsPerMeasurement = 3
	// measurementGrace is how long a new client waits for the other replicas, once it has
	// measured one.
	measurementGrace = 30 * time.Millisecond
	// The back-off between measurements of one replica.
	firstMeasurementGap = 2 * time.Second
	maxMeasurementGap   = 10 * time.Minute
	// A measurement that times out doubles that gap too, up to maxMeasurementTimeouts times.
	maxMeasurementTimeouts = 4
	// confirmedSamples is enough doublings to reach maxMeasurementGap.
	confirmedSamples = 9
)

// A measurement is what one connection to a replica has shown.
type measurement struct {
	roundTrip time.Duration
	degraded  bool
	at        time.Time
}

// startMeasuring starts a goroutine to measure each replica. It returns when there is enough
// to choose a replica by: every first try has ended, or measurementGrace has passed since the
// first success, or a second has passed with no success.
func (b *Balancer) startMeasuring() {
	replicas := b.replicas // the first measurement may discover more
	firstTries := make(chan bool, len(replicas))
	for _, r := range replicas {
		go b.keepMeasuring(r, firstTries)
	}
	enough := time.After(time.Second)
	anyMeasured := false
	for range replicas {
		select {
		case ok := <-firstTries:
			if ok && !anyMeasured {
				anyMeasured = true
				enough = time.After(measurementGrace)
			}
		case <-enough:
			return
		}
	}
}

// keepMeasuring measures one replica at growing intervals, since any one sample may be slow
// for a passing reason. It reports on firstTry whether the first measurement succeeded.
func (b *Balancer) keepMeasuring(r *replica, firstTry chan<- bool) {
	samples, timeouts := 0, 0
	for b.ctx.Err() == nil {
		roundTrip, err := b.measure(r)
		if errors.Is(err, context.DeadlineExceeded) {
			timeouts = min(timeouts+1, maxMeasurementTimeouts)
		}
		if err == nil {
			samples++
			timeouts = 0
			b.mu.Lock()
			if (r.roundTrip - roundTrip).Abs() < roundTrip/8+sameSiteMargin/2 {
				samples = confirmedSamples
			}
			r.roundTrip = min(r.roundTrip, roundTrip)
			b.updateRanks()
			b.mu.Unlock()
		}
		if firstTry != nil {
			firstTry <- err == nil
			firstTry = nil
		}
		timing.Sleep(b.ctx, timing.Backoff(samples+timeouts, firstMeasurementGap, maxMeasurementGap))
	}
}

// measure opens a connection of its own, and returns the shortest of a few round trips. If the
// replica is too slow, the error matches [context.DeadlineExceeded].
func (b *Balancer) measure(r *replica) (time.Duration, error) {
	if b.isRetired(r) {
		return 0, errRetired
	}
	select {
	case r.host.measuring <- struct{}{}:
		defer func() { <-r.host.measuring }()
	case <-b.ctx.Done():
		return 0, ErrClosed
	}
	shares := b.transport.Dial == nil // another dialer may take another route
	if m := r.host.measured.Load(); shares && m != nil && time.Since(m.at) < firstMeasurementGap {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.setDegraded(r, m.degraded)
		return m.roundTrip, nil
	}
	ctx, cancel := context.WithTimeout(b.ctx, DialTimeout)
	defer cancel()
	conn, health, err := b.connect(ctx, r)
	if err == nil {
		context.AfterFunc(ctx, conn.close)
	}
	for pings := 1; err == nil && pings < pingsPerMeasurement; pings++ { // connect made the first
		_, err = conn.ping()
	}
	if err != nil {
		return 0, cmp.Or(ctx.Err(), err)
	}
	if shares {
		r.host.measured.Store(&measurement{conn.roundTrip, health.GetDegraded(), time.Now()})
	}
	return conn.roundTrip, nil
}
