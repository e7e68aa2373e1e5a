package headroom

import (
	"slices"
	"time"
)

const (
	trendWindow   = time.Hour
	trendInterval = 2 * time.Second
	// trendLeastSamples is the number of samples below which there is no forecast.
	trendLeastSamples = 6
	// longestForecast stands for "never", and keeps the arithmetic within a Duration.
	longestForecast = 10 * 365 * 24 * time.Hour
)

// A Trend forecasts when a disk will be full, by linear extrapolation of the last hour.
//
// Used space follows a sawtooth: it rises between checkpoints, and falls when history expires or a
// compaction ends. So the trend compares the lowest use in each half of the window, and finds no
// growth in a cluster whose retention keeps up. The zero Trend is ready to use.
type Trend struct {
	usedBytes      []int64       // one sample for each trendInterval, oldest first
	next           time.Duration // when the next sample is due
	bytesPerSecond float64       // the growth of used space
}

// Add offers a measurement, at a time on a monotonic clock. The trend keeps one for each
// trendInterval, and ignores the others.
func (t *Trend) Add(now time.Duration, usedBytes int64) {
	if now < t.next {
		return
	}
	t.next = max(t.next, now-trendInterval/2) + trendInterval
	t.usedBytes = append(t.usedBytes, usedBytes)
	if len(t.usedBytes) > int(trendWindow/trendInterval) {
		t.usedBytes = t.usedBytes[1:]
	}
	if count := len(t.usedBytes); count >= trendLeastSamples {
		older, newer := t.usedBytes[:count/2], t.usedBytes[count/2:]
		t.bytesPerSecond = float64(slices.Min(newer)-slices.Min(older)) / (trendInterval.Seconds() * float64(len(older)))
	}
}

// TimeToUse returns how long so many bytes will last, or zero if use is not growing.
func (t *Trend) TimeToUse(bytes int64) time.Duration {
	if bytes <= 0 || float64(bytes) >= t.bytesPerSecond*longestForecast.Seconds() {
		return 0
	}
	return time.Duration(float64(bytes) / t.bytesPerSecond * float64(time.Second))
}

// diskPerHistoryByte bounds the disk space that a byte of history takes while history is growing: its
// segment, its ids, and its entry in the write-ahead log, with room to spare.
const diskPerHistoryByte = 4

// Trends forecast when a disk will be full, given that retention ends the growth of history.
// The zero value is ready to use.
type Trends struct {
	disk, history Trend
	historyBytes  int64 // at the latest measurement
}

// Add offers a measurement of the disk's used space, and of the history that the replica retains.
func (t *Trends) Add(now time.Duration, usedBytes, historyBytes int64) {
	t.disk.Add(now, usedBytes)
	t.history.Add(now, historyBytes)
	t.historyBytes = historyBytes
}

// TimeToUse returns how long so many bytes will last, or zero for ever. The disk fills at its present rate
// until history has reached finalBytes, which is zero if nothing limits history. From then on,
// only the growth that history cannot explain goes on.
func (t *Trends) TimeToUse(bytes, finalBytes int64) time.Duration {
	straight := t.disk.TimeToUse(bytes)
	limited := finalBytes > 0 && t.historyBytes <= finalBytes // history that is beyond its limit may grow on
	if !limited || t.history.bytesPerSecond <= 0 {
		return straight
	}
	growingSeconds := float64(finalBytes-t.historyBytes) / t.history.bytesPerSecond
	if straight.Seconds() <= growingSeconds {
		return straight
	}
	others := Trend{bytesPerSecond: t.disk.bytesPerSecond - diskPerHistoryByte*t.history.bytesPerSecond}
	rest := others.TimeToUse(bytes - int64(growingSeconds*t.disk.bytesPerSecond))
	if rest == 0 {
		return 0
	}
	return time.Duration(growingSeconds*float64(time.Second)) + rest
}
