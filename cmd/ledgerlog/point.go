package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// A pointFlag is a position or a time, as a person types it. A date is a whole day, so it has two ends.
type pointFlag struct{ first, last client.Point }

func (p *pointFlag) UnmarshalText(typed []byte) error {
	text := strings.Replace(strings.ToUpper(strings.TrimSpace(string(typed))), " ", "T", 1)
	if position, err := strconv.ParseUint(strings.TrimPrefix(text, "#"), 10, 64); err == nil {
		*p = pointFlag{client.AtPosition(position), client.AtPosition(position)}
		return nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		*p = pointFlag{client.AtTime(day), client.AtTime(day.AddDate(0, 0, 1).Add(-1))}
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if t, err := time.Parse(layout, text); err == nil {
			*p = pointFlag{client.AtTime(t), client.AtTime(t)}
			return nil
		}
	}
	return fmt.Errorf("%.64q is neither a position nor a time: write 1234, 2027-01-31, 2027-01-31T14:30 (both UTC) or 2027-01-31T14:30:00+01:00", typed)
}
