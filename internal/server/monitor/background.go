package monitor

import "github.com/prometheus/client_golang/prometheus"

func (s scrape) background() {
	seconds := func(name, help, class string, value float64) {
		s.out <- prometheus.MustNewConstMetric(s.describe(name, help, "class", class), prometheus.CounterValue, value)
	}
	s.counter("disk_reads_total", "Reads of any file in the data directory.", s.Counters.Disk.Reads)
	s.counter("disk_read_bytes_total", "The size of those reads.", s.Counters.Disk.ReadBytes)
	s.counter("disk_written_bytes_total", "Bytes written to any file in the data directory.", s.Counters.Disk.WrittenBytes)
	s.gauge("scrub_age_seconds", "The time since the scrubber last finished reading everything.", s.Scrub.Age.Seconds())
	s.gauge("scrub_period_seconds", "The longest that a round of the scrubber should take.", s.Scrub.Period.Seconds())
	for _, io := range s.BackgroundIO {
		seconds("background_io_seconds_total", "How long jobs of the class have run.", io.Class, io.Busy.Seconds())
		seconds("background_io_throttled_seconds_total", "How long the background scheduler has allowed the class no job.", io.Class, io.Throttled.Seconds())
	}
}
