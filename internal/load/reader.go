package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// retryPause follows an error that the client did not overcome by itself.
const retryPause = 100 * time.Millisecond

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryPause):
	}
}

// read runs the i-th log reader, which starts at the first position that the load writes.
func (g *generator) read(ctx context.Context, i int) error {
	w := g.plan.Workload
	c, _, err := g.dialNth(i, w.Readers+w.StuckReaders)
	if err != nil {
		return err
	}
	defer c.Close()
	if i >= w.Readers {
		_ = c.ReadLog(ctx, client.LogQuery{From: g.first, Follow: true}, func(client.LogPage) error { <-ctx.Done(); return nil }) // a stuck reader may end in any way
		return nil
	}
	recorder, err := g.plan.recorder(recording.Witness{Name: fmt.Sprintf("tail-%d", i)})
	if err != nil {
		return err
	}
	cuts := make(chan uint64, 1)
	var auditor errgroup.Group
	if w.Payments.CutSeconds > 0 {
		auditor.Go(func() error { return g.audit(ctx, c, i, cuts) })
	}
	_ = follow(ctx, c, g.script, g.first, math.MaxUint64, func(page *recording.Page) { // it ends only with ctx
		g.tailed.Add(int64(len(page.Records)))
		recorder.page(page)
		for _, cut := range cutsIn(g.script, page) {
			select {
			case cuts <- cut:
			default: // the auditor is behind
			}
		}
	})
	close(cuts)
	return recorder.close(auditor.Wait())
}

// position returns the end of the log, trying until ctx ends.
func position(ctx context.Context, c *client.Client, script *recording.Script) (uint64, error) {
	for {
		_, at, err := c.Balance(ctx, script.ID(0))
		if err == nil || ctx.Err() != nil {
			return at, err
		}
		pause(ctx)
	}
}

var errEnough = errors.New("the reader has all that it wants")

// follow reads the log from first through last, until ctx ends. It skips expired history, and
// retries after any other error. It delivers each page as received, so that the checker can find
// gaps and repeats.
func follow(ctx context.Context, c *client.Client, script *recording.Script, first, last uint64, deliver func(*recording.Page)) error {
	return followQuery(ctx, c, script, client.LogQuery{From: first, Follow: true}, last, deliver)
}

func followQuery(ctx context.Context, c *client.Client, script *recording.Script, query client.LogQuery, last uint64, deliver func(*recording.Page)) error {
	page, next := recording.Page{}, query.From
	for next <= last {
		query.From = next
		err := c.ReadLog(ctx, query, func(read client.LogPage) error {
			records := read.Records
			page = recording.Page{From: next, Done: recording.Now(), Records: page.Records[:0]}
			for i := 0; i < len(records) && next <= last; i++ {
				page.Records = append(page.Records, toRecord(script, &records[i]))
				next = records[i].Position + 1
			}
			deliver(&page)
			if next > last {
				return errEnough
			}
			return nil
		})
		var expired *client.ExpiredError
		switch {
		case next > last:
		case errors.As(err, &expired):
			deliver(&recording.Page{From: next, Oldest: expired.Oldest, Done: recording.Now()})
			next = max(expired.Oldest, next+1)
		case ctx.Err() != nil:
			return fmt.Errorf("reading the log at position %d: %w", next, errors.Join(context.Cause(ctx), err))
		default:
			pause(ctx)
		}
	}
	return nil
}
