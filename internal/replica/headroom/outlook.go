package headroom

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

const (
	// maxReadsPerID is the disk reads for each new id at which the index has outgrown its memory. At
	// 120,000 transfers a second it is 60,000 reads a second, and the test disk gives 70,000.
	maxReadsPerID = 0.5
	// advisedReadsPerID is what the memory that status advises should achieve.
	advisedReadsPerID = 0.35
	// listBytesPerRecord is what a transfer adds to the posting lists. BenchmarkLists gives 5 if a few accounts are busy, and 10 if none is.
	listBytesPerRecord = 8
	// maxHistoryBytes stands for a history that nothing limits.
	maxHistoryBytes = 1 << 55
)

// Forecast extrapolates history to the size at which retention will hold it, and compares that size with
// the disk and with the id index's memory. It assumes that the pace of writes, the size of a record and
// the share of random ids all stay as they are. roomBytes is the disk's free space above its headroom.
//
// A [Trend] sees only that a disk is filling. This forecast also knows whether retention will stop the growth in time.
func Forecast(h statemachine.Growth, roomBytes int64) status.Outlook {
	finalBytes, bounded := finalSize(h)
	o := status.Outlook{FinalBytes: int64(finalBytes), Kept: ForecastKept(h, roomBytes)}
	if !bounded {
		o.FinalBytes = 0
	}
	shortage := func(capacityBytes float64) status.Shortage {
		s := status.Shortage{Expected: finalBytes > capacityBytes}
		if left := capacityBytes - float64(h.Bytes); s.Expected && left > 0 {
			s.In = timeFor(left, h.BytesPerSecond)
		}
		return s
	}

	diskPerByte := diskPerByte(h)
	o.Disk = shortage(float64(h.Bytes) + float64(max(roomBytes, 0))/diskPerByte)
	if o.Disk.Expected && bounded {
		o.Disk.NeededBytes = int64((finalBytes-float64(h.Bytes))*diskPerByte) - roomBytes
	}

	if h.RandomShare == 0 || h.IndexMemoryBytes == 0 {
		return o
	}
	randomIDs := func(historyBytes float64) int64 {
		return int64(historyBytes*idsPerByte(h)*h.RandomShare) + h.Kept.Count
	}
	reads := func(historyBytes float64) float64 {
		return h.RandomShare * idindex.PredictReads(randomIDs(historyBytes), h.IndexMemoryBytes)
	}
	o.ReadsPerID = reads(float64(h.Bytes))
	o.Memory = shortage(largest(func(historyBytes float64) bool { return reads(historyBytes) <= maxReadsPerID }))
	if o.Memory.Expected && bounded {
		o.Memory.NeededBytes = idindex.MemoryFor(randomIDs(finalBytes), advisedReadsPerID/h.RandomShare)
	}
	return o
}

func idsPerByte(h statemachine.Growth) float64 { return float64(h.IDs) / float64(max(h.Bytes, 1)) }

// diskPerByte returns the disk that a byte of history takes, with its part of the id index and of the posting lists.
func diskPerByte(h statemachine.Growth) float64 {
	return 1 + idsPerByte(h)*float64(idindex.DiskBytes(1)+listBytesPerRecord)
}

// growthBytes returns the disk that history will take on its way to its limit, or zero if it is not known to have one.
func growthBytes(h statemachine.Growth) int64 {
	finalBytes, bounded := finalSize(h)
	if !bounded {
		return 0
	}
	return int64(max(finalBytes-float64(h.Bytes), 0) * diskPerByte(h))
}

// timeFor returns how long an amount takes at some pace a second, but at most longestForecast.
func timeFor(amount, pace float64) time.Duration {
	if amount >= pace*longestForecast.Seconds() {
		return longestForecast
	}
	return time.Duration(amount / pace * float64(time.Second))
}

// finalSize returns the bytes of history at which retention stops its growth, and whether anything is known to stop it.
func finalSize(h statemachine.Growth) (bytes float64, bounded bool) {
	bytes = maxHistoryBytes
	if h.RetainBytes > 0 {
		bytes = min(bytes, float64(h.RetainBytes))
	}
	if h.RetainAge > 0 && h.BytesPerSecond > 0 {
		byAge := h.BytesPerSecond * h.RetainAge.Seconds()
		if h.UntilExpiry > 0 {
			// What was written at a higher pace stays until it is old enough.
			byAge = max(byAge, float64(h.Bytes)+h.BytesPerSecond*h.UntilExpiry.Seconds())
		}
		bytes = min(bytes, byAge)
	}
	return bytes, bytes < maxHistoryBytes
}

// largest returns, by bisection, the largest size of history that fits. It is infinite if every size does.
func largest(fits func(historyBytes float64) bool) float64 {
	low, high := 1.0, float64(maxHistoryBytes)
	if fits(high) {
		return math.Inf(1)
	}
	for high > 1.001*low {
		if middle := math.Sqrt(low * high); fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
