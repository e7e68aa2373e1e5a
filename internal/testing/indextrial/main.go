// Indextrial benchmarks the id index on a real disk. It follows the life of a replica:
//  1. It indexes a history newest first, as a rebuild does.
//  2. It reopens the index.
//  3. It looks up and adds new ids at a steady rate, in batches of 100.
//  4. It does the same as fast as it can, in batches of 1,000.
//
// In the last two phases 1% of the ids are retries, and the oldest ids expire. It fails if a retry
// is not found.
//
//	go run ./internal/testing/indextrial -dir /var/tmp -ids mixed -history 220e6
//
// With -model it runs a scale model of billions of ids instead, and prints the table that is in
// journal/a-short-manual.md. The model gives the same figures on every run.
//
//	go run ./internal/testing/indextrial -model
//	go run ./internal/testing/indextrial -model -cases random/34/16,half/10/4
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const segmentIDs = 1_150_000 // 64 MiB of transfers with 32-byte memos

var (
	parent  = flag.String("dir", "", "where to make the temporary data directory")
	kind    = flag.String("ids", "mixed", "random, ordered, mixed or counter")
	history = flag.Float64("history", 40e6, "ids to index first, and to retain afterwards (0: start empty and keep all)")
	steady  = flag.Duration("steady", 30*time.Second, "how long to take new ids at the steady rate")
	rate    = flag.Float64("rate", 120_000, "the steady rate, in ids a second")
	peak    = flag.Duration("peak", 20*time.Second, "how long to take new ids as fast as possible")
	memory  = flag.Int64("memory", 1536, "the index's memory, in MiB")

	useModel = flag.Bool("model", false, "run the scale model")
	cases    = flag.String("cases", defaultCases, "the model's cases, each as mix/billions of ids/GiB of memory")
	scale    = flag.Uint64("scale", 2000, "the number by which the model divides history, memory and segments")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// A trial is an open index, with a goroutine that calls Work as a replica's lane would.
type trial struct {
	dir    string
	source idSource
	index  *idindex.Index
	wake   chan struct{}
	done   chan struct{}

	retained uint64 // ids to retain, or 0 for all
	oldest   uint64 // the first retained position
	sealed   uint64 // the position after the last sealed segment
	next     uint64 // the position of the next new id
}

func run() error {
	if *useModel {
		return runModels(*cases, *scale, runtime.GOMAXPROCS(0))
	}
	source, err := sourceNamed(*kind)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(*parent, "trial")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := &trial{dir: dir, source: source}
	segments := uint64(*history) / segmentIDs
	if err := t.open(); err != nil {
		return err
	}
	if segments > 0 {
		if err := errors.Join(t.rebuild(segments), t.close()); err != nil {
			return err
		}
		began := time.Now()
		if err := t.open(); err != nil {
			return err
		}
		fmt.Printf("reopen   %.2f s\n", time.Since(began).Seconds())
	}
	t.retained = segments * segmentIDs
	t.oldest, t.sealed, t.next = 1, t.retained+1, t.retained+1
	err = errors.Join(t.serve("steady", *steady, *rate, 100), t.serve("peak", *peak, math.Inf(1), 1000))
	t.reportSize()
	return errors.Join(err, t.close())
}

func (t *trial) open() error {
	disk, err := vfs.OS(t.dir)
	if err != nil {
		return err
	}
	if t.index, err = idindex.Open(disk, [16]byte{1}, idindex.Options{MemoryBytes: *memory << 20}); err != nil {
		return err
	}
	t.wake, t.done = make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(t.done)
		for range t.wake {
			for t.index.Due() {
				if err := t.index.Work(); err != nil {
					log.Fatal(err)
				}
			}
		}
	}()
	return nil
}

// nudge wakes the goroutine that calls Work, if Work is due.
func (t *trial) nudge() {
	if t.index.Due() && len(t.wake) == 0 {
		t.wake <- struct{}{}
	}
}

func (t *trial) close() error {
	close(t.wake)
	<-t.done
	return t.index.Close()
}

