package monitor

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
)

// A meter sends the metrics of one scrape. Its methods take further labels as names and values in turn.
type meter struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels // of every metric
}

func (m meter) gauge(name, help string, value float64, labels ...string) {
	m.out <- prometheus.MustNewConstMetric(m.describe(name, help, labels...), prometheus.GaugeValue, value)
}

func (m meter) counter(name, help string, value int64, labels ...string) {
	m.out <- prometheus.MustNewConstMetric(m.describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

func (m meter) histogram(name, help string, latency *status.Histogram, labels ...string) {
	count, buckets := uint64(0), map[float64]uint64{}
	for i, n := range latency.Counts {
		count += uint64(n)
		if i < len(status.LatencyBounds) {
			buckets[status.LatencyBounds[i].Seconds()] = count
		}
	}
	m.out <- prometheus.MustNewConstHistogram(m.describe(name, help, labels...), count, latency.Seconds, buckets)
}

func (m meter) describe(name, help string, more ...string) *prometheus.Desc {
	labels := maps.Clone(m.labels)
	for i := 0; i < len(more); i += 2 {
		labels[more[i]] = more[i+1]
	}
	return prometheus.NewDesc("ledgerlog_"+name, help, nil, labels)
}

func (m meter) clientPort(usage []api.Usage) {
	for _, u := range usage {
		m.gauge("client_quota_used", "What all clients hold of a resource that certificates share.", float64(u.Used), "resource", u.Resource)
		m.gauge("client_quota_limit", "The limit on that resource.", float64(u.Limit), "resource", u.Resource)
	}
}

func (m meter) process(p Process) {
	m.gauge("certificate_expiry_timestamp_seconds", "When this process's certificate runs out.", float64(p.CertificateExpiry().Unix()))
	m.counter("dropped_log_lines_total", "Lines for people that standard error did not take.", int64(p.DroppedLogLines()))
}
