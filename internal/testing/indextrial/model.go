package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const (
	modelRate       = 120_000   // ids a second
	modelSegmentIDs = 1_066_000 // three segments for each checkpoint
	// The model's blocks are a sixteenth of the real size, so that small runs are not mostly padding.
	modelBlockBytes = 256
	sampleIDs       = 2000 // new ids that one measurement looks up
	samples         = 100  // measurements in half a turnover of the history
)

// A mix says which ids clients send. The others are UUIDv7s that are sent when they are made.
type mix struct {
	randomEvery uint64 // one id in this many is random
	lateEvery   uint64 // one id in this many is a UUIDv7 that was made up to a day earlier
}

var mixes = map[string]mix{
	"random": {randomEvery: 1}, "half": {randomEvery: 2}, "tenth": {randomEvery: 10}, "ordered": {}, "late": {lateEvery: 10},
}

// defaultCases are the rows of the table in journal/a-short-manual.md.
const defaultCases = "random/34/1.5,random/34/4,random/34/16,random/34/32,random/34/64,random/15/1.5,random/15/16,random/2/1.5," +
	"half/34/1.5,half/34/16,tenth/34/1.5,late/34/1.5,ordered/34/1.5"

// A model is a scale model of one replica's index. It is the real index, on a disk in memory, with
// history, memory and segments all divided by the same number. That keeps the bits of memory for
// each id, and the number of runs, as they would be. It counts reads and bytes, and times nothing.
type model struct {
	mix
	scale      uint64
	segmentIDs uint64
	history    uint64 // retained ids, a whole number of segments
	options    idindex.Options

	disk   *memfs.FS
	index  *idindex.Index
	next   uint64 // the position of the next new id
	probes uint64 // new ids that have been looked up
}

// runModels prints a table with a row for each case. A case is written mix/billions of ids/GiB.
func runModels(cases string, scale uint64, workers int) error {
	names := strings.Split(cases, ",")
	rows, errs := make([]string, len(names)), make([]error, len(names))
	work.Parallel(workers, len(names), func(_, i int) {
		var m *model
		m, errs[i] = newModel(names[i], scale)
		if errs[i] == nil {
			rows[i], errs[i] = m.run()
		}
	})
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\treads/id\tworst\tpredicted\tchecks/id\twritten B/id\tpeak files\tpeak disk B/id\t"+
		"reopened: reads/id\trebuilt: reads/id\twritten B/id\tof which after the copy\tpeak files\tpeak memory")
	for i, row := range rows {
		fmt.Fprintf(table, "%s\t%s\n", names[i], row)
	}
	return errors.Join(table.Flush(), errors.Join(errs...))
}

func newModel(name string, scale uint64) (*model, error) {
	fields := append(strings.Split(name, "/"), "", "")
	ids, known := mixes[fields[0]]
	billions, idsErr := strconv.ParseFloat(fields[1], 64)
	gibibytes, memoryErr := strconv.ParseFloat(fields[2], 64)
	if !known || idsErr != nil || memoryErr != nil {
		return nil, fmt.Errorf("case %q: write mix/billions of ids/GiB, where the mix is random, half, tenth, ordered or late", name)
	}
	m := &model{mix: ids, scale: scale, segmentIDs: modelSegmentIDs / scale}
	m.history = uint64(billions*1e9) / modelSegmentIDs * m.segmentIDs
	m.options = idindex.Options{
		MemoryBytes: int64(gibibytes*(1<<30)) / int64(scale), OpenFilterBytes: 2 << 30 / int64(scale),
		BlockBytes: modelBlockBytes, StepBytes: 16 * modelBlockBytes, Secret: 1,
	}
	return m, nil
}

