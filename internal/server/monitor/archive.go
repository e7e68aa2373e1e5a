package monitor

import (
	"cmp"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func (s scrape) archive() {
	a := cmp.Or(s.Archive, new(status.Archive))
	s.gauge("archive_position", "The last position that is uploaded and verified.", float64(a.Through))
	s.gauge("archive_lag_bytes", "Retained history that is not archived yet.", float64(a.LagBytes))
	s.gauge("archive_lag_seconds", "How long the oldest write that is not archived has waited.", a.Lag.Seconds())
	s.gauge("archive_failing", "Whether the latest attempt to archive has failed.", boolValue(a.Problem != ""))
	seconds := math.Inf(1)
	if left, known := s.ArchiveTimeLeft(); known {
		seconds = left.Seconds()
	}
	s.gauge("archive_time_left_seconds", "How long the fullest disk would last if nothing more were archived.", seconds)
}
