package flow

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"
)

// A Tenant stands for the identity in a client's certificate. It is the same on every replica.
type Tenant uint64

// TenantOf returns the tenant with a given name.
func TenantOf(name string) Tenant {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // never fails
	return Tenant(hash.Sum64())
}

// A Usage is one gateway's report to the other gateways.
type Usage struct {
	Busy     bool      // it has lately refused a write as overloaded, or seen a standing queue
	Holdings []Holding // largest first
	Writers  []Tenant  // some that have lately written, however little; most reports have none
}

// A Holding is the most that a tenant has had unanswered at a gateway since the last report.
type Holding struct {
	Tenant Tenant
	Bytes  int
}

const (
	// MaxHoldings bounds a report. The tenants that are left out hold the least.
	MaxHoldings = 64
	// minReportedBytes is the least that is worth a report. At the reference load no gateway holds so much.
	minReportedBytes = admissionMinBytes / 4
	// usageLifetimePeriods is for how many periods a report counts. A gateway with nothing to
	// report sends nothing, just like a dead one.
	usageLifetimePeriods = 5
)

// Shares is distributed rate limiting: it divides the cluster's limit on unanswered bytes, without
// any coordinator. The limit is divided max-min fairly among tenants, and each tenant's share is
// divided max-min fairly among the gateways that the tenant uses.
//
// All writes wait in one first-in, first-out queue, so a tenant's share of the unanswered bytes is
// also its share of the throughput. That share does not depend on how many connections or replicas
// the tenant uses, and what one gateway does not need goes to the others.
//
// Each gateway reports its own holdings to the others, and all compute much the same division.
// A lost report only makes the others admit more for a moment.
type Shares struct {
	lifetime time.Duration // of a report

	local FairQuota[Tenant] // bytes that are unanswered at this gateway
	peaks map[Tenant]int    // the most bytes in local since the last report
	peers []peerUsage       // the reports that have not expired

	// These are as of the last Tick.
	cluster      FairQuota[Tenant] // bytes that are unanswered at all gateways
	window       int               // bytes that a tenant may have sent in the whole cluster
	level        int               // bytes that a tenant may hold in the whole cluster
	largest      Tenant            // the tenant that holds the most in the whole cluster
	largestBytes int               // what that tenant holds
	peerBytes    int               // that are unanswered at all other gateways
}

type peerUsage struct {
	slot    int
	heardAt time.Duration
	busy    bool
	bytes   map[Tenant]int
}

// NewShares returns the shares of one gateway. Call [Shares.Tick] before the first write.
func NewShares(t Tuning) Shares {
	return Shares{lifetime: usageLifetimePeriods * t.UsagePeriod, peaks: map[Tenant]int{}}
}

// Add charges unanswered bytes to a tenant, or releases them if the number is negative.
func (s *Shares) Add(t Tenant, bytes int) {
	s.local.Add(t, bytes)
	if bytes > 0 {
		s.peaks[t] = max(s.peaks[t], s.local.Held(t))
	}
}

// Admits reports whether a tenant has room at this gateway for a write of a given size, if the
// limit is cut to a fraction.
//
// It applies the rule of [FairQuota.Admits] to the tenant's holdings at all gateways. The others
// are compared with what this gateway would hold afterwards. So a tenant whose writes are each
// larger than its share has one in progress at a time, and not one at every gateway.
func (s *Shares) Admits(t Tenant, bytes int, fraction float64) bool {
	own := s.local.Held(t)
	total := own
	for _, peer := range s.peers {
		total += min(peer.bytes[t], own+bytes)
	}
	return total <= max(int(fraction*float64(s.level)), s.assured(t))
}

// assured returns what a tenant may hold however low the limit is.
//
// The queue can be far longer than the limit allows, after a sudden flood or a fall in capacity. Every
// tenant's holdings then grow with the queue's delay, though only the largest tenant is to blame.
// A part of that tenant's holdings is a bound that falls as the queue drains. With half, a tenant at a
// seventh of the capacity was refused in a pause of one second, in the scenario "noisy-neighbour".
func (s *Shares) assured(t Tenant) int {
	if t == s.largest {
		return 0
	}
	return s.largestBytes * 3 / 4
}

