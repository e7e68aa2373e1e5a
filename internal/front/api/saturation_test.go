package api

import (
	"math/rand/v2"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A busyFront has time for 1,000 answers in a period, and a refusal costs four fifths as much. What it has no time for waits.
type busyFront struct {
	saturation
	backlog           float64 // in answers
	answered, refused int
}

func (f *busyFront) call(tenant *callCount) (admitted bool) {
	if f.admit(tenant) != nil {
		f.backlog += 0.8
		f.refused++
		return false
	}
	f.backlog++
	f.answered++
	return true
}

func (f *busyFront) endPeriod() (lag time.Duration) {
	f.backlog = max(f.backlog-1000, 0)
	lag = time.Duration(f.backlog / 1000 * float64(saturationPeriod))
	f.follow(lag)
	return lag
}

func TestASaturatedFrontRefusesItsBusiestTenantsUntilItKeepsUp(t *testing.T) {
	for name, tenants := range map[string]int{"one noisy tenant": 1, "a crowd of tenants": 1400} {
		var f busyFront
		noisy, modest, modestRefusals := make([]callCount, tenants), new(callCount), 0
		backsOffFor := make([]int, 1400) // periods, for each session
		run := func(periods int) (worstLag time.Duration) {
			f.answered = 0
			for range periods {
				for i := range backsOffFor {
					backsOffFor[i]--
					if backsOffFor[i] < 0 && !f.call(&noisy[i%tenants]) {
						backsOffFor[i] = 3 + i%5
					}
				}
				if !f.call(modest) {
					modestRefusals++
				}
				worstLag = max(worstLag, f.endPeriod())
			}
			return worstLag
		}
		run(latePeriods)
		if f.refused > 0 {
			t.Errorf("%s: a short lag has caused refusals", name)
		}
		run(100)
		if lag := run(200); lag > 3*lagTarget || f.answered < 200*750 {
			t.Errorf("%s: the lag is %v, with %d answers in a period", name, lag, f.answered/200)
		}
		if tenants == 1 && modestRefusals > 0 {
			t.Errorf("%s: the modest tenant was refused %d times", name, modestRefusals)
		}
		backsOffFor = nil
		run(3 * calmPeriods)
		if f.allowance.Load() != 0 {
			t.Errorf("%s: the limit outlasts the overload", name)
		}
	}
}

func TestASaturatedFrontGoesOnAnsweringCallersThatNeverBackOff(t *testing.T) {
	var f busyFront
	tenant := new(callCount)
	for range 200 {
		for range 2000 {
			f.call(tenant)
		}
		f.endPeriod()
	}
	if f.refused == 0 || f.answered < 2*f.refused {
		t.Errorf("%d calls were answered, and %d refused", f.answered, f.refused)
	}
}

func TestOnlyALastingSaturationShedsConnectionsAndTheyReturnSoonAfterIt(t *testing.T) {
	var s saturation
	run := func(d, lag time.Duration) (shed bool) {
		for range d / saturationPeriod {
			s.follow(lag)
			shed = shed || s.toShed.Load() > 0
		}
		return shed
	}
	for range 5 {
		if run(2*time.Second, time.Second) || run(time.Second, 0) || s.handshakeGap != 0 {
			t.Fatal("a spell of two seconds sheds connections, or delays new ones")
		}
	}
	if !run(4*time.Second, time.Second) || s.handshakeGap != longestHandshakeGap {
		t.Errorf("a lasting saturation sheds nothing, or leaves %v between handshakes", s.handshakeGap)
	}
	if run(2500*time.Millisecond, 0) || s.handshakeGap != 0 {
		t.Errorf("afterwards connections are shed, or %v is left between handshakes", s.handshakeGap)
	}
}

// saturate offers a front 1,000 writes in each period, and one of a modest tenant. A share of the refused writes come back.
func saturate(t *testing.T, s *saturation, lag time.Duration, comeBack float64) (answered, redirected, exhausted int) {
	random := rand.New(rand.NewPCG(1, 2)) //nolint:gosec // no secret
	var noisy, modest callCount
	var repeats []ledger.Checksum
	for range 2 * shedPeriods {
		answered, redirected, exhausted = 0, 0, 0
		writes := repeats
		for repeats = nil; len(writes) < 1000; {
			writes = append(writes, ledger.Checksum(random.Uint32()))
		}
		for _, sum := range writes {
			err := s.refuseEarly(&noisy)
			if err == nil {
				err = s.admitWrite(&noisy, sum)
			}
			switch codeOf(writeFailure(err)) {
			case connect.CodeResourceExhausted:
				exhausted++
			case connect.CodeUnavailable:
				redirected++
				if random.Float64() < comeBack {
					repeats = append(repeats, sum)
				}
			default:
				answered++
			}
		}
		if err := s.admit(&modest); err != nil {
			t.Fatalf("a modest tenant's call ended with %v", err)
		}
		s.follow(lag)
	}
	return answered, redirected, exhausted
}

func TestASaturatedFrontRefusesForGoodOnlyIfItsClientsHaveNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		onlyFront  bool
		comeBack   float64
		lastResort bool
	}{
		"the log has no other front":            {onlyFront: true, lastResort: true},
		"every refused write returns":           {comeBack: 1, lastResort: true},
		"clients take turns with another front": {comeBack: 0.5},
	} {
		s := &saturation{onlyFront: c.onlyFront, connections: 1000}
		answered, redirected, exhausted := saturate(t, s, 400*time.Millisecond, c.comeBack)
		if (exhausted > 0) != c.lastResort || (redirected > 0) == c.lastResort || answered < 450 {
			t.Errorf("%s: in a period, %d writes were answered, %d sent elsewhere and %d refused for good", name, answered, redirected, exhausted)
		}
		if sheds := s.toShed.Load() > 0; sheds == c.lastResort {
			t.Errorf("%s: shedding is %v", name, sheds)
		}
		for range 3 * calmPeriods {
			s.follow(0)
		}
		if s.lastResort.Load() || s.allowance.Load() != 0 || s.handshakeGap != 0 {
			t.Errorf("%s: the limits outlast the overload", name)
		}
	}
}

func TestALastResortThatCannotEvenRefuseInTimeShedsFewConnectionsAtOnce(t *testing.T) {
	s := &saturation{onlyFront: true, connections: 1000}
	answered, _, _ := saturate(t, s, 5*time.Second, 0)
	if toShed := s.toShed.Load(); toShed == 0 || toShed > 100 || answered < 450 {
		t.Errorf("a period sheds %d connections, and answers %d writes", toShed, answered)
	}
}
