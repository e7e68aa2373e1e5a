package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const (
	accountsPerBatch = 2048
	openers          = 16
	openAttempts     = 5
	openTimeout      = 20 * time.Second // for each attempt
)

// OpenAccounts opens the workload's accounts as fast as the cluster allows,
// unless they were preloaded.
func OpenAccounts(ctx context.Context, plan Plan) error {
	d, err := newDialer(plan)
	if err != nil || plan.Preloaded > 0 {
		return err
	}
	o := &opener{script: plan.Workload.Script()}
	if o.recorder, err = plan.recorder(recording.Witness{Name: "accounts"}); err != nil {
		return err
	}
	accounts := plan.Workload.Accounts
	var taken atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for i := range int(min(openers, accounts/accountsPerBatch+1)) {
		group.Go(func() error {
			c, _, err := d.dialNth(i, openers)
			if err != nil {
				return err
			}
			defer c.Close()
			for err == nil {
				first := taken.Add(accountsPerBatch) - accountsPerBatch
				if first >= accounts {
					break
				}
				err = o.open(ctx, c, first, min(first+accountsPerBatch, accounts))
			}
			return err
		})
	}
	return o.recorder.close(group.Wait())
}

type opener struct {
	script   *recording.Script
	mutex    sync.Mutex
	recorder optionalRecorder
}

func (o *opener) open(ctx context.Context, c *client.Client, first, end uint64) error {
	ops := make([]client.Op, 0, end-first)
	for n := first; n < end; n++ {
		var op recording.Op
		o.script.Operation(n, recording.Original, &op)
		ops = append(ops, client.Op{})
		setOp(&ops[len(ops)-1], &op)
	}
	for attempt := 1; ; attempt++ {
		call := recording.Call{Kind: recording.Write, Retry: attempt > 1, Sent: recording.Now()}
		limited, cancel := context.WithTimeout(ctx, openTimeout)
		receipts, err := c.Submit(limited, ops)
		cancel()
		call.Done, call.Status = recording.Now(), toStatus(err)
		call.NoSpace = refusedForSpace(err)
		o.mutex.Lock()
		for call.Subject = first; call.Subject < end; call.Subject++ {
			if err == nil {
				setReceipt(&call, o.script, &receipts[call.Subject-first])
			}
			o.recorder.call(&call)
		}
		o.mutex.Unlock()
		if err == nil {
			return nil
		}
		if attempt == openAttempts || ctx.Err() != nil {
			return fmt.Errorf("opening accounts: %w", err)
		}
		pause(ctx)
	}
}
