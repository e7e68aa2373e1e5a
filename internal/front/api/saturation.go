package api

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// As in CoDel, a front is saturated once its threads have lagged by over lagTarget for latePeriods in a row.
	// A collection, or the handshakes of a dead neighbour's clients, make them lag for less long.
	saturationPeriod  = 5 * healthPeriod
	lagTarget         = 100 * time.Millisecond
	latePeriods       = 10
	answersPerRefusal = 3 // at least, roughly
	// calmPeriods without a refusal end the limit.
	calmPeriods = 20

	// A connection's return costs a front as much as ten seconds of its calls. So only a saturation that has lasted shedPeriods sheds any.
	shedPeriods = 60
	// The gap between handshakes, while the connections that were shed come back.
	longestHandshakeGap  = 50 * time.Millisecond
	shortestHandshakeGap = 250 * time.Microsecond

	// At a last resort, the allowance falls with the square of the lag beyond lastResortLag. A longer lag lets more calls
	// share each read and write of a socket, and so leaves more time for answers (journal/a-saturated-front.md).
	lastResortLag = 250 * time.Millisecond
	// It falls no further than leastShare of the busiest tenant's calls, since a refusal still costs over half as much as an answer.
	leastShare = 0.5
	// Beyond hopelessLag, callers would soon repeat their calls before any answer came. So each period sheds one connection in shedOneIn.
	hopelessLag = 500 * time.Millisecond
	shedOneIn   = 64
)

// frontSaturated is the one overload that another server can take at once, so gRPC gets it as UNAVAILABLE.
var frontSaturated = &pb.Failure{
	Reason: pb.Reason_REASON_OVERLOADED, TryAnother: true,
	Message: "this front's processors are saturated, and this certificate has had its share: use another front, or back off",
}

// errExhausted is the refusal of a front that is its clients' last resort. gRPC does not repeat such a call.
var (
	errSaturated = ErrorOf(frontSaturated)
	errExhausted = ErrorOf(failf(pb.Reason_REASON_OVERLOADED, "this front is saturated: back off"))
)

// A saturation is the admission control of a front's processors. Calls that a front has no time for wait in
// the kernel's buffers, where no other limit sees them. So it watches how long its threads take to get to a socket. While
// they lag, every tenant has the same allowance of calls in each period, which is max-min fair, and AIMD sets that allowance.
//
// A refusal costs a front most of what an answer does, so refusals alone may not end a saturation. If one lasts, the front also sheds
// the HTTP/2 connection of each refused call, whose client then uses its other front. Such a client dials again at once, so
// the front paces handshakes by its lag. It fails none, because gRPC's back-off would then keep the client away for long.
//
// Neither helps if the clients have no other front, since each refused call would come back, and so would each connection.
// Such a front is a last resort. It refuses for good whatever it has no time for, as RED drops packets, and sheds only
// the connections that it has no time even to refuse.
type saturation struct {
	allowance atomic.Uint64 // a float64; zero while calls are not even counted
	period    atomic.Uint32
	lag       atomic.Int64 // as last measured, in nanoseconds
	refusals  atomic.Int64 // since the process started
	toShed    atomic.Int64 // connections, in this period

	lastResort atomic.Bool // until the saturation ends
	repeats    repeatSample

	// In this period:
	admitted, refused atomic.Int64
	busiest           atomic.Uint32 // the calls of the tenant that has made the most

	// Only follow uses the rest.
	late, calm   int           // periods in a row
	draining     bool          // the lag's last change was a fall, so the clients that have paused or left may be enough
	lasted       int           // rises with each late period, and falls twice as fast
	handshakeGap time.Duration // or zero
	demand       float64       // a moving average of busiest
	onlyFront    bool          // the log allows no other
	connections  int           // that speak HTTP/2
}

// A callCount is one tenant's calls in a period. It has the period's number in its upper half.
type callCount struct{ atomic.Uint64 }

// admit returns a refusal if a tenant has used its allowance.
func (s *saturation) admit(calls *callCount) error {
	allowance := math.Float64frombits(s.allowance.Load())
	if allowance == 0 {
		return nil
	}
	if period := uint64(s.period.Load()); calls.Load()>>32 != period {
		calls.Store(period << 32) // a race loses only a count
	}
	count := uint32(calls.Add(1))
	if count > s.busiest.Load() {
		s.busiest.Store(count)
	}
	if float64(count-1)+rand.Float64() < allowance { //nolint:gosec // it only rounds
		s.admitted.Add(1)
		return nil
	}
	s.refused.Add(1)
	if s.lastResort.Load() {
		return errExhausted
	}
	return errSaturated
}

