package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/notation"
)

// A positionFlag is a position, as a person types it.
type positionFlag uint64

func (p *positionFlag) UnmarshalText(typed []byte) error {
	position, ok := notation.ParsePosition(string(typed))
	if !ok {
		return fmt.Errorf("%.64q is not a position: write one such as 1234", typed)
	}
	*p = positionFlag(position)
	return nil
}

// A pointFlag is a position or a time, as a person types it. A date is a whole day, so it has two ends.
type pointFlag struct{ first, last client.Point }

func (p *pointFlag) UnmarshalText(typed []byte) error {
	text := strings.TrimSpace(string(typed))
	if position, ok := notation.ParsePosition(text); ok {
		*p = pointFlag{client.AtPosition(position), client.AtPosition(position)}
		return nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		*p = pointFlag{client.AtTime(day), client.AtTime(day.AddDate(0, 0, 1).Add(-1))}
		return nil
	}
	for _, impliedZone := range []string{"", "Z"} {
		if t, ok := notation.ParseTime(text + impliedZone); ok {
			*p = pointFlag{client.AtTime(t), client.AtTime(t)}
			return nil
		}
	}
	return fmt.Errorf("%.64q is neither a position nor a time: write 1234, 2027-01-31, 2027-01-31T14:30 (both UTC) or 2027-01-31T14:30:00+01:00", typed)
}
