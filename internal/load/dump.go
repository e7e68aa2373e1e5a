package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// DumpOptions limit what [Dump] reads. The zero value reads everything.
type DumpOptions struct {
	From     uint64        // the first position
	Stride   uint64        // if not zero, one record in every so many before From is read too
	Accounts uint64        // how many balances
	Timeout  time.Duration // how long to wait for a replica that answers nothing; the default is 30 s
}

// dumpStreams is how many requests a dump keeps going at once.
const dumpStreams = 4

// Dump records one replica's balances, its whole log and its latest cut, for the checker. It
// reads them through the public API at address, and from no other replica. Call
// it after the load has ended.
func Dump(ctx context.Context, plan Plan, slot int, address string, options DumpOptions) error {
	dialer, err := newDialer(plan)
	if err != nil {
		return err
	}
	if plan.RecordingDir == "" {
		return errors.New("a dump needs a history to be recorded in")
	}
	d := &dump{plan: plan, slot: slot, script: plan.Workload.Script(), timeout: cmp.Or(options.Timeout, 30*time.Second)}
	if d.client, err = dialer.dial(address); err != nil {
		return err
	}
	defer d.client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d.watchdog = time.AfterFunc(d.timeout, func() { cancel(fmt.Errorf("no answer for %v", d.timeout)) })
	defer d.watchdog.Stop()

	if err := d.run(ctx, options); err != nil {
		return fmt.Errorf("reading replica %d at %s: %w", slot, address, errors.Join(err, context.Cause(ctx)))
	}
	return nil
}

type dump struct {
	plan    Plan
	slot    int
	script  *recording.Script
	client  *client.Client
	timeout time.Duration

	mutex    sync.Mutex
	recorder optionalRecorder
	watchdog *time.Timer
	lastCut  uint64 // the highest number of a cut in the log that was read
}

func (d *dump) run(ctx context.Context, options DumpOptions) (err error) {
	// A replica that never answers leaves no trace, which the checker reports.
	if _, err := position(ctx, d.client, d.script); err != nil {
		return err
	}
	if d.recorder, err = d.plan.recorder(recording.Witness{Name: fmt.Sprintf("replica-%d", d.slot), Final: true, Slot: d.slot}); err != nil {
		return err
	}
	defer func() { err = d.recorder.close(err) }()
	accounts := d.script.Shape.Accounts
	if err := d.balances(ctx, min(cmp.Or(options.Accounts, accounts), accounts)); err != nil {
		return err
	}
	// Find the end of the log last. A write that no client awaits any more may still commit, and
	// the recorded log must reach every position at which a balance was read.
	last, err := position(ctx, d.client, d.script)
	if err != nil {
		return err
	}
	if options.From > 1 {
		if err := d.recordEarlier(ctx, options); err != nil {
			return err
		}
	}
	if err := d.log(ctx, max(min(options.From, last), 1), last); err != nil || d.lastCut == 0 {
		return err
	}
	return d.cut(ctx)
}

func (d *dump) cut(ctx context.Context) error {
	for ; ctx.Err() == nil; pause(ctx) {
		call := readCut(ctx, d.client, d.script, d.lastCut, func() { d.watchdog.Reset(d.timeout) })
		if call.Status == recording.Answered {
			d.recorder.call(call)
			return nil
		}
	}
	return errors.New("reading the latest cut")
}

// recordEarlier records how much history has expired, which a dump from a later position would not
// learn. The checker accepts that an id has expired only if a replica said so. It also records the samples that options ask for.
func (d *dump) recordEarlier(ctx context.Context, options DumpOptions) error {
	w, err := d.plan.recorder(recording.Witness{Name: fmt.Sprintf("horizon-%d", d.slot)})
	if err != nil {
		return err
	}
	err = follow(ctx, d.client, d.script, 1, 1, w.page)
	if err == nil && options.Stride > 0 {
		err = d.samples(ctx, options, func(page *recording.Page) { d.record(func() { w.page(page) }) })
	}
	return w.close(err)
}

// samples reads one record in every stride. A history of 2 TB has 30,000 samples, of 4 ms each.
func (d *dump) samples(ctx context.Context, options DumpOptions, deliver func(*recording.Page)) error {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(4 * dumpStreams)
	for position := options.Stride; position < options.From && reading.Err() == nil; position += options.Stride {
		sample := client.LogQuery{From: position, Through: position, Follow: true} // without Through, the replica would send megabytes
		group.Go(func() error { return followQuery(reading, d.client, d.script, sample, sample.From, deliver) })
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (d *dump) record(write func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watchdog.Reset(d.timeout)
	write()
}

func (d *dump) balances(ctx context.Context, accounts uint64) error {
	var taken atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range 8 * dumpStreams { // each waits for a quorum round
		group.Go(func() (err error) {
			for err == nil {
				first := taken.Add(client.MaxRead) - client.MaxRead
				if first >= accounts {
					break
				}
				err = d.statement(ctx, first, min(first+client.MaxRead, accounts))
			}
			return err
		})
	}
	return group.Wait()
}

func (d *dump) statement(ctx context.Context, first, end uint64) error {
	ids := make([]client.ID, 0, end-first)
	for n := first; n < end; n++ {
		ids = append(ids, d.script.ID(n))
	}
	for {
		sent := recording.Now()
		accounts, at, err := d.client.Balances(ctx, ids)
		if err == nil {
			s := recording.Statement{Sent: sent, Done: recording.Now(), ReadAt: at, First: first, Holdings: make([]recording.Holding, len(ids))}
			for i, account := range accounts {
				s.Holdings[i] = toHolding(d.script, first+uint64(i), account)
			}
			d.record(func() { d.recorder.Statement(&s) })
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("reading balances: %w", err)
		}
		pause(ctx)
	}
}

func (d *dump) log(ctx context.Context, first, last uint64) error {
	// Reading one position first skips what has expired, so that the streams get
	// equal shares of the rest.
	deliver := func(page *recording.Page) {
		d.record(func() {
			d.recorder.page(page)
			d.lastCut = slices.Max(append(cutsIn(d.script, page), d.lastCut))
		})
	}
	err := follow(ctx, d.client, d.script, first, min(first, last), func(page *recording.Page) {
		first = max(page.Oldest, page.From+uint64(len(page.Records)))
		deliver(page)
	})
	if err != nil || first > last {
		return err
	}
	share := (last-first)/dumpStreams + 1
	group, ctx := errgroup.WithContext(ctx)
	for from := first; from <= last; from += share {
		group.Go(func() error { return follow(ctx, d.client, d.script, from, min(from+share-1, last), deliver) })
	}
	return group.Wait()
}