// admitWrite is admit for a write, which its checksum tells from others.
func (s *saturation) admitWrite(calls *callCount, sum ledger.Checksum) error {
	if s.allowance.Load() == 0 {
		return nil
	}
	err := s.admit(calls)
	s.repeats.observe(sum, err != nil)
	return err
}

// refuseEarly is admit for a call that has yet to be decoded. It counts the call only if it refuses the call.
func (s *saturation) refuseEarly(calls *callCount) error {
	if !s.lastResort.Load() {
		return nil
	}
	used := calls.Load()
	if uint32(used>>32) != s.period.Load() || float64(uint32(used)) < math.Float64frombits(s.allowance.Load()) {
		return nil
	}
	return s.admit(calls)
}

// follow must be called once in each saturationPeriod, with the greatest lag of any thread.
func (s *saturation) follow(lag time.Duration) {
	if before := time.Duration(s.lag.Swap(int64(lag))); lag != before {
		s.draining = lag < before
	}
	s.period.Add(1)
	allowance := math.Float64frombits(s.allowance.Load())
	admitted, refused, busiest := s.admitted.Swap(0), s.refused.Swap(0), s.busiest.Swap(0)
	s.refusals.Add(refused)
	s.calm++
	if refused > 0 {
		s.calm = 0
	}
	s.demand += (float64(busiest) - s.demand) / 4
	limiting := s.late >= latePeriods
	nowhereElse := s.repeats.mostCameBack(lag) || s.onlyFront
	lastResort := limiting && (nowhereElse || s.lastResort.Load()) && (lag > lagTarget || s.calm < calmPeriods || s.handshakeGap > 0)
	s.lastResort.Store(lastResort)
	switch {
	case lastResort:
		share := float64(lastResortLag) / float64(max(lag, time.Millisecond))
		allowance = max(s.demand, 1) * max(share*share, leastShare)
	case lag > lagTarget && !limiting:
		s.late++
		s.calm, allowance = 0, math.Inf(1)
	case lag > lagTarget:
		// If callers neither pause nor leave, refusing more would only trade answers for refusals (journal/fronts.md).
		s.calm = 0
		if refused*answersPerRefusal < admitted && (!s.draining || refused == 0) {
			allowance = 0.9 * min(allowance, float64(busiest))
		} else if refused > 0 {
			allowance *= 1.05
		}
	case limiting && s.calm < calmPeriods:
		allowance *= 1.1
	default:
		s.late, allowance = 0, 0
	}
	s.allowance.Store(math.Float64bits(allowance))
	s.followShedding(lag)
}

func (s *saturation) followShedding(lag time.Duration) {
	if lag > lagTarget {
		s.lasted = min(s.lasted+1, shedPeriods)
	} else {
		s.lasted = max(s.lasted-2, 0)
	}
	needed, toShed, busyLag := s.lasted == shedPeriods, math.MaxInt, lagTarget/2
	if s.lastResort.Load() {
		needed, toShed, busyLag = lag > hopelessLag, 1+s.connections/shedOneIn, lastResortLag/2
	}
	if !needed || s.draining {
		toShed = 0
	}
	s.toShed.Store(int64(toShed))
	switch {
	case toShed > 0:
		s.handshakeGap = longestHandshakeGap
	case lag > busyLag:
		s.handshakeGap = min(s.handshakeGap*3/2, longestHandshakeGap)
	case s.handshakeGap > shortestHandshakeGap:
		s.handshakeGap = s.handshakeGap * 7 / 8
	default:
		s.handshakeGap = 0
	}
}

// refusesAtOnce reports whether a failure is a saturated front's, to an HTTP/2 client. Holding that refusal back would keep
// the client from its other front, and cost a write of its own. If the front is shedding connections, it sheds this one.
func (c *clientConn) refusesAtOnce(err error) bool {
	if err != errSaturated && err != errExhausted { //nolint:errorlint // only these very errors
		return false
	}
	conn := c.http2.Load()
	if toShed := &c.port.server.saturation.toShed; conn != nil && toShed.Load() > 0 && !c.shed.Swap(true) {
		toShed.Add(-1)
		conn.Shutdown()
	}
	return conn != nil
}

func (s *Server) watchSaturation() {
	ticker := time.NewTicker(saturationPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			fronts := s.fronts.Load()
			s.saturation.onlyFront = fronts != nil && fronts.count == 1
			s.mu.Lock()
			s.saturation.connections = len(s.http2)
			s.mu.Unlock()
			s.saturation.follow(s.threads.lag())
			s.preauth.Pace(s.saturation.handshakeGap)
		case <-s.closed.Done():
			return
		}
	}
}

// Saturation returns how long a front's threads last took to get to a socket, and how many calls the front has refused for that.
func (s *Server) Saturation() (lag time.Duration, refusals int64) {
	return time.Duration(s.saturation.lag.Load()), s.saturation.refusals.Load()
}
