package legacy

import "time"

// LastLostMillis bounds the dates of the ids that ran before a record, given that record's time and the log's. If history is
// too short to allow for the usual lead of a clock, fast clocks and slow requests share the time between the two.
func LastLostMillis(oldest, now int64) int64 {
	return (oldest + min(int64(MaxIDLead), (now-oldest)/2)) / int64(time.Millisecond)
}
