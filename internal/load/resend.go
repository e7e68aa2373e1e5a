package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// The back-off of a session that backs off. The delay is drawn from zero up to a bound that doubles.
const (
	firstResendDelay = 20 * time.Millisecond
	maxResendDelay   = time.Second
)

// A resender is the sessions of one connection, as a stubborn application would run them. Each session
// takes one write at a time. It gives each attempt a timeout, and resends the write after every
// refusal or timeout, until the write has a receipt or its deadline has passed. Writes wait in a
// backlog while all sessions are occupied. Reads are sent only once.
type resender struct {
	caller
	Resend

	mutex        sync.Mutex
	idleSessions int
	backlog      []pendingWrite // oldest first
}

type pendingWrite struct {
	deadline time.Time
	ops      []client.Op
	done     func([]client.Receipt, error)
}

// SubmitAsync gives a write to an idle session, or adds it to the backlog.
func (r *resender) SubmitAsync(deadline time.Time, ops []client.Op, done func([]client.Receipt, error)) {
	w := pendingWrite{deadline, slices.Clone(ops), done}
	for i := range w.ops {
		w.ops[i].Memo = slices.Clone(w.ops[i].Memo)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.idleSessions == 0 {
		r.backlog = append(r.backlog, w)
		return
	}
	r.idleSessions--
	go r.runSession(w)
}

// runSession finishes one write, and then writes from the backlog until that is empty.
func (r *resender) runSession(w pendingWrite) {
	for more := true; more; w, more = r.takeWrite() {
		w.done(r.submitUntilAnswered(w))
	}
}

func (r *resender) takeWrite() (w pendingWrite, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.backlog) == 0 {
		r.idleSessions++
		return w, false
	}
	w, r.backlog[0] = r.backlog[0], pendingWrite{}
	r.backlog = r.backlog[1:]
	return w, true
}

// submitUntilAnswered returns an error that matches [client.ErrRefused] only if every attempt was refused.
func (r *resender) submitUntilAnswered(w pendingWrite) ([]client.Receipt, error) {
	verdict := client.ErrRefused
	for delay := firstResendDelay; time.Now().Before(w.deadline); delay = min(2*delay, maxResendDelay) {
		ctx, cancel := context.WithTimeout(context.Background(), min(r.Timeout.Duration, time.Until(w.deadline)))
		receipts, err := r.Submit(ctx, w.ops)
		cancel()
		if err == nil || untraced(err) != 0 {
			return receipts, err
		}
		if !errors.Is(err, client.ErrRefused) {
			verdict = client.ErrUnknown
		}
		if r.BackOff {
			time.Sleep(rand.N(delay)) //nolint:gosec // jitter
		}
	}
	return nil, fmt.Errorf("%w: %w", verdict, context.DeadlineExceeded)
}
