package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestGreedyTenantsGetEqualSharesOfWhatModestOnesLeave(t *testing.T) {
	wants := []int{10, 50, 1000, 1000, 5000}
	var q FairQuota[int]
	q.Add(4, 1000) // one tenant has filled the quota before the others come
	for range 5000 {
		for tenant, want := range wants {
			if q.Held(tenant) > 0 { // one unit finishes, and up to two are asked for
				q.Add(tenant, -1)
			}
			for range 2 {
				if q.Held(tenant) < want && q.Admits(tenant, 960) {
					q.Add(tenant, 1)
				}
			}
		}
	}
	for tenant, want := range []int{10, 50, 300, 300, 300} {
		if got := q.Held(tenant); got < want-1 || got > want+1 {
			t.Errorf("tenant %d holds %d, want %d", tenant, got, want)
		}
	}
}

func TestExactlyTheTenantsBelowTheLevelAreAdmitted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		var q FairQuota[int]
		for tenant := range random.IntN(6) {
			q.Add(tenant, random.IntN(40))
		}
		limit := 1 + random.IntN(100)
		for tenant := range 7 {
			if below := q.Held(tenant) < q.Level(limit); below != q.Admits(tenant, limit) || q.Held(tenant) > q.Held(q.Largest()) {
				t.Fatalf("%v with a limit of %d: tenant %d, level %d, largest %d", q.held, limit, tenant, q.Level(limit), q.Largest())
			}
		}
	}
}

// fill gives a tenant all that it is admitted, a kilobyte at a time, and returns how many kilobytes that is.
func fill(s *Shares, t Tenant) (kilobytes int) {
	for ; s.Admits(t, 1000, 1); kilobytes++ {
		s.Add(t, 1000)
	}
	return kilobytes - 1 // the last write may overdraw the share
}

func TestSharesAreDividedAmongTenantsAndThenAmongGateways(t *testing.T) {
	const bulk, other, now = 1, 2, time.Minute
	s := NewShares(tuning)
	s.Add(other, 500_000)
	s.Observe(now, 1, Usage{Holdings: []Holding{{bulk, 600_000}}})
	s.Observe(now, 2, Usage{Holdings: []Holding{{bulk, 20_000}}})
	s.Tick(now, 1_000_000)
	if got := fill(&s, other); got != 0 {
		t.Errorf("a tenant with half of the limit got %d kB more", got)
	}
	if got := fill(&s, bulk); got < 239 || got > 240 {
		t.Errorf("the bulk writer got %d kB here, want half of what its modest gateway leaves", got)
	}
	s.Add(bulk, 1000)
	if full := s.AppendFull(nil); !slices.Equal(full, []Tenant{bulk, other}) {
		t.Errorf("the full tenants are %v", full)
	}
	s.Tick(now+time.Second, 1_000_000)
	if !s.Admits(other, 1000, 1) || s.Admits(other, 1000, 0.25) {
		t.Error("the reports did not expire, or a fraction of the limit is no smaller")
	}
}

// While one tenant holds far more than its share, the queue is long, and the others need more than theirs.
func TestATenantMayHoldThreeQuartersOfWhatALargerOneHolds(t *testing.T) {
	const bulk, other, now = 1, 2, time.Minute
	s := NewShares(tuning)
	s.Add(other, 500_000)
	s.Observe(now, 1, Usage{Holdings: []Holding{{bulk, 900_000}}})
	s.Observe(now, 2, Usage{Holdings: []Holding{{bulk, 20_000}}})
	s.Tick(now, 1_000_000)
	if got := fill(&s, other); got != 190 {
		t.Errorf("beside a tenant with 920 kB, one with 500 kB got %d kB more, want 690 kB in all", got)
	}
	if got := fill(&s, bulk); got < 239 || got > 240 {
		t.Errorf("the bulk writer got %d kB here, want half of what its modest gateway leaves of an equal share", got)
	}
}

func TestOnlyAFloodOfRefusalsIsHeldBack(t *testing.T) {
	var p RefusalPacer
	now := time.Minute
	for range 5000 {
		now += time.Millisecond
		if pause := p.Pause(now, 0); pause > 0 {
			t.Fatalf("at 1,000 a second, a refusal was held for %v", pause)
		}
	}
	for range 100_000 {
		p.Pause(now, 0)
	}
	if patient, hasty := p.Pause(now, 0), p.Pause(now, 100*ms); patient != maxRefusalPause || hasty != 75*ms {
		t.Errorf("in a flood, refusals were held for %v and %v", patient, hasty)
	}
	if pause := p.Pause(now+maxRefusalPause+10*ms, 0); pause > 0 {
		t.Errorf("after the flood, a refusal was held for %v", pause)
	}
}

func TestAModestTenantIsAdmittedWhileAFloodDrains(t *testing.T) {
	const bulk, modest = 1, 2
	s := NewShares(tuning)
	s.Add(bulk, 3_000_000)
	s.Add(modest, 500_000)
	s.Tick(time.Minute, 600_000)
	if s.Admits(bulk, 1000, 1) || !s.Admits(modest, 1000, 1) {
		t.Errorf("the full tenants are %v", s.AppendFull(nil))
	}
}

func TestLargeCallsAreRefusedPromptlyAtThreeTimesTheCapacity(t *testing.T) {
	var p RefusalPacer
	now := time.Minute
	for range 20_000 {
		now += 200 * time.Microsecond
		p.Earn(50)
		if pause := p.Pause(now, 0) + p.Pause(now, 0); pause > 0 {
			t.Fatalf("a refusal was held for %v", pause)
		}
	}
	if !p.Refusing(now+900*ms) || p.Refusing(now+time.Second) {
		t.Error("refusals are not remembered for a second")
	}
}
