package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// timeoutOf returns the time that is left of a call's grpc-timeout or Connect-Timeout-Ms, or
// zero if the call has neither.
func timeoutOf(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return max(time.Until(deadline), time.Nanosecond)
}

// grpcTimeUnits gives the unit for the last letter of a grpc-timeout.
var grpcTimeUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// timeoutIn is [timeoutOf] for a call that the RPC library has not seen yet.
func timeoutIn(header http.Header) time.Duration {
	if text := header.Get("Grpc-Timeout"); text != "" {
		return parseGRPCTimeout(text)
	}
	return parseGRPCTimeout(header.Get("Connect-Timeout-Ms") + "m")
}

// parseGRPCTimeout returns zero if the text is empty or malformed, and at most an hour.
func parseGRPCTimeout(text string) time.Duration {
	if text == "" {
		return 0
	}
	count, _ := strconv.ParseUint(text[:len(text)-1], 10, 32)
	return time.Duration(min(float64(count)*float64(grpcTimeUnits[text[len(text)-1]]), float64(time.Hour)))
}

// refusalPause returns how long to hold back the answer to a request that ended with err.
// See [flow.RefusalPacer].
func (t *tenant) refusalPause(err error, timeLeft time.Duration) time.Duration {
	if err == nil || !errors.Is(err, replica.ErrOverloaded) {
		return 0
	}
	t.refusalsMu.Lock()
	defer t.refusalsMu.Unlock()
	return t.refusals.Pause(t.pacerNow(), timeLeft)
}

// pacerNow reads the pacer's clock, by which a new tenant has its whole burst.
func (t *tenant) pacerNow() time.Duration { return time.Since(t.since) + time.Hour }

// earnRefusals is told of the number of receipts in an answer.
func (t *tenant) earnRefusals(receipts int) {
	if receipts >= flow.OpsPerRefusal {
		t.refusalsMu.Lock()
		defer t.refusalsMu.Unlock()
		t.refusals.Earn(receipts)
	}
}

// overloaded reports whether the tenant has just had a refusal for overload.
func (t *tenant) overloaded() bool {
	t.refusalsMu.Lock()
	defer t.refusalsMu.Unlock()
	return t.refusals.Refusing(t.pacerNow())
}

// holdRefusal waits for [tenant.refusalPause], or until the caller has gone.
func (t *tenant) holdRefusal(ctx context.Context, err error, timeLeft time.Duration) {
	if pause := t.refusalPause(err, timeLeft); pause > 0 {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// timeLeft returns what is left of a request's timeout. No timeout gives zero.
func timeLeft(arrivedAt time.Time, timeout time.Duration) time.Duration {
	if timeout == 0 {
		return 0
	}
	return max(timeout-time.Since(arrivedAt), time.Nanosecond)
}

// answerPaced passes answer to the call's run: at once, or after the pause that a
// refusal calls for. It never blocks.
func (c unaryCall) answerPaced(err error, answer func()) {
	if errors.Is(err, replica.ErrNotReady) {
		c.server.redirect.refusals.Add(1)
	}
	if c.socket.refusesAtOnce(err) {
		c.run(answer)
		return
	}
	if pause := c.tenant.refusalPause(err, timeLeft(c.arrivedAt, c.timeout)); pause > 0 {
		time.AfterFunc(pause, func() { c.run(answer) })
		return
	}
	c.run(answer)
}

// postPaced is [session.post] for the reply to a request that the backend may have refused. It never blocks.
func (s *session) postPaced(r reply, arrivedAt time.Time, timeout time.Duration) {
	if r.err != nil {
		timeout = timeLeft(arrivedAt, timeout)
	}
	s.memory.tenant.earnRefusals(len(r.receipts))
	if pause := s.memory.tenant.refusalPause(r.err, timeout); pause > 0 {
		held := r // so that only a refusal is copied to the heap
		time.AfterFunc(pause, func() { s.post(held) })
		return
	}
	s.post(r)
}
