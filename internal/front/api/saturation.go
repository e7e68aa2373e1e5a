package api

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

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
)

// frontSaturated is the one overload that another server can take at once, so gRPC gets it as UNAVAILABLE.
var frontSaturated = &pb.Failure{
	Reason: pb.Reason_REASON_OVERLOADED, TryAnother: true,
	Message: "this front's processors are saturated, and this certificate has had its share: use another front, or back off",
}

var errSaturated = ErrorOf(frontSaturated)

// A saturation is the admission control of a front's processors. Calls that a front has no time for wait in
// the kernel's buffers, where no other limit sees them. So it watches how long its threads take to get to a socket. While
// they lag, every tenant has the same allowance of calls in each period, which is max-min fair, and AIMD sets that allowance.
//
// A refusal costs a front most of what an answer does, so refusals alone may not end a saturation. If one lasts, the front also sheds
// the HTTP/2 connection of each refused call, whose client then uses its other front. Such a client dials again at once, so
// the front paces handshakes by its lag. It fails none, because gRPC's back-off would then keep the client away for long.
type saturation struct {
	allowance atomic.Uint64 // a float64; zero while calls are not even counted
	period    atomic.Uint32
	lag       atomic.Int64 // as last measured, in nanoseconds
	refusals  atomic.Int64 // since the process started
	shedding  atomic.Bool

	// In this period:
	admitted, refused atomic.Int64
	busiest           atomic.Uint32 // the calls of the tenant that has made the most

	// Only follow uses the rest.
	late, calm   int           // periods in a row
	draining     bool          // the lag's last change was a fall, so the clients that have paused or left may be enough
	lasted       int           // rises with each late period, and falls twice as fast
	handshakeGap time.Duration // or zero
}

// A callCount is one tenant's calls in a period. It has the period's number in its upper half.
type callCount struct{ atomic.Uint64 }

// admit returns errSaturated if a tenant has used its allowance.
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
	return errSaturated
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
	switch limiting := s.late >= latePeriods; {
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
	shedding := s.lasted == shedPeriods && !s.draining
	s.shedding.Store(shedding)
	switch {
	case shedding:
		s.handshakeGap = longestHandshakeGap
	case lag > lagTarget/2:
		s.handshakeGap = min(s.handshakeGap*3/2, longestHandshakeGap)
	case s.handshakeGap > shortestHandshakeGap:
		s.handshakeGap = s.handshakeGap * 7 / 8
	default:
		s.handshakeGap = 0
	}
}

// redirectsAtOnce reports whether a failure is a saturated front's, to an HTTP/2 client. Holding that refusal back
// would only keep the client from its other front. If the front is shedding connections, it sheds this one.
func (c *clientConn) redirectsAtOnce(err error) bool {
	if err != errSaturated { //nolint:errorlint // only this very error
		return false
	}
	conn := c.http2.Load()
	if conn != nil && c.port.server.saturation.shedding.Load() {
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
