package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

// lossy returns a configuration whose sockets report that loss limits them while limited is set.
func lossy(limited *atomic.Bool) func(*Config) {
	var resent atomic.Int64
	return func(c *Config) {
		c.sample = func(*socket) (tcpSample, bool) {
			sample := tcpSample{sockets: 1, sentBytes: 100 * resent.Load(), resentBytes: resent.Add(1000)}
			if limited.Load() {
				sample.waiting = 1
			}
			return sample, true
		}
	}
}

// stripedPair returns two replicas, of which the first stripes its connections as far as it can.
func (n *network) stripedPair() (a, b *node) {
	var limited atomic.Bool
	limited.Store(true)
	a, b = n.start(0, lossy(&limited)), n.start(1)
	pass(4 * time.Second)
	a.takeDowns()
	b.takeDowns()
	for _, link := range a.Links() {
		expect(n.t, "sockets", link.Sockets, maxStripes)
		expect(n.t, "the limit", link.LimitedBy, status.LimitedByLoss)
	}
	expect(n.t, "links", len(a.Links()), 2)
	return a, b
}

func TestFramesKeepTheirOrderWhileStripesAreAdded(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		var limited atomic.Bool
		a, b := n.start(0, lossy(&limited)), n.start(1)
		pass(time.Second)
		a.takeDowns()
		ups := b.ups.Load()
		expect(t, "sockets before any limit", a.Links()[0].Sockets, 1)

		// One socket would need 20 s for these frames.
		n.rate.Store(100_000)
		limited.Store(true)
		rng, noise := rand.New(rand.NewPCG(1, 0)), make([]byte, 100_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		var sent [][]byte
		for total := 0; total < 2e6; total += len(sent[len(sent)-1]) {
			sent = append(sent, noise[rng.IntN(1000):][:1+rng.IntN(1<<rng.IntN(17))])
			a.Queue(1, sent[len(sent)-1])
			a.Push()
			pass(5 * time.Millisecond)
		}
		pass(2 * time.Second)
		got := b.take()
		expect(t, "frames", len(got), len(sent))
		for i, f := range got {
			expect(t, "an intact frame", bytes.Equal(f.frame, sent[i]), true)
		}
		got[0].reply([]byte("thanks"))
		pass(time.Second)
		expect(t, "the reply", a.heard(), "1:thanks")
		pass(5 * time.Second)
		expect(t, "outages", a.takeDowns()+b.takeDowns(), 0)
		expect(t, "new connections", b.ups.Load()-ups, 1) // the first frame announces the connection
	})
}

func TestStripesArePacedTogether(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.stripedPair()
		a.Pace(1, 1e6)
		for range 30 {
			a.SendBulk(1, make([]byte, 100_000))
		}
		pass(2050 * time.Millisecond)
		expect(t, "frames in two seconds", len(b.take()), 20)
	})
}

func TestALostStripeEndsItsConnectionAndANewOneIsMade(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.stripedPair()
		old := a.peer(1).dialled[protocolClass].Load()
		sockets := old.sockets()
		_ = sockets[7].Conn.Close()
		pass(time.Second)
		for _, s := range sockets {
			expect(t, "an old socket is closed", s.cause(nil) != nil, true)
		}
		a.Send(1, []byte("again"))
		expect(t, "heard", b.heard(), "0:again")
	})
}

func TestClosingSendsWhatStripesStillHold(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.stripedPair()
		n.rate.Store(100_000)
		a.Send(1, make([]byte, 100_000))
		a.Send(1, []byte("over"))
		check(t, a.Close())
		expect(t, "frames", len(b.take()), 2)
		expect(t, "outages", b.takeDowns(), 1)
	})
}

func TestAJoinerRefusesFragmentsThatNoSplitterSends(t *testing.T) {
	fragment := func(number uint64, size int) []byte {
		header := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(nil, number), uint16(size))
		return append(header, make([]byte, size)...)
	}
	for name, stream := range map[string][]byte{
		"too large": fragment(1, maxFragmentBytes+1),
		"repeated":  append(fragment(2, 1), fragment(2, 1)...),
	} {
		expect(t, name, errors.Is(newJoiner().receiveFrom(bytes.NewReader(stream)), errBadFragment), true)
	}
}

func TestOnlyALimitOfTCPItselfIsReported(t *testing.T) {
	const trip = 20 * time.Millisecond
	for name, c := range map[string]struct {
		waitingSamples int // in each review
		queue          time.Duration
		resentBytes    int64 // in each sample
		bufferLimited  time.Duration
		want           status.LinkLimit
	}{
		"random loss":                 {5, time.Millisecond, 3000, 0, status.LimitedByLoss},
		"loss that costs no rate":     {0, 0, 3000, 0, status.NoLimit},
		"a pause of BBR":              {3, 0, 3000, 0, status.NoLimit},
		"a full link":                 {5, 8 * time.Millisecond, 3000, 0, status.NoLimit},
		"slow start":                  {5, 0, 0, 0, status.NoLimit},
		"a small send buffer":         {0, 0, 0, sampleInterval * 3 / 4, status.LimitedByBuffers},
		"a buffer that a queue fills": {0, trip, 0, sampleInterval, status.NoLimit},
	} {
		var meter linkMeter
		sample := tcpSample{sockets: 1, roundTrip: trip + c.queue, minRoundTrip: trip}
		for i := range lastingReviews * reviewSamples {
			expect(t, name+", reported early", meter.report().LimitedBy, status.NoLimit)
			sample.sentBytes += 300_000
			sample.resentBytes += c.resentBytes
			sample.bufferLimited += c.bufferLimited
			sample.waiting = min(max(c.waitingSamples-i%reviewSamples, 0), 1)
			meter.observe(sample)
		}
		expect(t, name, meter.report().LimitedBy, c.want)
		expect(t, name+", lost in a thousand", int(meter.report().Loss*1000+0.5), int(c.resentBytes/300))
	}
}

// The path always shows a queue and loses packets. Each socket can carry 1 MB/s, up to the link's capacity.
func TestOnAQueuedPathStripesAreAddedOnlyWhileTheyHelp(t *testing.T) {
	for capacity, want := range map[int]int{1: 4, 3: 8, 6: 16, 100: maxStripes} {
		var meter linkMeter
		sample := tcpSample{sockets: 1, roundTrip: 30 * time.Millisecond, minRoundTrip: 20 * time.Millisecond}
		for range 100 * reviewSamples {
			sample.waiting = sample.sockets
			sample.sentBytes += int64(min(sample.sockets, capacity)) * 100_000
			sample.resentBytes += 1000
			reviewed := meter.observe(sample)
			if reviewed && meter.wantsStripes {
				sample.sockets = moreStripes(sample.sockets)
			}
		}
		expect(t, fmt.Sprintf("sockets on a link of %d MB/s", capacity), sample.sockets, want)
	}
}

// A busy host delays packets, so TCP resends some that then arrive twice. Data also waits, for the receiver's processor.
func TestPacketsThatWereOnlyLateAddNoStripes(t *testing.T) {
	var meter linkMeter
	sample := tcpSample{sockets: 1, waiting: 1, roundTrip: 200 * time.Microsecond, minRoundTrip: 20 * time.Microsecond}
	for range lastingReviews * reviewSamples {
		sample.sentBytes += 40e6
		sample.spuriousBytes = sample.resentBytes // the peer reports each duplicate a moment later
		sample.resentBytes += 20e3
		meter.observe(sample)
		expect(t, "wants stripes", meter.wantsStripes, false)
	}
	expect(t, "the loss", meter.report().Loss, 0)
}
