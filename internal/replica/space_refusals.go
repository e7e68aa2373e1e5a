package replica

import (
	"cmp"
	"time"
)

// refusalSpan is how long writes must be refused before status calls the cluster unavailable, as for a stall.
const refusalSpan = 2 * time.Second

// spaceRefusals detects that every write is being refused for space. That can be so although the
// disks have room for UUIDv7 ids, because the clients may send no such ids.
type spaceRefusals struct {
	refused     int64         // the gateway's count of operations, at the last tick
	position    uint64        // the log's last position, at the last tick
	first, last time.Duration // the times of the first and last refusal since the log grew; zero if there is none
}

// observe takes in the counts at a tick.
func (s *spaceRefusals) observe(now time.Duration, refused int64, position uint64) {
	if position != s.position || now-s.last > refusalSpan {
		s.first, s.last = 0, 0
	}
	if refused != s.refused {
		s.first, s.last = cmp.Or(s.first, now), now
	}
	s.refused, s.position = refused, position
}

// all reports whether refusals have gone on for [refusalSpan], while nothing has committed.
func (s *spaceRefusals) all() bool { return s.last-s.first >= refusalSpan }
