package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Enough old disks can start a second cluster with the same log id, and no replica in that cluster
// can tell. But a client that has used the real cluster can. So a request may say what its caller
// has seen of the log, and is served only if this cluster's log holds that.

const (
	// maxSeenChecks bounds the checks that are reading history at once.
	maxSeenChecks = 8
	// seenCost is charged to the quota for the goroutine that makes a check.
	seenCost = 8 << 10
)

var errWentBack = errors.New("this cluster's log has gone back, so it may have been restarted from old disks: tell an operator")

// submit is [Backend.Submit] for a caller that has seen something of the log, unless seen is nil.
func (s *Server) submit(t *tenant, from Connection, seen *pb.Seen, w replica.Write, done func([]ledger.Receipt, error)) {
	if s.plainlyHolds(seen) {
		s.source.startWrite(t, from, w, done)
		return
	}
	go func(w replica.Write) {
		var err error
		if w.Timeout, err = s.checkSeenWithin(w.Timeout, seen, t, len(w.Ops)); err != nil {
			done(nil, err)
			return
		}
		s.source.startWrite(t, from, w, done)
	}(w)
}

// read is [Backend.Read] for a caller that has seen something of the log, unless seen is nil.
// A look-up's "after" counts as seen.
func (s *Server) read(t *tenant, seen *pb.Seen, query replica.Query, done func(replica.Answer, error)) {
	if query.Since > 1 {
		seen = seenThrough(seen, uint64(query.Since-1))
	}
	if s.plainlyHolds(seen) {
		s.source.startRead(t, query, done)
		return
	}
	go func(query replica.Query) {
		var err error
		if query.Timeout, err = s.checkSeenWithin(query.Timeout, seen, t, len(ledger.ID{})*(len(query.Accounts)+len(query.Operations))); err != nil {
			done(replica.Answer{}, err)
			return
		}
		s.source.startRead(t, query, done)
	}(query)
}

// afterSeen checks what a stream's caller has seen, which includes its "after" unless that is nil. It then calls
// start with the results of [Server.checkSeenWithin], on another goroutine if the check had to wait.
func (s *session) afterSeen(seen *pb.Seen, after *uint64, timeout time.Duration, bytes int, start func(left time.Duration, _ error)) {
	seen = seenWith(seen, after)
	if s.server.plainlyHolds(seen) {
		start(timeout, nil)
		return
	}
	go func(seen *pb.Seen) { start(s.server.checkSeenWithin(timeout, seen, s.memory.tenant, bytes)) }(seen)
}

// seenWith adds a caller's "after" to what the caller has seen. Either may be nil.
func seenWith(seen *pb.Seen, after *uint64) *pb.Seen {
	if after == nil {
		return seen
	}
	return seenThrough(seen, *after)
}

// seenThrough adds a position to what a caller has seen, which may be nil.
func seenThrough(seen *pb.Seen, position uint64) *pb.Seen {
	sum := new(pb.Seen)
	proto.Merge(sum, seen)
	sum.Position = max(sum.Position, position)
	return sum
}

// writtenBy returns a time by which a position had been written, or zero if a repair has taken the state back.
func (s *Server) writtenBy(position uint64) int64 {
	last, logTime := s.state.Latest()
	if uint64(last) < position {
		return 0
	}
	return logTime
}

// plainlyHolds reports whether checkSeen would succeed with no need to wait.
func (s *Server) plainlyHolds(seen *pb.Seen) bool {
	return seen == nil || seen.GetRecordPosition() == 0 && seen.GetReadPosition() == 0 && s.hasExecuted(seen.GetPosition())
}

func (s *Server) hasExecuted(position uint64) bool {
	return position <= uint64(s.state.Position())
}

