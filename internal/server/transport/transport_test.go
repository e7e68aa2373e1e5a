package transport

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		rng, noise := rand.New(rand.NewPCG(1, 0)), make([]byte, MaxFrameBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		sent := [][]byte{noise}
		for range 300 {
			sent = append(sent, noise[rng.IntN(1000):][:1+rng.IntN(1<<rng.IntN(18))])
		}
		for _, send := range []func(...[]byte){func(p ...[]byte) { a.Send(1, p...) }, func(p ...[]byte) { a.SendBulk(1, p...) }} {
			send(noise, noise[:1]) // too large
			send()
			for _, frame := range sent {
				cut := rng.IntN(len(frame) + 1)
				send(frame[:cut], nil, frame[cut:])
			}
			got := b.take()
			expect(t, "frames", len(got), len(sent))
			for i, f := range got {
				expect(t, "an intact frame from slot 0", f.from == 0 && bytes.Equal(f.frame, sent[i]), true)
			}
		}
		a.Send(0, noise[:1])
		a.Send(6, noise[:1])
		expect(t, "frames to nobody", a.heard()+b.heard(), "")
	})
}

func TestReplyReachesATwin(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		twin := n.start(1, func(c *Config) { c.Listener = n.listen("elsewhere") })
		pass(time.Millisecond)
		twin.Send(0, []byte("mine?"))
		a.take()[0].reply([]byte("taken"))
		a.Send(1, []byte("prepare"))
		expect(t, "the twin heard", twin.heard(), "0:taken")
		expect(t, "the original heard", b.heard(), "0:prepare")
		check(t, twin.Close())
		expect(t, "hints when the twin left", a.takeDowns(), 0)
	})
}

func TestCloseFlushesThenDownIsReportedThenReconnectIsQuick(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		release := a.block()
		b.Send(0, []byte("take"))
		b.Send(0, []byte("over"))
		check(t, b.Close())
		expect(t, "hints before the last frame", a.takeDowns(), 0)
		release()
		expect(t, "last words", a.heard(), "1:take 1:over")
		expect(t, "hints at once", a.takeDowns(), 1)
		a.Send(1, []byte("stale"))
		pass(time.Minute)
		expect(t, "hints later", a.takeDowns(), 0)

		// The new process cannot dial, so only redialling can find it.
		b = n.start(1, func(c *Config) { c.Addresses[0], c.Listener = "nowhere", n.listen("b") })
		pass(maxBackOff)
		a.Send(1, []byte("fresh"))
		expect(t, "after the restart", b.heard(), "0:fresh")
	})
}

func TestBlackHoleIsNoticedAndRedialled(t *testing.T) {
	for name, directions := range map[string][]int{"both ways": {0, 1}, "forward": {0}, "backward": {1}} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				a, b := n.pair()
				for _, direction := range directions {
					n.losing[direction].Store(true)
				}
				pass(2 * time.Second)
				expect(t, "connected after two seconds", a.Connected(1) || b.Connected(0), false)
				expect(t, "hints", a.takeDowns(), 1)
				pass(time.Minute)
				n.losing[0].Store(false)
				n.losing[1].Store(false)
				pass(2 * time.Second)
				a.SendBulk(1, []byte("back"))
				expect(t, "after healing", b.heard(), "0:back")
			})
		})
	}
}

func TestASlowPeerIsNotDisconnected(t *testing.T) {
	for name, slow := range map[string]func(n *network, a, b *node){
		"idle":   func(*network, *node, *node) { pass(time.Hour) },
		"link":   func(n *network, _, _ *node) { n.rate.Store(2000) }, // eight seconds a record
		"pace":   func(_ *network, a, _ *node) { a.Pace(1, 1) },
		"reader": func(_ *network, _, b *node) { time.AfterFunc(time.Minute, b.block()) },
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				a, b := n.pair()
				slow(n, a, b)
				for range 4 {
					a.SendBulk(1, make([]byte, 100<<10))
				}
				pass(5 * time.Minute)
				expect(t, "frames", len(b.take()), 4)
				expect(t, "connections ever made", n.dials.Load(), 2*int64(numClasses))
			})
		})
	}
}

func TestFullQueueDropsWholeFramesAndSparesTheOtherClass(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		release, body := b.block(), make([]byte, 1<<20)
		for i := range uint32(100) {
			a.SendBulk(1, binary.LittleEndian.AppendUint32(nil, i), body)
		}
		expect(t, "frames before the reader stuck", len(b.take()), 1)
		a.Send(1, []byte("commit"))
		expect(t, "beside the stuck copy", b.heard(), "0:commit")
		release()
		got := b.take()
		if limit := maxQueuedBytes >> 20; len(got) < limit-2 || len(got) > limit {
			t.Fatalf("%d frames were queued", len(got))
		}
		a.SendBulk(1, []byte("more"))
		expect(t, "once there is room", b.heard(), "0:more")
	})
}

func TestQueuedFramesShareWrites(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		release := b.block()
		a.Send(1, []byte("stop"))
		a.Send(1, make([]byte, 1<<20))
		b.take()
		before := n.writes.Load()
		for range 10_000 {
			a.Send(1, make([]byte, 50), make([]byte, 50))
		}
		release()
		expect(t, "frames", len(b.take()), 10_001)
		if writes := n.writes.Load() - before; writes > 20 {
			t.Fatalf("two megabytes took %d writes", writes)
		}
	})
}

// The link takes a tenth of a second over each large frame. All the frames would fit in one TLS record.
func TestAnEmptyPartEndsTheRecord(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.rate.Store(30_000)
		a.Send(1, []byte("slow from now on"))
		expect(t, "frames before", len(b.take()), 1)
		a.Queue(1, []byte("first"), nil)
		for range 4 {
			a.Queue(1, make([]byte, 3000), nil)
		}
		a.Push()
		pass(50 * time.Millisecond)
		for range 5 {
			expect(t, "frames in a tenth of a second", len(b.take()), 1)
			pass(100 * time.Millisecond)
		}
	})
}

func TestPaceIsEvenAndCanChange(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		var mu sync.Mutex
		total, largest := 0, 0
		n.onRead.Store(new(func(size int) {
			mu.Lock()
			defer mu.Unlock()
			total, largest = total+size, max(largest, size)
		}))
		a.Pace(1, 1e6)
		a.SendBulk(1, make([]byte, MaxFrameBytes))
		for _, rate := range []int{1e6, 125e6, 1e7} {
			a.Pace(1, int64(rate))
			pass(5 * time.Millisecond)
			for range 10 {
				mu.Lock()
				total = 0
				mu.Unlock()
				pass(5 * time.Millisecond)
				mu.Lock()
				if want := rate / 200; total < want-largest || total > want+largest || largest > maxSliceBytes {
					t.Errorf("at %d bytes a second, 5 ms carried %d, in slices of up to %d", rate, total, largest)
				}
				mu.Unlock()
			}
		}
		a.Pace(1, 0)
		pass(time.Millisecond)
		expect(t, "frames once the limit is lifted", len(b.take()), 1)
	})
}

func TestANewConnectionIsAnnouncedOnceItCarriesFrames(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.losing[0].Store(true)
		pass(2 * time.Second)
		a.ups.Store(0)
		n.losing[0].Store(false)
		pass(2 * time.Second)
		expect(t, "hints of its own connection", a.ups.Load(), 1)
		b.Send(0, []byte("one"))
		b.Send(0, []byte("two"))
		expect(t, "after healing", a.heard(), "1:one 1:two")
		expect(t, "hints of both", a.ups.Load(), 2)
	})
}
