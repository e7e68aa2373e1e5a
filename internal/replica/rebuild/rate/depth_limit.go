package rate

import "time"

// These were tried in the model in read_gate_test.go of the package rebuild, and in the scenario "rebuild-capped-disks".
const (
	// diskQueueTarget is for how long a donor's reads may wait for each other in the disk.
	diskQueueTarget = 500 * time.Microsecond
	// A read of less than minSampleBytes says too little about the queue. The latency of a longer read is scaled down to sampleBytes.
	minSampleBytes, sampleBytes = 64 << 10, 256 << 10
	// The depth is judged by windowReads at a time.
	windowReads = 16
	// After a cut the depth stays for restWindows, because each probe of a full disk delays some commits.
	restWindows = 8
)

// A DepthLimit is an adaptive concurrency limit. It finds how many reads a disk can work on without a queue, as TCP Vegas does for a path.
// Like CoDel it judges a window by its shortest latency, which a wait for a processor seldom affects. The zero value allows one read.
type DepthLimit struct {
	extra int // reads allowed besides the first
	rest  int // windows that must pass before the depth may grow

	// base is the latency without a queue of these reads. It is measured again whenever the depth is one,
	// so a delay with another cause, such as busy processors, does not keep the depth there.
	base time.Duration

	reads    int           // in this window
	shortest time.Duration // the least latency in this window
}

// Depth returns how many reads may be in the disk at once.
func (d *DepthLimit) Depth() int { return 1 + d.extra }

// Observe takes a read that has ended while the depth was holding another read back.
func (d *DepthLimit) Observe(latency time.Duration, bytes int) {
	if bytes < minSampleBytes {
		return
	}
	latency = latency * sampleBytes / time.Duration(max(bytes, sampleBytes))
	// The window's first reads began under the last depth, and are left out.
	if d.reads <= d.Depth() || latency < d.shortest {
		d.shortest = latency
	}
	d.reads++
	if d.reads < d.Depth()+windowReads {
		return
	}
	d.reads = 0
	if d.extra == 0 || d.shortest < d.base {
		d.base = d.shortest
	}
	switch {
	case d.shortest-d.base > diskQueueTarget:
		d.extra, d.rest = d.extra*3/4, restWindows
	case d.rest > 0:
		d.rest--
	default:
		d.extra++
	}
}