// checkSeenWithin runs checkSeen for a request with a timeout, which may be zero, and returns what is
// left of that timeout. Every error is a refusal.
//
// The check takes at most half of the timeout. A refusal that came after the deadline would leave a write's outcome
// unknown, and its client would have sent this replica everything meanwhile.
//
// The check may outlast the request's connection, so it has a reservation of its own for the request's bytes.
func (s *Server) checkSeenWithin(timeout time.Duration, seen *pb.Seen, t *tenant, bytes int) (left time.Duration, err error) {
	began := time.Now()
	ctx, cancel := context.WithCancelCause(s.closed)
	defer cancel(nil)
	memory := s.quota.openAs(t.name, t.caller.Caller, checkCloser(cancel))
	defer memory.close()
	if !memory.Take(seenCost + bytes) {
		return 0, errCheckEvicted
	}
	if timeout > 0 {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeoutCause(ctx, timeout/2, errBehindCaller)
		defer stop()
	}
	err = s.source.checkSeen(ctx, seen, memory.tenant)
	if err != nil && !errors.Is(err, errWentBack) && !errors.Is(err, replica.ErrOverloaded) {
		return 0, fmt.Errorf("%w: cannot check what the caller has seen: %w", replica.ErrNotReady, err)
	}
	return timeLeft(began, timeout), err
}

var errBehindCaller = errors.New("this replica is behind, and would not catch up in time")

var errCheckEvicted = replica.OverloadedHereError{Refusal: fmt.Errorf("%w: too many requests wait for this replica to catch up: use another", replica.ErrOverloaded)}

// A checkCloser ends a check when the quota evicts its reservation.
type checkCloser context.CancelCauseFunc

func (cancel checkCloser) Close() error {
	cancel(errCheckEvicted)
	return nil
}

// checkSeen returns errWentBack if the cluster's log lacks what a caller has seen.
func (s *Server) checkSeen(ctx context.Context, seen *pb.Seen, t *tenant) error {
	if seen == nil {
		return nil
	}
	// This replica may only be late. A linearizable read shows where the cluster's log ends.
	if position := max(seen.GetPosition(), seen.GetRecordPosition(), seen.GetReadPosition()); !s.hasExecuted(position) {
		if s.backend.Status().ReadsLate {
			return errBehindCaller
		}
		end, err := s.endOfLog(ctx, t)
		if err != nil {
			return err
		}
		if uint64(end) < position {
			return fmt.Errorf("the caller has seen position %d, and the log ends at %d: %w", position, end, errWentBack)
		}
	}
	if err := s.checkRecord(ctx, t, seen.GetRecordPosition(), seen.GetRecordTime(), seen.GetRecordTime()); err != nil {
		return err
	}
	if seen.GetReadPosition() <= seen.GetRecordPosition() {
		return nil
	}
	return s.checkRecord(ctx, t, seen.GetReadPosition(), math.MinInt64, seen.GetReadTime())
}

// checkRecord returns errWentBack if the record at a position is retained, and its time is outside a range. Position 0 has no record.
func (s *Server) checkRecord(ctx context.Context, t *tenant, at uint64, earliest, latest int64) error {
	if at == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if awaitTurn(ctx, t.nextSeenCheck, s.seenChecks) != nil {
		return errNoTurn
	}
	got, err := s.backend.TimeAt(ledger.Position(at))
	s.seenChecks.Release(1)
	if _, expired := errors.AsType[*storage.ExpiredError](err); expired {
		return nil
	}
	if err == nil && (got < earliest || got > latest) {
		return fmt.Errorf("the caller has seen another operation at position %d: %w", at, errWentBack)
	}
	return err
}

// endOfLog returns a position that this replica has executed, and that is at or after every write
// that was acknowledged before the call.
func (s *Server) endOfLog(ctx context.Context, t *tenant) (ledger.Position, error) {
	// No account has the zero id, but the answer says at which position it was looked for.
	answer, err := s.awaitRead(ctx, t, replica.Query{Accounts: make([]ledger.ID, 1)})
	return answer.AccountsAt, err
}

// awaitRead runs a linearizable read, and waits for its answer. It fails if the ids or the answer are corrupted meanwhile.
func (s *Server) awaitRead(ctx context.Context, t *tenant, query replica.Query) (replica.Answer, error) {
	query.Tenant = t.id
	var answer replica.Answer
	done := make(chan error, 1)
	sumOfIDs := func() ledger.Checksum { return checksumOfIDs(query.Accounts) ^ checksumOfIDs(query.Operations) }
	asked := sumOfIDs()
	s.source.startRead(t, query, func(a replica.Answer, err error) {
		answer = a
		done <- err
	})
	select {
	case err := <-done:
		if err == nil && (sumOfIDs() != asked || !answer.Intact()) {
			return replica.Answer{}, errCorruptResult
		}
		return answer, err
	case <-ctx.Done():
		return replica.Answer{}, context.Cause(ctx)
	}
}
