package gateway

import (
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An entry's time shows that a hold's deadline has passed, but not that it is still to come. So whenever the time of day
// may be later than the next entry's, the primary proposes a post only if it knows that the deadline is later still.

// DeadlineInDoubt reports whether a deadline may have passed, and an entry's time may be too early to show that.
// All three are in Unix nanoseconds. An unknown deadline is zero.
func DeadlineInDoubt(deadline, entry, latest int64) bool { return entry < latest && deadline <= latest }

// ErrTimeInDoubt is the kind of [ErrNotReady] for a write that posts a hold which may have expired by some clocks only.
var ErrTimeInDoubt error = timeInDoubtError{}

type timeInDoubtError struct{}

func (timeInDoubtError) Unwrap() error { return ErrNotReady }
func (timeInDoubtError) Error() string {
	return "the replicas' clocks disagree on whether the hold has expired; an operator must correct them, as `ledgerlog status` advises"
}

// HasPost reports whether any of some encoded operations posts a hold.
func HasPost(ops []byte) bool {
	var op ledger.Op
	for len(ops) > 0 {
		_, rest, err := ledger.DecodeLogged(ops, &op)
		if err != nil {
			return false // the checksum keeps corrupt operations out of the log
		}
		if op.IsPost() {
			return true
		}
		ops = rest
	}
	return false
}

// postsBy returns the batch's [Forward.PostsBy].
func (b *batch) postsBy() int64 {
	earliest := b.requests[0].postsBy
	for i := range b.requests {
		earliest = min(earliest, b.requests[i].postsBy)
	}
	return earliest
}

// refusePosts deals with a batch that has certainly not run, because the time may be as late as latest. It refuses the
// requests whose posts may be overdue by then, and sends the others again. No newer request joins those, or it could get them refused again.
func (g *Gateway) refusePosts(i int, latest int64) {
	var refused []request
	g.replace(i, func(b *batch) {
		for _, req := range b.requests {
			if req.postsBy <= latest {
				refused = append(refused, req)
			} else {
				g.enqueue(b.kind, req)
			}
		}
	})
	for _, req := range refused {
		req.done(nil, ErrTimeInDoubt)
	}
}
