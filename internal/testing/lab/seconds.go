//go:build linux

package lab

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
)

// A secondsRow is one line of seconds.csv, which sets the clients' figures for each second of a run beside what
// the machine and each replica did in that second. It is for finding the cause of a burst afterwards.
type secondsRow struct{ names, values []string }

func (r *secondsRow) addText(name, text string) {
	r.names, r.values = append(r.names, name), append(r.values, text)
}

func (r *secondsRow) add(name string, value float64) {
	r.addText(name, strconv.FormatFloat(value, 'g', 5, 64))
}

// saveSeconds writes seconds.csv.
func (l *lab) saveSeconds(stats *load.Stats) error {
	file, err := os.Create(filepath.Join(l.options.OutDir, "seconds.csv"))
	if err != nil {
		return err
	}
	var lines [][]string
	first := 0
	for last, moment := range l.timeline {
		at := l.timeline[first].at.Truncate(time.Second)
		if moment.at < at+time.Second {
			continue
		}
		row := l.describeSecond(at, stats.Summary(at, at+time.Second, ""), l.timeline[first:last+1])
		if lines == nil {
			lines = append(lines, row.names)
		}
		lines, first = append(lines, row.values), last
	}
	return errors.Join(csv.NewWriter(file).WriteAll(lines), file.Close())
}

// describeSecond is given the samples from the first of a second to the first of the next.
func (l *lab) describeSecond(at time.Duration, clients load.Summary, samples []sample) (r secondsRow) {
	r.add("second", at.Seconds())
	r.addText("time", l.began.Add(at).Format(time.TimeOnly))
	phase := ""
	for _, p := range l.phases {
		if p.from <= at && at < p.to {
			phase = p.name
		}
	}
	r.addText("phase", phase)
	r.add("p50_ms", clients.P50Ms)
	r.add("p99_ms", clients.P99Ms)
	r.add("max_ms", clients.MaxMs)
	r.add("read_p99_ms", clients.ReadP99Ms)
	r.add("failed", float64(clients.Refused+clients.Unknown+clients.FailedReads))
	r.add("generator_late_p99_ms", clients.LatenessP99Ms)

	before, after := samples[0], samples[len(samples)-1]
	seconds := (after.at - before.at).Seconds()
	r.addCopies(samples[1:])
	r.addMachine(before.machine, after.machine, seconds)
	for slot := range after.replicas {
		r.addReplica(slotWord(slot)+"_", before.replicas[slot], after.replicas[slot], seconds)
	}
	return r
}

// addCopies sums over the replicas that are being rebuilt, and averages over the samples.
func (r *secondsRow) addCopies(samples []sample) {
	var copied, rate, allowed, backingOff float64
	for _, moment := range samples {
		for _, g := range moment.replicas {
			copied, rate, allowed = copied+g.copied, rate+float64(g.copy.BytesPerSecond), allowed+float64(g.copy.AllowedRate)
			if g.copy.BackingOff {
				backingOff++
			}
		}
	}
	count := float64(len(samples))
	r.add("copied", copied/count)
	r.add("copy_mb", rate/count/1e6)
	r.add("copy_allowed_mb", allowed/count/1e6)
	r.add("copy_backing_off", backingOff/count)
}

func (r *secondsRow) addMachine(before, after machineSample, seconds float64) {
	busy, stolen := after.ticks.sharesSince(before.ticks)
	r.add("busy", busy)
	r.add("stolen", stolen)
	for i, resource := range pressures {
		r.add(resource+"_pressure", (after.stalled[i]-before.stalled[i]).Seconds()/seconds)
	}
	for i, request := range diskRequests {
		was, is := before.disk[i], after.disk[i]
		r.add("disk_"+request.name+"s", float64(is.count-was.count)/seconds)
		r.add("disk_"+request.name+"_ms", ratio(milliseconds(is.time-was.time), float64(is.count-was.count)))
		r.add("disk_"+request.name+"_mb", float64(is.bytes-was.bytes)/seconds/1e6)
	}
	r.add("available_memory_gb", float64(after.availableMemoryBytes)/1e9)
	r.add("shared_memory_gb", float64(after.sharedMemoryBytes)/1e9)
	r.add("free_disk_gb", float64(after.freeDiskBytes)/1e9)
}

func (r *secondsRow) addReplica(prefix string, before, after replicaSample, seconds float64) {
	if before.diskTotals.incarnation != after.diskTotals.incarnation { // the totals have begun again
		before = replicaSample{cpu: before.cpu}
	}
	r.addText(prefix+"role", string(after.role))
	r.add(prefix+"cores", (after.cpu-before.cpu).Seconds()/seconds)
	r.add(prefix+"memory_gb", float64(after.memory)/1e9)
	r.add(prefix+"to_execute", float64(after.lag))
	r.add(prefix+"read_mb", float64(after.diskTotals.ReadBytes-before.diskTotals.ReadBytes)/seconds/1e6)
	r.add(prefix+"written_mb", float64(after.diskTotals.WrittenBytes-before.diskTotals.WrittenBytes)/seconds/1e6)
	r.add(prefix+"served_mb", float64(after.donor.BytesServed-before.donor.BytesServed)/seconds/1e6)
	r.add(prefix+"guard_limit_ms", milliseconds(after.donor.TolerableLatency))
	r.addText(prefix+"guard_tripped", wordIf(after.donor.CommitsSlow, "1"))
	r.add(prefix+"index_files", float64(after.index.Files))
	r.add(prefix+"index_gb", float64(after.index.DiskBytes)/1e9)
	r.add(prefix+"index_reads_per_id", after.index.ReadsPerID)
	for class := range background.Classes {
		r.add(fmt.Sprint(prefix, class, "_busy"), (busyTime(after.background, class)-busyTime(before.background, class)).Seconds()/seconds)
	}
}

func busyTime(classes []status.BackgroundIO, class background.Class) time.Duration {
	if int(class) >= len(classes) {
		return 0
	}
	return classes[class].Busy
}
