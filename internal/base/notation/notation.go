// Package notation prints and reads the times and positions that people copy from one command to
// another. Whatever it prints reads back as the same value.
package notation

import (
	"strconv"
	"strings"
	"time"
)

// Time prints a time in RFC 3339 and UTC, in milliseconds if those are exact and otherwise in nanoseconds.
func Time(t time.Time) string {
	if t.Equal(t.Truncate(time.Millisecond)) {
		return t.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return t.UTC().Format("2006-01-02T15:04:05.000000000Z")
}

// ParseTime reads a time with its zone, in RFC 3339 or as databases print it. The seconds are optional.
func ParseTime(text string) (t time.Time, ok bool) {
	text = strings.ToUpper(strings.TrimSpace(text))
	for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"} {
			if t, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return t, true
			}
		}
	}
	return time.Time{}, false
}

// ParsePosition reads a position in decimal digits, with or without the # that a receipt puts before it.
func ParsePosition(text string) (position uint64, ok bool) {
	position, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimSpace(text), "#"), 10, 64)
	return position, err == nil
}
