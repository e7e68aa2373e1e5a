package flow

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// A FairQuota divides a limited resource max-min fairly among tenants. A tenant that wants less
// than an equal share gets all that it wants, and the other tenants divide the rest equally.
//
// It knows only what each tenant holds. The limit is an argument, since some limits adapt. A holder
// that cannot be interrupted is left to finish, so the total may exceed the limit for a while.
// With n tenants, the total stays under about ln(n)+1 times the limit.
//
// The zero value is an empty quota. A FairQuota is not safe for concurrent use.
type FairQuota[Tenant cmp.Ordered] struct {
	held  map[Tenant]int // units; a tenant that holds nothing is absent
	total int            // units, over all tenants
}

// Add charges units to a tenant, or releases them if the number is negative.
func (q *FairQuota[Tenant]) Add(t Tenant, units int) {
	if q.held == nil {
		q.held = map[Tenant]int{}
	}
	q.total += units
	if held := q.held[t] + units; held != 0 {
		q.held[t] = held
	} else {
		delete(q.held, t)
	}
}

// Admits reports whether a tenant may take more. It may if the quota would still have room when
// every tenant that holds more had been cut down to this tenant's amount.
func (q *FairQuota[Tenant]) Admits(t Tenant, limit int) bool {
	if q.total < limit {
		return true
	}
	own, total := q.held[t], 0
	for _, held := range q.held {
		total += min(held, own)
	}
	return total < limit
}

// Level returns the fair share of a tenant that wants more than any other. Exactly the
// tenants that hold less than this are admitted.
func (q *FairQuota[Tenant]) Level(limit int) int {
	if len(q.held) <= 1 {
		return limit
	}
	amounts := slices.Sorted(maps.Values(q.held))
	for len(amounts) > 1 && amounts[0]*len(amounts) < limit {
		limit -= amounts[0]
		amounts = amounts[1:]
	}
	return (limit + len(amounts) - 1) / len(amounts)
}

// Largest returns the tenant that holds the most, or the first of several. It is the tenant to evict
// from, if the resource can be taken back.
func (q *FairQuota[Tenant]) Largest() (largest Tenant) {
	most := 0
	for t, held := range q.held {
		if held > most || held == most && t < largest {
			largest, most = t, held
		}
	}
	return largest
}

// Held returns the units that a tenant holds.
func (q *FairQuota[Tenant]) Held(t Tenant) int { return q.held[t] }

// Total returns the units that all tenants hold.
func (q *FairQuota[Tenant]) Total() int { return q.total }

// All yields each tenant that holds anything, and its units, in no fixed order.
func (q *FairQuota[Tenant]) All() iter.Seq2[Tenant, int] { return maps.All(q.held) }
