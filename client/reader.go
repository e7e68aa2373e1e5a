package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A pager reads the pages of the log or of a cut, on a connection of its own. It prefetches
// one page while its caller works on the page before.
type pager struct {
	variant variant
	after   afterRange // of a look-up
	patient bool       // wait out any outage; otherwise each page must come within [Options.Timeout]
	// deadline, unless it is zero, replaces that timeout.
	deadline time.Time
	first    []byte
	// advance checks a page, and returns the request for the next, or nil after the last.
	advance func(*page) ([]byte, error)
	visit   func(*page) error
}

func (p pager) run(ctx context.Context, c *Client) error {
	if !p.patient {
		if err := c.Connect(ctx); err != nil {
			return callError(false, err)
		}
	}
	reader, err := c.newReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer context.AfterFunc(c.ctx, func() { reader.Close() })()

	pages := make(chan fetched, 1)
	var pending callRef
	fetch := func(request []byte) {
		deadline := timing.Never
		if !p.patient {
			deadline = reader.deadlineOrDefault(p.deadline)
		}
		reader.shareSeen(c)
		done := pageFunc(func(p page, err error) { pages <- fetched{p, err} })
		pending = reader.batcher.enqueue(pb.Verb_VERB_READ_LOG, deadline, callTraits{variant: p.variant, after: p.after}, 1, len(request), done,
			func(b []byte) []byte { return append(b, request...) })
	}
	for fetch(p.first); ; {
		page, err := reader.awaitPage(ctx, pages)
		if page == nil && ctx.Err() != nil && !p.patient { // the batcher knows why the page has not come
			reader.batcher.cancel(pending, ctx.Err())
			return cmp.Or((<-pages).err, callError(false, err)) // the page may have come at the same moment
		}
		if err != nil {
			return err
		}
		p.variant.ownership = cmp.Or(page.ownership, p.variant.ownership) // a replica of an earlier release gives none
		page.ownership = p.variant.ownership
		request, err := p.advance(page)
		if err != nil {
			return err
		}
		if request != nil {
			fetch(request)
		} else {
			reader.shareSeen(c)
		}
		if err := p.visit(page); err != nil || request == nil {
			return err
		}
	}
}

type fetched struct {
	page page
	err  error
}

// newReader returns a second client of the same log, which starts from all the addresses that this
// client knows, and shares its watchlist. It first waits until this client has a log.
func (c *Client) newReader(ctx context.Context) (*Client, error) {
	for c.LogID() == "" {
		wait, cancel := context.WithTimeout(ctx, c.options.Timeout)
		err := c.balancer.WaitReady(wait)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			err = c.rejection()
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
	}
	options := c.options
	options.Addresses, options.LogID = c.knownAddresses(), c.LogID()
	return c.Sibling(options)
}

// awaitPage waits for a reader's next page. It gives up if the cluster rejects the reader for a whole timeout.
func (c *Client) awaitPage(ctx context.Context, pages <-chan fetched) (*page, error) {
	checks := time.NewTicker(max(c.options.Timeout, rejectionPeriod) / 2)
	defer checks.Stop()
	for rejections := 0; ; {
		select {
		case got := <-pages:
			return &got.page, got.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-checks.C:
		}
		err := c.rejection()
		rejections++
		if err == nil {
			rejections = 0
		} else if rejections > 2 {
			return nil, callError(false, err)
		}
	}
}

// rejectionPeriod is the least time for which a reader must be rejected. It lets every replica that is up answer a dial.
const rejectionPeriod = balancer.DialTimeout

// rejection returns an error if the replicas that answer deny the client, or hold a wrong log.
func (c *Client) rejection() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.balancer.LastError(); c.balancer.Active() != nil && errors.Is(err, ErrWrongLog) {
		return err // the replica is ready, and has refused a request because its log has gone back
	}
	return c.balancer.Rejection()
}
