package replica

import "time"

// rateOrderGrace is how long an operator's limit on rebuilds stays in force while no operator could
// lift it. It is long enough that an election changes nothing.
const rateOrderGrace = 30 * time.Second

// A rateOrder is an operator's limit on rebuilds, which overrides the configured one.
//
// A replica takes such an order only while its list of revocations is current. But it may need to finish
// a copy to get the current list, or to give the cluster a primary, and the limit may never let that copy
// finish. So a limit that is stricter than the configured one is suspended while it cannot be lifted.
type rateOrder struct {
	bytesPerSecond int64         // zero for no limit, or if there has been no order
	liftableAt     time.Duration // when the replica last could have taken another order
	suspended      bool
}

// ConfiguredRate makes [Replica.SetRebuildMaxRate] return to the limit in the configuration.
const ConfiguredRate = -1

// SetRebuildMaxRate limits bulk copying at this end; zero lifts the limit. See [rateOrder].
func (r *Replica) SetRebuildMaxRate(bytesPerSecond int64) {
	if bytesPerSecond == ConfiguredRate {
		bytesPerSecond = r.config.Rebuild.MaxRate
	}
	r.rateOrder = rateOrder{bytesPerSecond: bytesPerSecond, liftableAt: r.env.Now()}
	r.agent.SetMaxRate(bytesPerSecond)
}

// tickRateOrder suspends the operator's limit, or puts it back in force.
func (r *Replica) tickRateOrder() {
	order, configured := &r.rateOrder, r.config.Rebuild.MaxRate
	if stricter := order.bytesPerSecond > 0 && (configured == 0 || order.bytesPerSecond < configured); !stricter {
		return
	}
	if _, err := r.CurrentRevocations(); err == nil {
		order.liftableAt = r.now
	}
	switch suspend := r.now-order.liftableAt > rateOrderGrace; {
	case suspend && !order.suspended:
		order.suspended = true
		r.agent.SetMaxRate(configured)
		r.logEvent("suspended the operator's limit on rebuilds, because no operator could lift it now", "bytes_per_second", order.bytesPerSecond)
	case !suspend && order.suspended:
		order.suspended = false
		r.agent.SetMaxRate(order.bytesPerSecond)
		r.logEvent("restored the operator's limit on rebuilds", "bytes_per_second", order.bytesPerSecond)
	}
}
