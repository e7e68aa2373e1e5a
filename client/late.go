package client

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// lateResponses are the responses that a stream still owes to writes which went on without them,
// because the link was dropped or the other copy was answered first.
type lateResponses struct {
	byTag  map[uint64]*lateResponse
	hangUp context.CancelFunc // closes the link; nil until the link is dropped
}

// A lateResponse is a future for one such response.
type lateResponse struct {
	verb     pb.Verb         // of the request
	count    int             // operations in the write
	payload  []byte          // of the write
	ctx      context.Context // done when the response has come, or the link is closed
	cancel   context.CancelFunc
	receipts atomic.Pointer[[]Receipt]
}

// expect returns the future for the response to a copy of a write.
func (l *lateResponses) expect(ctx context.Context, tag uint64, b *batch) *lateResponse {
	if l.byTag == nil {
		l.byTag = map[uint64]*lateResponse{}
	}
	if l.byTag[tag] == nil {
		late := &lateResponse{verb: b.requestVerb(), count: b.count, payload: slices.Clone(b.payload)}
		late.ctx, late.cancel = context.WithCancel(ctx)
		l.byTag[tag] = late
	}
	return l.byTag[tag]
}

// closeWhenAnswered closes a dropped link, after a short wait for the responses that are expected on it.
func (l *lateResponses) closeWhenAnswered(ctx context.Context, link *balancer.Link) {
	ctx, l.hangUp = context.WithTimeout(ctx, balancer.StallTimeout)
	context.AfterFunc(ctx, link.Close)
	for _, late := range l.byTag {
		context.AfterFunc(ctx, late.cancel)
	}
	if len(l.byTag) == 0 {
		l.hangUp()
	}
}

// receive takes in any message of the stream.
func (l *lateResponses) receive(response *pb.StreamResponse) {
	late := l.byTag[response.GetTag()]
	if late == nil {
		return
	}
	var a answer
	if response.GetFailure() == nil && answersPayload(response, late.payload) && a.decode(late.verb, late.count, response) == nil {
		if a.partial {
			return
		}
		late.receipts.Store(&a.receipts)
	}
	late.cancel()
	delete(l.byTag, response.GetTag())
	if len(l.byTag) == 0 && l.hangUp != nil {
		l.hangUp()
	}
}

// result returns the response's receipts, or nil if none have come.
func (late *lateResponse) result() []Receipt {
	if receipts := late.receipts.Load(); receipts != nil {
		return *receipts
	}
	return nil
}
