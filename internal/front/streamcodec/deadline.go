package streamcodec

import (
	"fmt"
	"math"
	"time"
)

// HoldDeadline returns the time at which a hold expires, in Unix nanoseconds. The result is never zero,
// which would make the hold a transaction that moves its money at once.
func HoldDeadline(expires time.Time) (int64, error) { return deadline("hold.expires", expires) }

// LaterDeadline is HoldDeadline for the time to which an adjustment extends a hold.
func LaterDeadline(expires time.Time) (int64, error) { return deadline("expires", expires) }

func deadline(field string, expires time.Time) (int64, error) {
	if !expires.After(time.Unix(0, 0)) || expires.After(time.Unix(0, math.MaxInt64)) {
		return 0, fmt.Errorf("%s is missing or out of range (%s): give the time at which the hold ends, before the year 2262",
			field, expires.UTC().Format(time.RFC3339))
	}
	return expires.UnixNano(), nil
}
