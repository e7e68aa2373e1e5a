package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerlog/ledgerlog/internal/front"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// MountFront adds a front's health checks and metrics to a server that is not yet serving.
// Its metrics have the labels cluster and front.
func MountFront(apiServer *api.Server, cluster string, describe func() front.Stats, process Process) {
	// A front that may speak for nobody still answers, and says so. But a balancer must not choose it.
	ready := func() bool { return apiServer.Ready() && describe().Allowed }
	mountHealth(apiServer, func() bool { return true }, ready)
	apiServer.Handle("GET /metrics", pki.RoleRead, withDeadlines(serveMetrics(func(out chan<- prometheus.Metric) {
		stats := describe()
		m := meter{out, prometheus.Labels{"cluster": cluster, "front": stats.Name}}
		m.gauge("front_ready", "Whether this front serves clients.", boolValue(ready()))
		m.gauge("front_revocations_age_seconds", "How long ago the front asked for the revocations that it enforces. It stops serving at 3.", stats.PolicyAge.Seconds())
		if stats.Replica != "" {
			m.gauge("front_replica", "1 for the replica that the front uses.", 1, "address", stats.Replica)
		}
		m.counter("front_merged_retries_total", "Retries that an earlier attempt of the same write has answered.", stats.Merged)
		lag, refusals := apiServer.Saturation()
		m.gauge("front_thread_lag_seconds", "How long a call waits before the front reads it. The front is saturated while this stays over 0.1.", lag.Seconds())
		m.counter("front_saturated_calls_total", "Calls refused because the front's processors were saturated.", refusals)
		m.class("writes", &stats.Writes)
		m.class("balances", &stats.Balances)
		m.class("lookups", &stats.Lookups)
		m.clientPort(apiServer.Usage())
		m.process(process)
	})))
}

func (m meter) class(class string, c *front.ClassStats) {
	const items = "Operations or ids from this front's clients, by how they ended."
	for result, count := range map[string]int64{
		"answered": c.Answered, "unknown": c.Unknown, "refused": c.Refused, "over_limit": c.OverLimit, "over_share": c.OverShare,
	} {
		m.counter("front_items_total", items, count, "class", class, "result", result)
	}
	m.counter("front_resent_items_total", "Operations or ids that a replica failed, and that the front sent again.", c.Resent, "class", class)
	m.gauge("front_waiting", "Bytes of writes, or ids of reads, that await a replica's answer.", float64(c.Waiting), "class", class)
	m.gauge("front_limited_certificates", "Certificates that replicas have lately refused as overloaded.", float64(c.LimitedTenants), "class", class)
	m.histogram("front_latency_seconds", "From a call's admission at this front to a replica's answer.", &c.Latency, "class", class)
}
