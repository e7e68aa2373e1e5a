//go:build linux

package lab

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

// journal/lab-measures-the-server.md has the runs that set these constants.
const (
	seekInterval     = time.Second
	decreaseFactor   = 0.95
	increaseStep     = 0.01 // for each interval since the last congestion
	defaultMaxFactor = 1.10
)

const peakMissedCaveat = "The load had not reached the peak when the last search began, so the capacity is too low. Raise load.rate."

// A peakSeeker is a congestion controller for the load, with multiplicative decrease and an increase that accelerates.
// It keeps the rate near the most that the cluster carries without a standing queue.
type peakSeeker struct {
	congested bool // it has met the cluster's limit, so slow start has ended
	calm      int  // intervals since then
}

// A seekSample is what happened during one interval.
type seekSample struct {
	rate                  float64 // first-time writes a second that were offered
	prompt, slow, refused int64   // writes; see [load.SlowAnswer]
}

// next returns the factor by which to change the rate.
func (p *peakSeeker) next(s seekSample, maxFactor float64) float64 {
	queued := s.slow > s.prompt || float64(s.prompt) < s.rate*seekInterval.Seconds()/2
	shedding := s.refused > (s.prompt+s.slow)/100
	switch {
	case queued || shedding:
		p.congested, p.calm = true, 0
		return decreaseFactor
	case !p.congested:
		return maxFactor
	}
	p.calm++
	return min(1+increaseStep*float64(p.calm), maxFactor)
}

// seekPeak keeps the load at the cluster's peak for a time, and leaves the rate there. The capacity is the mean rate of receipts.
func (d *stepRun) seekPeak() error {
	d.report.PeakMissed = !d.seeker.congested
	began, first := time.Now(), d.load.Progress()
	for last, end := first, began.Add(d.For.Duration); time.Now().Before(end); {
		if err := sleep(d.ctx, seekInterval); err != nil {
			return err
		}
		now := d.load.Progress()
		s := seekSample{rate: d.rate, slow: now.Slow - last.Slow, refused: now.Refused - last.Refused}
		s.prompt = now.Acknowledged - last.Acknowledged - s.slow
		d.offer(load.Step{Rate: d.rate * d.seeker.next(s, cmp.Or(d.Factor, defaultMaxFactor))})
		last = now
	}
	d.report.Capacity = float64(d.load.Progress().Acknowledged-first.Acknowledged) / time.Since(began).Seconds()
	d.detail("capacity %.0f a second", d.report.Capacity)
	return nil
}