// run measures an index that has grown from nothing, and then one that a rebuild has made.
func (m *model) run() (row string, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	m.open(memfs.New())
	m.next = 1
	for m.next <= m.history {
		m.executeSegment()
	}
	row = m.measureTurnover()
	must(m.index.Close())
	m.open(m.disk)
	reopenedReads, _ := m.sample()
	must(m.index.Close())
	m.open(memfs.New())
	row += fmt.Sprintf("\t%.2g\t%s", reopenedReads, m.measureRebuild())
	return row, m.index.Close()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (m *model) open(disk *memfs.FS) {
	index, err := idindex.Open(disk, [16]byte{1}, m.options)
	must(err)
	m.disk, m.index = disk, index
}

// ids returns count ids that clients would send at a position. Each serial number gives another id.
func (m *model) ids(position, serial, count uint64) [][16]byte {
	const day = 86_400_000
	ids := make([][16]byte, count)
	for i := range count {
		n := serial + i
		milliseconds := 1_800_000_000_000 + (position+i%m.segmentIDs)*m.scale*1000/modelRate
		if m.lateEvery > 0 && n%m.lateEvery == 0 {
			milliseconds -= scramble(n) % day
		}
		ids[i] = uuid(7, milliseconds<<16|scramble(n)>>48, scramble(^n))
		if m.randomEvery > 0 && n%m.randomEvery == 0 {
			ids[i] = randomID(n)
		}
	}
	return ids
}

func (m *model) oldest() uint64 { return max(m.next, m.history+1) - m.history }

// executeSegment adds a segment of new ids, and does all the work that the index's pacer allows.
func (m *model) executeSegment() {
	m.index.Add(m.next, m.ids(m.next, m.next, m.segmentIDs))
	m.index.Seal()
	m.next += m.segmentIDs
	if m.next/m.segmentIDs%3 == 0 {
		m.index.Expire(m.oldest())
		m.index.MarkCheckpointed(m.next)
	}
	for m.index.Due() {
		must(m.index.Work())
	}
}

// sample returns the disk reads and the filter checks that a new id costs now.
func (m *model) sample() (reads, checks float64) {
	before := m.index.Stats()
	must(m.index.Find(m.oldest(), m.next-1, m.ids(m.next, 1<<60+m.probes, sampleIDs), func(int, uint64) {}))
	m.probes += sampleIDs
	after := m.index.Stats()
	return float64(after.Reads-before.Reads) / sampleIDs, float64(after.FilterChecks-before.FilterChecks) / sampleIDs
}

// measureTurnover replaces half of the history, and returns the columns about the steady state.
func (m *model) measureTurnover() string {
	start, before := m.next, m.index.Stats()
	var reads []float64
	var meanReads, meanChecks float64
	var peakRuns int
	var peakDisk int64
	for i := range uint64(samples) {
		for m.next < start+(i+1)*m.history/2/samples {
			m.executeSegment()
		}
		sampledReads, checks := m.sample()
		reads = append(reads, sampledReads)
		meanReads, meanChecks = meanReads+sampledReads/samples, meanChecks+checks/samples
		peakRuns, peakDisk = max(peakRuns, m.index.Stats().Runs), max(peakDisk, m.disk.Bytes())
	}
	var predicted float64
	if m.randomEvery > 0 {
		predicted = idindex.PredictReads(int64(m.history*m.scale/m.randomEvery), m.options.MemoryBytes*int64(m.scale)) / float64(m.randomEvery)
	}
	written := float64(m.index.Stats().WrittenBytes-before.WrittenBytes) / float64(m.next-start)
	return fmt.Sprintf("%.3g\t%.3g\t%.3g\t%.1f\t%.0f\t%d\t%.1f",
		meanReads, slices.Max(reads), predicted, meanChecks, written, peakRuns, float64(peakDisk)/float64(m.history))
}

// measureRebuild indexes the history newest first. The link is so fast that compaction gets time
// only when the index asks the copy to wait. It returns the columns about the moment of the vote.
func (m *model) measureRebuild() string {
	var peakRuns int
	var peakMemory int64
	workWhileCrowded := func() {
		must(m.index.Work())
		for m.index.Backlog().Waits() && m.index.Due() {
			must(m.index.Work())
		}
	}
	for first := m.next - m.segmentIDs; int64(first) >= int64(m.oldest()); first -= m.segmentIDs {
		must(m.index.AddSegment(first, m.ids(first, first, m.segmentIDs)))
		workWhileCrowded()
		if first/m.segmentIDs%16 == 0 {
			stats := m.index.Stats()
			peakRuns, peakMemory = max(peakRuns, stats.Runs), max(peakMemory, stats.MemoryBytes)
		}
	}
	copied := m.index.Stats().WrittenBytes
	m.index.Settle()
	workWhileCrowded()
	var reads float64
	for range 10 {
		sampled, _ := m.sample()
		reads += sampled / 10
	}
	written, ids := m.index.Stats().WrittenBytes, float64(m.history)
	return fmt.Sprintf("%.3g\t%.0f\t%.0f\t%d\t%.0f%%", reads, float64(written)/ids, float64(written-copied)/ids,
		peakRuns, 100*float64(peakMemory)/float64(m.options.MemoryBytes))
}
