//go:build linux

package lab

import (
	"cmp"
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

func (d *stepRun) changeLoad() error {
	change := d.Load
	if d.TimesCapacity > 0 {
		if d.report.Capacity == 0 {
			return errors.New("the capacity is not known; climb first")
		}
		change.Rate = d.TimesCapacity * d.report.Capacity
	}
	d.offer(change)
	d.detail("%.0f a second", d.rate)
	return nil
}

// offer changes the load, and returns when the change will begin.
func (l *lab) offer(change load.Step) time.Time {
	l.rate = cmp.Or(change.Rate, l.rate)
	return l.load.Change(change)
}

// A ClimbStep is the result of offering one rate during a climb.
type ClimbStep struct {
	load.Summary

	from, to time.Duration
}

const (
	climbStepTime   = 3 * time.Second
	climbStepFactor = 1.15
	maxClimbSteps   = 60
)

// climb finds the cluster's capacity. It raises the rate until the cluster falls short twice in a
// row, because one shortfall may be noise. It then restores the rate.
func (d *stepRun) climb() error {
	usual, shortfalls := d.rate, 0
	for rate := usual; shortfalls < 2 && len(d.report.Climb) < maxClimbSteps; rate *= climbStepFactor {
		if err := sleep(d.ctx, time.Until(d.offer(load.Step{Rate: rate}))); err != nil {
			return err
		}
		from, before := time.Since(d.began), d.load.Progress().Acknowledged
		if err := sleep(d.ctx, climbStepTime); err != nil {
			return err
		}
		to := time.Since(d.began)
		achieved := float64(d.load.Progress().Acknowledged-before) / (to - from).Seconds()
		d.report.Climb = append(d.report.Climb, ClimbStep{from: from, to: to})
		d.report.Capacity = max(d.report.Capacity, min(achieved, rate))
		shortfalls++
		if achieved > 0.9*rate {
			shortfalls = 0
		}
	}
	d.detail("capacity %.0f a second", d.report.Capacity)
	d.offer(load.Step{Rate: usual})
	return nil
}

// peakRateFactor is how many times its usual rate a load must be able to offer, in a
// scenario that seeks the cluster's capacity.
const peakRateFactor = 40
