package importer

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/notation"
)

// A moment is a time that a file gives, in Unix nanoseconds.
//
// Statements know only days in UTC. So a date without a time of day stands for the first instant at which
// that day has begun both in UTC and in the files' zone.
type moment struct {
	at       int64
	earliest int64 // for such a date, when its day begins in the files' zone; otherwise the same as at
}

var clockLayouts = [...]string{time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04"}

func (o *Options) parseTime(text string) (moment, error) {
	t, earliest, err := o.interpretTime(text)
	switch {
	case err != nil:
		return moment{}, err
	case earliest.After(o.Now):
		return moment{}, fmt.Errorf("%q is in the future", text)
	case t.After(o.Now):
		return moment{}, fmt.Errorf("%q is still in the future in UTC, by which statements count days: add the time of day, or import later", text)
	case t.Unix() <= 0:
		return moment{}, fmt.Errorf("%q is too early: times begin in 1970", text)
	}
	return moment{t.UnixNano(), max(earliest.UnixNano(), 1)}, nil
}

func (o *Options) interpretTime(text string) (t, earliest time.Time, err error) {
	if len(text) == len(time.DateOnly) {
		if day, err := time.Parse(time.DateOnly, text); err == nil {
			earliest = o.startOfDay(day)
			return slices.MaxFunc([]time.Time{day, earliest}, time.Time.Compare), earliest, nil
		}
	}
	for _, layout := range clockLayouts {
		if clock, err := time.Parse(layout, text); err == nil {
			t, err = o.onlyInstant(clock, text)
			return t, t, err
		}
	}
	t, ok := notation.ParseTime(text)
	if !ok {
		err = fmt.Errorf("%q is not a time: write the year first, as in 2024-03-31 17:00:00 or 2024-03-31T17:00:00Z", text)
	}
	return t, t, err
}

// onlyInstant returns when the clocks of the files' zone showed a time, which is given as if in UTC.
func (o *Options) onlyInstant(clock time.Time, text string) (time.Time, error) {
	if o.Zone == nil {
		return clock, fmt.Errorf("%q has no time zone: name one with --zone, such as UTC or Europe/Berlin", text)
	}
	switch shown := instantsShowing(clock, o.Zone); len(shown) {
	case 0:
		return clock, fmt.Errorf("%q never came in %v, whose clocks went forward then: check --zone, or add the time's offset from UTC", text, o.Zone)
	case 1:
		return shown[0], nil
	default:
		return clock, fmt.Errorf("%q came twice in %v, whose clocks went back then: add %s to each such time of the first pass, and %s to those of the second",
			text, o.Zone, shown[0].Format("-07:00"), shown[1].Format("-07:00"))
	}
}

// startOfDay returns when a day, which is given by its start in UTC, began in the files' zone.
func (o *Options) startOfDay(day time.Time) time.Time {
	if o.Zone == nil {
		return day
	}
	if shown := instantsShowing(day, o.Zone); len(shown) > 0 {
		return shown[0]
	}
	_, change := day.Add(-maxZoneOffset).In(o.Zone).ZoneBounds() // at which the clocks skipped midnight
	return change
}

// maxZoneOffset exceeds every zone's offset from UTC. No zone has changed its clocks twice within twice that time.
const maxZoneOffset = 15 * time.Hour

// instantsShowing returns, in order, the instants at which a zone's clocks showed a time, which is given as if in UTC.
func instantsShowing(clock time.Time, zone *time.Location) (shown []time.Time) {
	_, before := clock.Add(-maxZoneOffset).In(zone).Zone()
	_, after := clock.Add(maxZoneOffset).In(zone).Zone()
	for _, offset := range slices.Compact([]int{before, after}) {
		t := clock.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, actual := t.Zone(); actual == offset {
			shown = append(shown, t)
		}
	}
	return shown
}
