package load

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/hugepages"
	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A request goes from a run to a child process. The first request holds the plan.
type request struct {
	Plan        *Plan
	Part, Parts int
	Clock       recording.Anchor

	Begin  int64
	Change *Step
	HangUp bool
	Stop   bool
	StopAt time.Duration
}

// An update goes from a child process to its run. The first update says that the child is ready.
type update struct {
	Totals Totals
	Final  bool
	Stats  *Stats
	Error  string
}

const updateEvery = 50 * time.Millisecond

// Child is the main function of a load's child process. It reads requests from in and writes
// updates to out. The load stops when in is closed.
func Child(in io.Reader, out io.Writer) error {
	defer CollectRarely()()
	requests, updates := gob.NewDecoder(in), gob.NewEncoder(out)
	var first request
	if err := requests.Decode(&first); err != nil || first.Plan == nil {
		return errors.New("this command is started by a run, which sends it a plan")
	}
	first.Clock.Adopt()
	if stagetrace.On {
		stagetrace.Open(stagetrace.Generator)
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), first.Plan.processors(first.Parts)))
	w := &first.Plan.Workload
	rests := rotaFor(w, first.Parts).isUsed()
	if w.Thin || rests {
		hugepages.ForHeap(1) // as a front does
	}
	g, err := newGenerator(context.Background(), *first.Plan, first.Part, first.Parts)
	if err != nil {
		return updates.Encode(update{Final: true, Error: err.Error()})
	}
	switch {
	case w.Thin:
		touchHeap(0)
	case rests:
		debug.SetGCPercent(-1) // or the runtime would return that memory
		touchHeap(uint64(w.Rate * w.calls() * rotaPeriod.Seconds() * stockGarbageBytes / float64(first.Parts)))
	}
	if err := updates.Encode(update{}); err != nil {
		return g.close(err)
	}
	last := make(chan update, 1)
	go serveRequests(g, requests, last)
	ticker := time.NewTicker(updateEvery)
	defer ticker.Stop()
	for {
		select {
		case final := <-last:
			return updates.Encode(final)
		case <-ticker.C:
			_ = updates.Encode(update{Totals: g.progress()}) // if the run is gone, serveRequests notices
		}
	}
}

func serveRequests(g *generator, requests *gob.Decoder, last chan<- update) {
	var once sync.Once
	begin := func(at int64) {
		once.Do(func() {
			g.begin(context.Background(), at)
			go func() {
				stats, err := g.wait()
				final := update{Totals: g.progress(), Final: true, Stats: stats}
				if err != nil {
					final.Error = err.Error()
				}
				last <- final
			}()
		})
	}
	for {
		var o request
		switch err := requests.Decode(&o); {
		case err != nil:
			g.stop(0)
			begin(0)
			return
		case o.Stop:
			g.stop(o.StopAt)
		case o.Change != nil:
			g.change(*o.Change)
		case o.HangUp:
			g.hangUp()
		default:
			begin(o.Begin)
		}
	}
}

// stockCallsPerProcessor, each second, keep a processor about half busy with the gRPC library.
const stockCallsPerProcessor = 5000

// processors returns how many processors each process can use, if the load is divided into the given number of parts. With
// more processors, a pacer spends its time waking threads, and its calls are a millisecond late.
func (p *Plan) processors(parts int) int {
	if rotaFor(&p.Workload, parts).isUsed() {
		return int(math.Ceil(p.busiestRate() / float64(parts-1) / stockCallsPerProcessor)) // one process may rest
	}
	return 2 + 4*p.pacers(parts)
}

// CollectRarely makes garbage collection rare in a process that only generates load, until undo is
// called. The live heap is so small that by default the process would collect many times a second,
// and add its own pauses to the latencies. An explicit GOGC takes precedence.
//
// GOGC in the environment leaves the collector to the caller.
// Gain: a run can show how much of the latency is the generator's own collections. With their collectors off,
// generators of stock gRPC calls saw a p99 of 17 to 18 ms in one site, against 127 to 151. The server changed
// between those runs too, so the gain of the override alone was not measured.
// Off because this function already makes collections rare, and a process that never collects keeps growing.
// Turn it on to study the generator itself.
// Journal: journal/own-http2-server.md.
func CollectRarely() (undo func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ballast := make([]byte, 128<<20) // never touched, so it takes no memory
	percent := debug.SetGCPercent(200)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(percent)
	}
}

// touchHeap makes the kernel provide all the memory that the heap will use. On a virtual machine the first
// touch of a huge page can take 3 ms, for which a generator would otherwise stop ten times a second.
// The heap will grow by garbageBytes, or else to the collector's goal.
func touchHeap(garbageBytes uint64) {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	const chunkBytes, pageBytes = 1 << 20, 4 << 10
	var chunks [][]byte
	if garbageBytes == 0 && os.Getenv("GOGC") == "" {
		garbageBytes = stats.NextGC - min(stats.HeapAlloc, stats.NextGC)
	}
	for range garbageBytes / chunkBytes {
		chunk := make([]byte, chunkBytes)
		for i := 0; i < chunkBytes; i += pageBytes {
			chunk[i] = 1
		}
		chunks = append(chunks, chunk)
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}

// A child is a part of a run that executes in another process.
type child struct {
	process *exec.Cmd
	done    chan struct{}

	sending  sync.Mutex
	requests *gob.Encoder

	mutex  sync.Mutex
	latest update
}

func startChild(ctx context.Context, command []string, first request) (part, error) {
	c := &child{process: exec.Command(command[0], command[1:]...), done: make(chan struct{})} //nolint:gosec // our own program
	c.process.Stderr = os.Stderr
	in, err := c.process.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := c.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := c.process.Start(); err != nil {
		return nil, err
	}
	c.requests = gob.NewEncoder(in)
	c.send(first)
	updates := gob.NewDecoder(out)
	forget := context.AfterFunc(ctx, func() { _ = c.process.Process.Kill() }) // it has recorded nothing yet
	ready := c.receive(updates)
	forget()
	go func() {
		defer close(c.done)
		for more := ready; more; {
			more = c.receive(updates)
		}
	}()
	if !ready {
		_, err := c.wait()
		return nil, err
	}
	return c, nil
}

// receive reads one update, and reports whether more will follow.
func (c *child) receive(updates *gob.Decoder) bool {
	var u update
	if err := updates.Decode(&u); err != nil {
		u = update{Totals: c.progress(), Final: true, Error: fmt.Sprintf("a load process ended without a report: %v", err)}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = u
	return !u.Final
}

func (c *child) send(o request) {
	c.sending.Lock()
	defer c.sending.Unlock()
	_ = c.requests.Encode(o) // a child that has ended needs no requests; wait says how it ended
}

func (c *child) begin(_ context.Context, at int64) { c.send(request{Begin: at}) }
func (c *child) change(step Step)                  { c.send(request{Change: &step}) }
func (c *child) hangUp()                           { c.send(request{HangUp: true}) }
func (c *child) stop(at time.Duration)             { c.send(request{Stop: true, StopAt: at}) }

func (c *child) progress() Totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest.Totals
}

func (c *child) wait() (*Stats, error) {
	<-c.done
	err := c.process.Wait()
	if c.latest.Error != "" {
		err = errors.Join(errors.New(c.latest.Error), err)
	}
	return c.latest.Stats, err
}
