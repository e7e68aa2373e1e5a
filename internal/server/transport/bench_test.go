package transport

import (
	"fmt"
	"testing"
)

// BenchmarkEcho keeps a window of frames in flight over loopback. With a window
// of one, an operation is a round trip.
func BenchmarkEcho(b *testing.B) {
	for _, load := range []struct{ bytes, window int }{{100, 1}, {16 << 10, 1}, {100, 1000}, {16 << 10, 64}, {1 << 20, 8}} {
		b.Run(fmt.Sprintf("bytes=%d/window=%d", load.bytes, load.window), func(b *testing.B) {
			sender, echoes := echoPair(b)
			frame := make([]byte, load.bytes)
			b.SetBytes(int64(load.bytes))
			b.ReportAllocs()
			for range load.window - 1 {
				sender.Send(1, frame)
			}
			for b.Loop() {
				sender.Send(1, frame)
				<-echoes
			}
		})
	}
}

// BenchmarkPace shows how near the real clock comes to the rate asked for.
func BenchmarkPace(b *testing.B) {
	for _, megabytes := range []int64{10, 110, 500} {
		b.Run(fmt.Sprintf("%dMB", megabytes), func(b *testing.B) {
			sender, echoes := echoPair(b)
			sender.Pace(1, megabytes*1e6)
			frame := make([]byte, 256<<10)
			b.SetBytes(int64(len(frame)))
			for range 7 {
				sender.SendBulk(1, frame)
			}
			for b.Loop() {
				sender.SendBulk(1, frame)
				<-echoes
			}
		})
	}
}