func (t *trial) rebuild(segments uint64) error {
	ids := make([][16]byte, segmentIDs)
	before := measure()
	for segment := segments; segment > 0; segment-- {
		t.awaitCompaction()
		first := (segment-1)*segmentIDs + 1
		t.source.fill(ids, first)
		if err := t.index.AddSegment(first, ids); err != nil {
			return err
		}
		t.nudge()
	}
	fed := time.Since(before.time)
	t.index.Settle()
	t.awaitCompaction()
	fmt.Printf("rebuild  %s; fed in %.1f s\n", before.since(segments*segmentIDs), fed.Seconds())
	return nil
}

func (t *trial) awaitCompaction() {
	for t.nudge(); t.index.Backlog().Waits(); t.nudge() {
		time.Sleep(time.Millisecond)
	}
}

func (t *trial) serve(phase string, length time.Duration, rate float64, batch int) error {
	var latencies []time.Duration
	ids, first := make([][16]byte, batch), t.next
	before, counted := measure(), t.index.Stats()
	for time.Since(before.time) < length {
		time.Sleep(time.Duration(float64(t.next-first)/rate*1e9) - time.Since(before.time))
		t.source.fill(ids, t.next)
		began := time.Now()
		if err := t.execute(t.oldest, t.next, ids); err != nil {
			return err
		}
		t.next += uint64(batch)
		if t.next-t.sealed >= segmentIDs {
			t.index.Seal()
			t.sealed = t.next
			if t.retained > 0 {
				t.oldest = t.next - t.retained
				t.index.Expire(t.oldest)
			}
		}
		latencies = append(latencies, time.Since(began))
		t.nudge()
	}
	if len(latencies) > 0 {
		fmt.Printf("%-8s %s\n", phase, before.since(t.next-first))
		report(latencies, counted, t.index.Stats())
	}
	return nil
}

// execute looks up a batch of new ids, together with retries of some of the last 100,000 ids. It
// then adds the batch.
func (t *trial) execute(oldest, next uint64, ids [][16]byte) error {
	for t.index.Full() {
		time.Sleep(100 * time.Microsecond)
	}
	asked, missing := slices.Clip(ids), map[int]uint64{}
	for position := (next + 99) / 100 * 100; position < next+uint64(len(ids)) && next > oldest; position += 100 {
		retried := next - 1 - scramble(position)%min(next-oldest, 100_000)
		missing[len(asked)] = retried
		asked = append(asked, t.source(retried))
	}
	err := t.index.Find(oldest, next-1, asked, func(i int, position uint64) {
		if missing[i] == position {
			delete(missing, i)
		}
	})
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("retries were not found: %v", missing)
	}
	t.index.Add(next, ids)
	return err
}

func report(latencies []time.Duration, before, after idindex.Stats) {
	slices.Sort(latencies)
	at := func(share float64) time.Duration {
		return latencies[int(share*float64(len(latencies)-1))].Round(time.Microsecond)
	}
	fmt.Printf("         a batch: p50 %v, p99 %v, p99.9 %v, worst %v\n", at(.5), at(.99), at(.999), at(1))
	if finds := float64(after.Finds - before.Finds); finds > 0 {
		fmt.Printf("         an id: %.2f filter checks, %.5f reads; at the end %d runs, %d filters evicted\n",
			float64(after.FilterChecks-before.FilterChecks)/finds, float64(after.Reads-before.Reads)/finds, after.Runs, after.Evicted)
	}
}

func (t *trial) reportSize() {
	var diskBytes int64
	_ = filepath.Walk(t.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // files come and go
			diskBytes += info.Size()
		}
		return nil
	})
	fmt.Printf("size     %.1f B on disk a retained id, peak memory %d MiB\n",
		float64(diskBytes)/float64(t.next-t.oldest), procField("status", "VmHWM:")>>10)
}

// A measurement is the resources that the process had used by some time.
type measurement struct {
	time    time.Time
	cpu     time.Duration
	written int64 // bytes
}

func measure() measurement {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return measurement{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), procField("io", "wchar:")}
}

func (m measurement) since(ids uint64) string {
	now, count := measure(), float64(ids)
	return fmt.Sprintf("%.3f million ids/s, %.2f µs of CPU and %.0f B written an id",
		count/now.time.Sub(m.time).Seconds()/1e6, float64(now.cpu-m.cpu)/1e3/count, float64(now.written-m.written)/count)
}

// procField returns the number after a label in a file of /proc/self, or zero.
func procField(file, label string) (value int64) {
	text, _ := os.ReadFile("/proc/self/" + file)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &value)
	return value
}
