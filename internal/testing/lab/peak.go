//go:build linux

package lab

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

// journal/lab-measures-the-server.md has the runs that set these constants.
const (
	seekInterval = time.Second
	// The factors by which a peakSeeker changes the rate after each interval.
	slowStartFactor = 1.10
	increaseFactor  = 1.02
	decreaseFactor  = 0.95
	leastFactor     = 0.85

	// targetListLag is the seconds of load by which the posting lists may trail the log. Lists that keep up trail by about 1.5.
	targetListLag = 3
	// The gains of the controller for that lag, as shares of the rate for each second of lag.
	proportionalGain = 0.1
	integralGain     = 0.02
	// minUnlistedRecords is a few times the records of one list, which a replica never has complete.
	minUnlistedRecords = 1 << 18
)

// A peakSeeker is a congestion controller for the load. It keeps the rate near the most that the cluster carries without a
// standing queue, and without putting off its posting lists. The queue gets slow start, and then multiplicative increase and
// decrease. The lists' lag gets a proportional-integral controller, because that lag reacts too slowly for fixed steps.
type peakSeeker struct {
	congested bool    // slow start has ended
	listLag   float64 // seconds, as of the previous interval
}

// A seekSample is what happened during one interval.
type seekSample struct {
	rate                  float64 // first-time writes a second that were offered
	prompt, slow, refused int64   // writes; see [load.SlowAnswer]
	unlisted              float64 // the mean of the most records that any voter had in no posting list
}

// next returns the factor by which to change the rate.
func (p *peakSeeker) next(s seekSample) float64 {
	lag := max(s.unlisted-minUnlistedRecords, 0) / s.rate
	forLists := max(1-proportionalGain*(lag-p.listLag)-integralGain*(lag-targetListLag), leastFactor)
	p.listLag = lag

	queued := s.slow > s.prompt || float64(s.prompt) < s.rate*seekInterval.Seconds()/2
	shedding := s.refused > (s.prompt+s.slow)/100
	p.congested = p.congested || queued || shedding || lag > targetListLag
	switch {
	case !p.congested:
		return slowStartFactor
	case queued || shedding:
		return min(decreaseFactor, forLists)
	case lag < targetListLag/2: // the lists keep up, and their lag is only noise
		return increaseFactor
	}
	return min(forLists, slowStartFactor)
}

// seekPeak keeps the load at the cluster's peak for a time, and leaves the rate there. The capacity is the mean rate of receipts.
func (d *stepRun) seekPeak() error {
	began, first := time.Now(), d.load.Progress()
	for last, end := first, began.Add(d.For.Duration); time.Now().Before(end); {
		from := time.Since(d.began)
		if err := sleep(d.ctx, seekInterval); err != nil {
			return err
		}
		now := d.load.Progress()
		s := seekSample{rate: d.rate, unlisted: d.meanUnlisted(from), slow: now.Slow - last.Slow, refused: now.Refused - last.Refused}
		s.prompt = now.Acknowledged - last.Acknowledged - s.slow
		d.offer(load.Step{Rate: d.rate * d.seeker.next(s)})
		last = now
	}
	d.report.Capacity = float64(d.load.Progress().Acknowledged-first.Acknowledged) / time.Since(began).Seconds()
	d.detail("capacity %.0f a second", d.report.Capacity)
	return nil
}

// meanUnlisted averages the samples since some time.
func (l *lab) meanUnlisted(from time.Duration) float64 {
	var sum, count float64
	l.locked(func() {
		for i := len(l.timeline) - 1; i >= 0 && l.timeline[i].at >= from; i-- {
			sum += float64(l.timeline[i].unlisted)
			count++
		}
	})
	return ratio(sum, count)
}

func (c *cluster) unlistedRecords() (most uint64) {
	for _, m := range c.members {
		if m.role().Votes() {
			most = max(most, m.instance.status.Lists.UnlistedRecords)
		}
	}
	return most
}
