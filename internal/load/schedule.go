package load

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A schedule is the deterministic sequence of calls that a workload makes. Every process walks the
// whole schedule, and sends only the calls of its own connections. Skipping a call costs a few
// nanoseconds, and in return the calls don't depend on how the work is divided.
//
// The calls' numbers continue from the preloaded operations. A first-time transfer is the script's
// operation with the same number as the call.
type schedule struct {
	script      *recording.Script
	connections uint64
	neighbours  []Neighbour // their connections are numbered after the others
	batched     float64
	key         uint64
	gaps        *rand.Rand

	current Step
	ahead   []Step
	calls   float64 // the number of calls for each transfer, in the current mix
	// A call whose draw is at least surelyTransfer is a first-time transfer in every mix so far.
	surelyTransfer float64

	number uint64  // of the current call
	due    float64 // nanoseconds from the start

	tooLate bool // a change of pace came after its first call
}

func newSchedule(w Workload, script *recording.Script, preloaded uint64) *schedule {
	s := &schedule{
		script:      script,
		connections: uint64(w.Connections),
		neighbours:  w.Neighbours,
		batched:     w.Batched,
		key:         recording.Hash(w.Seed, 4),
		gaps:        rand.New(rand.NewPCG(w.Seed, 5)), //nolint:gosec // it must be repeatable
		ahead:       w.allSteps(),
		number:      max(preloaded, w.Accounts) - 1,
	}
	s.takeSteps()
	return s
}

// change adds a step that the workload didn't list.
func (s *schedule) change(step Step) {
	if step.Pace.First != 0 {
		s.script.ChangePace(step.Pace)
		s.ahead = append(s.ahead, step)
		s.tooLate = s.tooLate || s.number >= step.Pace.First
		return
	}
	i := 0
	for previous := s.current; ; i++ {
		if i == len(s.ahead) || s.ahead[i].At.Duration > step.At.Duration {
			s.ahead = slices.Insert(s.ahead, i, step.after(previous))
			return
		}
		previous = s.ahead[i]
	}
}

// reached reports whether a step applies to the next call.
func (s *schedule) reached(step *Step) bool {
	if step.Pace.First != 0 {
		return s.number >= step.Pace.First
	}
	return float64(step.At.Duration) <= s.due
}

func (s *schedule) takeSteps() {
	for len(s.ahead) > 0 && s.reached(&s.ahead[0]) {
		s.current, s.ahead = s.ahead[0], s.ahead[1:]
		s.calls = s.current.Mix.calls()
		s.surelyTransfer = max(s.surelyTransfer, 1-1/s.calls)
	}
}

// advance moves to the next call, and returns its time and connection.
func (s *schedule) advance() (due time.Duration, connection int) {
	s.takeSteps()
	rate := s.current.Rate
	if len(s.ahead) > 0 && s.ahead[0].Ramp {
		from, to := float64(s.current.At.Duration), float64(s.ahead[0].At.Duration)
		rate += (s.ahead[0].Rate - rate) * (s.due - from) / (to - from)
	}
	s.due += s.gaps.ExpFloat64() * 1e9 / (rate * s.calls)
	s.number++
	if n := s.neighbour(rate); n >= 0 {
		return time.Duration(s.due), int(s.connections) + n
	}
	session := recording.Below(recording.Hash(s.key+1, s.number), s.script.Shape.Sessions)
	return time.Duration(s.due), int(uint32(session) % uint32(s.connections))
}

// neighbour returns which neighbour makes the current call, or -1. rate is the whole load's.
func (s *schedule) neighbour(rate float64) int {
	// A first-time transfer has a draw in the last 1/s.calls of the range, and the neighbours take the very last.
	for i, share := 0, 0.0; i < len(s.neighbours); i++ {
		share += s.neighbours[i].Rate / rate
		if 1-s.draw(s.number) <= min(share, 1)/s.calls {
			return i
		}
	}
	// Old look-ups have the first draws of the range.
	for i, share := 0, 0.0; i < len(s.neighbours); i++ {
		share += s.neighbours[i].OldLookups / rate
		if s.draw(s.number)*s.calls < min(share, s.current.Mix.OldLookups) {
			return i
		}
	}
	return -1
}

func (s *schedule) draw(number uint64) float64 {
	return float64(recording.Hash(s.key, number)>>11) / (1 << 53)
}

// call returns what the current call asks for.
func (s *schedule) call() recording.Call {
	mix, draw := s.current.Mix, s.draw(s.number)*s.calls
	within := func(share float64) bool { draw -= share; return draw < 0 }
	pick := recording.Hash(s.key+2, s.number)
	switch {
	case within(mix.OldLookups):
		return recording.Call{Kind: recording.Lookup, Subject: s.operationAtOrBefore(recording.Below(pick, s.number))}
	case s.script.Shape.Payments.CutSeconds > 0 && s.script.Kind(s.number) == recording.MakeCut: // whatever the draw
	case within(mix.Retries):
		return recording.Call{Kind: recording.Write, Subject: s.earlier(pick), Retry: true}
	case within(mix.ChangedRetries):
		subject := s.earlier(pick)
		if kind := s.script.Kind(subject); kind == recording.Opening || kind == recording.MakeCut { // these have no other body
			return recording.Call{Kind: recording.Write, Subject: subject, Retry: true}
		}
		return recording.Call{Kind: recording.Write, Subject: subject, Retry: true, Body: recording.Changed}
	case within(mix.BalanceReads):
		return recording.Call{Kind: recording.ReadBalance, Subject: s.script.PickAccount(pick)}
	case within(mix.Lookups):
		subject := s.earlier(pick)
		if s.script.Kind(subject) == recording.Hold && pick&3 != 0 {
			return recording.Call{Kind: recording.GetHold, Subject: subject}
		}
		return recording.Call{Kind: recording.Lookup, Subject: subject}
	case within(mix.AbsentLookups):
		return recording.Call{Kind: recording.Lookup, Subject: recording.Unsent + recording.Below(pick, s.number)}
	}
	return recording.Call{Kind: recording.Write, Subject: s.number}
}

// waits reports whether the current call, if it is a write, is batched with its connection's next
// write.
func (s *schedule) waits() bool {
	return s.batched > 0 && float64(recording.Hash(s.key+3, s.number)>>11)/(1<<53) < s.batched
}

// earlier picks an operation that was sent before the current call.
func (s *schedule) earlier(pick uint64) uint64 {
	octave := recording.Below(pick, uint64(bits.Len64(s.number)))
	nearest := uint64(1) << octave
	distance := nearest + recording.Below(pick<<16, min(nearest, s.number-nearest+1))
	return s.operationAtOrBefore(s.number - distance)
}

// operationAtOrBefore returns the last number, up to a given one, whose call surely was a first-time operation.
func (s *schedule) operationAtOrBefore(number uint64) uint64 {
	for number >= s.script.Shape.Accounts && s.draw(number) < s.surelyTransfer {
		number--
	}
	return number
}