// AppendFull appends the tenants that have no room for any write, in ascending order.
func (s *Shares) AppendFull(full []Tenant) []Tenant {
	if s.ClusterBytes() <= s.level {
		return full
	}
	for t := range s.local.All() {
		if !s.Admits(t, 0, 1) {
			full = append(full, t)
		}
	}
	slices.Sort(full)
	return full
}

// Tick divides [Admission.Limit] anew.
func (s *Shares) Tick(now time.Duration, limit int) {
	var cluster FairQuota[Tenant]
	s.peers = slices.DeleteFunc(s.peers, func(peer peerUsage) bool { return now-peer.heardAt > s.lifetime })
	for _, peer := range s.peers {
		for t, bytes := range peer.bytes {
			cluster.Add(t, bytes)
		}
	}
	s.peerBytes = cluster.Total()
	for t, bytes := range s.local.All() {
		cluster.Add(t, bytes)
	}
	s.cluster = cluster
	s.level = cluster.Level(limit)
	s.largest = cluster.Largest()
	s.largestBytes = cluster.Held(s.largest)
}

// SetWindow divides [Admission.Window] among the tenants. Call it after [Shares.Tick].
func (s *Shares) SetWindow(window int) { s.window = s.cluster.Level(window) }

// Window returns how many bytes a tenant may have sent from this gateway. The tenant's part of the
// cluster's window is divided among the gateways in proportion to what it holds at each.
func (s *Shares) Window(t Tenant) int {
	own := s.local.Held(t)
	total := own
	for _, peer := range s.peers {
		total += peer.bytes[t]
	}
	return int(int64(s.window) * int64(own) / int64(max(total, 1)))
}

// TakeHoldings returns this gateway's holdings for a report, or nil if they are not worth one.
// It begins the next report.
func (s *Shares) TakeHoldings() (holdings []Holding) {
	total := 0
	for t, bytes := range s.peaks {
		total += bytes
		holdings = append(holdings, Holding{t, bytes})
	}
	clear(s.peaks)
	for t, bytes := range s.local.All() {
		s.peaks[t] = bytes
	}
	if total < minReportedBytes {
		return nil
	}
	slices.SortFunc(holdings, func(x, y Holding) int {
		return cmp.Or(cmp.Compare(y.Bytes, x.Bytes), cmp.Compare(x.Tenant, y.Tenant))
	})
	return holdings[:min(len(holdings), MaxHoldings)]
}

// Observe takes in another gateway's report.
func (s *Shares) Observe(now time.Duration, slot int, u Usage) {
	peer := peerUsage{slot: slot, heardAt: now, busy: u.Busy, bytes: make(map[Tenant]int, len(u.Holdings))}
	for _, h := range u.Holdings {
		peer.bytes[h.Tenant] = h.Bytes
	}
	s.peers = append(slices.DeleteFunc(s.peers, func(old peerUsage) bool { return old.slot == slot }), peer)
}

// MostPeersHaveRoom reports whether fewer than half of the other gateways are busy. A dead
// gateway counts as having room, but while there is a quorum at most half of them are dead.
func (s *Shares) MostPeersHaveRoom(replicas int) bool {
	busy := 0
	for _, peer := range s.peers {
		if peer.busy {
			busy++
		}
	}
	return 2*busy < replicas-1
}

// Largest returns the tenant that holds the most in the whole cluster.
func (s *Shares) Largest() Tenant { return s.largest }

// AnyPeerBusy reports whether some other gateway is busy.
func (s *Shares) AnyPeerBusy() bool {
	return slices.ContainsFunc(s.peers, func(peer peerUsage) bool { return peer.busy })
}

// LocalBytes returns the bytes that are unanswered at this gateway.
func (s *Shares) LocalBytes() int { return s.local.Total() }

// ClusterBytes estimates the bytes that are unanswered at all gateways.
func (s *Shares) ClusterBytes() int { return s.local.Total() + s.peerBytes }

// Level returns how many bytes one tenant may have unanswered in the whole cluster.
func (s *Shares) Level() int { return s.level }
