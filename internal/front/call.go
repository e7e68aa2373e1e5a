package front

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// longestWait bounds the time for which a front holds a write or a read by ids, whatever its deadline.
	longestWait = 5 * time.Second
	// The back-off between the attempts of one call.
	firstRetryDelay = 4 * time.Millisecond
	maxRetryDelay   = 100 * time.Millisecond
)

// A call is one client's write or read by ids, from its admission until its end. One attempt is under way at a time.
type call struct {
	streamcodec.RelayedCall
	ticket
	front    *Front
	result   result
	answered func(*streamcodec.RelayedAnswer, error) // onAnswer, bound once

	deadline time.Duration // of the caller, or after longestWait
	giveUp   time.Duration // when to stop waiting for an answer
	timed    bool          // the caller has given a deadline
	attempts int
	sentAt   time.Duration
	inDoubt  bool // an attempt of this write may have committed
}

// A result is the part of a call that knows its type.
type result interface {
	// accept unpacks and seals a successful answer, and reports whether it was well formed.
	accept(*streamcodec.RelayedAnswer) bool
	// end answers the caller, with what accept has kept if the failure is nil. Nothing may use the call afterwards.
	end(*pb.Failure)
}

// prepare fills in what all calls have. The call outlives its caller by lateness.
func (c *call) prepare(f *Front, caller *api.Caller, r result, now, timeout, lateness time.Duration) {
	wait := min(cmp.Or(timeout, longestWait), longestWait)
	c.front, c.Caller, c.result = f, caller.Caller, r
	if c.answered == nil {
		c.answered = c.onAnswer
	}
	c.tenantID, c.began, c.timeout = caller.Tenant, now, wait
	c.deadline, c.giveUp, c.timed = now+wait, now+min(wait+lateness, longestWait), timeout != 0
}

// start admits the call to a class and sends it, or ends it with a refusal.
func (c *call) start(class *admission, units int, now time.Duration) {
	c.items, c.units = c.Items(), units
	if refusal := c.front.unready(now); refusal != nil {
		class.countRefused(c.items)
		c.result.end(refusal)
	} else if refusal := class.admit(&c.ticket, now); refusal != nil {
		c.result.end(refusal)
	} else {
		c.send(now)
	}
}

func (c *call) send(now time.Duration) {
	c.attempts++
	c.sentAt = now
	if c.timed {
		c.Timeout = max(c.deadline-now, time.Microsecond)
	}
	c.front.main.Call(c.front.started.Add(c.giveUp-time.Hour), &c.RelayedCall, c.answered)
}

func (c *call) onAnswer(a *streamcodec.RelayedAnswer, err error) {
	now := c.front.now()
	var o outcome
	if err != nil {
		o.failure = failureOf(err)
	} else {
		c.front.observe(a)
		c.inDoubt = c.inDoubt || a.InDoubt
		o.fromReplica, o.failure = true, failureIn(a, &c.RelayedCall)
		if o.failure == nil && (!c.result.accept(a) || !a.Answers(c.Checksum)) {
			o.failure = corruptAnswer
		}
	}
	isWrite := c.Verb == pb.Verb_VERB_SUBMIT
	c.inDoubt = isWrite && (c.inDoubt || o.failure.GetReason() == pb.Reason_REASON_OUTCOME_UNKNOWN)
	o.inDoubt, o.attempts, o.latency = c.inDoubt, c.attempts, now-c.sentAt
	delay := min(firstRetryDelay<<min(c.attempts-1, 8), maxRetryDelay)
	o.hasTime = o.failure != nil && c.deadline-now > 2*delay
	if isWrite && o.failure != nil && c.Checksum.Syndrome(c.Payload) != 0 { // every further attempt would be refused too
		o.failure, o.fromReplica = corruptRequest, false
	}
	switch {
	case c.class.settle(&c.ticket, &o, now):
		time.AfterFunc(delay/2+rand.N(delay), func() { c.send(c.front.now()) }) //nolint:gosec // jitter is no secret
	case o.failure != nil && c.inDoubt:
		c.result.end(failure(pb.Reason_REASON_OUTCOME_UNKNOWN, "the outcome is unknown; retry with the same id (%s)", o.failure.GetMessage()))
	case isWrite:
		c.result.end(o.failure)
	default:
		c.result.end(ofRead(o.failure))
	}
}

// ofRead adapts a failure, which may be nil, to a read. No read has an unknown outcome.
func ofRead(f *pb.Failure) *pb.Failure {
	if f.GetReason() == pb.Reason_REASON_OUTCOME_UNKNOWN {
		return failure(pb.Reason_REASON_NOT_READY, "%s", f.GetMessage())
	}
	return f
}

func failure(reason pb.Reason, format string, args ...any) *pb.Failure {
	return &pb.Failure{Reason: reason, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

var corruptAnswer = failure(pb.Reason_REASON_OUTCOME_UNKNOWN, "the answer was corrupted in this front's memory: try another front, and tell an operator")

// failureIn returns the failure that is a call's result, or nil.
func failureIn(a *streamcodec.RelayedAnswer, c *streamcodec.RelayedCall) *pb.Failure {
	if a.Kind != streamcodec.ResultFailure {
		return nil
	}
	f := new(pb.Failure)
	if proto.Unmarshal(a.Body, f) != nil || f.GetReason() == pb.Reason_REASON_UNSPECIFIED || !a.Answers(c.Checksum) {
		return corruptAnswer
	}
	if f.GetReason() == pb.Reason_REASON_OVERLOADED {
		f.TryAnother = false // it means another replica, and another front may well use the same
	}
	return f
}

// failureOf translates the error with which the client has ended a call. Only a certain refusal stays a refusal.
func failureOf(err error) *pb.Failure {
	reason := pb.Reason_REASON_NOT_READY
	switch {
	case !errors.Is(err, client.ErrRefused):
		reason = pb.Reason_REASON_OUTCOME_UNKNOWN
	case isSalvaged(err):
		return awaitsRestart(err)
	case errors.Is(err, client.ErrWrongLog):
		reason = pb.Reason_REASON_WRONG_LOG
	case errors.Is(err, client.ErrOverloaded):
		reason = pb.Reason_REASON_OVERLOADED
	case errors.Is(err, context.DeadlineExceeded):
		return failure(reason, "no replica has answered this front in time: %v", err)
	}
	return failure(reason, "between this front and the cluster: %v", err)
}
