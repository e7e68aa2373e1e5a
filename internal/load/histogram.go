package load

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// A Histogram counts durations to within 0.8%, in the buckets of an HDR histogram. It stores only
// the buckets between its extremes, because a run keeps thousands of histograms and sends them
// between processes.
type Histogram struct {
	First  int // the bucket of Counts[0]
	Counts []uint32
}

const precisionBits = 7

func bucketOf(d time.Duration) int {
	micros := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(micros)-precisionBits-1, 0)
	return shift<<precisionBits + int(micros>>shift)
}

// ceilingOf returns the least duration above a bucket. Rounding up means that no latency is
// reported as lower than it was.
func ceilingOf(bucket int) time.Duration {
	shift := max(bucket>>precisionBits-1, 0)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}

func (h *Histogram) add(d time.Duration) {
	bucket := bucketOf(d)
	if i := uint(bucket - h.First); i < uint(len(h.Counts)) {
		h.Counts[i]++
		return
	}
	*h.count(bucket)++
}

func (h *Histogram) count(bucket int) *uint32 {
	const spare = 32
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		first := max(bucket-spare, 0)
		h.Counts, h.First = slices.Concat(make([]uint32, h.First-first), h.Counts), first
	}
	if missing := bucket - h.First + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]uint32, missing)...)
	}
	return &h.Counts[bucket-h.First]
}

func (h *Histogram) merge(other Histogram) {
	for i, n := range other.Counts {
		if n > 0 {
			*h.count(other.First + i) += n
		}
	}
}

// milliseconds returns a quantile, or zero if there is nothing to count.
func (h *Histogram) milliseconds(quantile float64) float64 {
	var total int64
	for _, n := range h.Counts {
		total += int64(n)
	}
	rank := int64(math.Ceil(quantile * float64(total)))
	for i, n := range h.Counts {
		rank -= int64(n)
		if rank <= 0 && n > 0 {
			return float64(ceilingOf(h.First+i)) / float64(time.Millisecond)
		}
	}
	return 0
}
