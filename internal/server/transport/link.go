package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

const (
	// A connection's sockets are sampled at every sampleInterval, and judged after reviewSamples.
	sampleInterval = 100 * time.Millisecond
	reviewSamples  = 5
	// A review finds a limit only if data waited at this many of its samples. BBR's own pause, of
	// 200 ms in every 10 s, covers at most three.
	waitingSamples = 4
	// firstStripes is how many sockets a connection has once it is first found to be limited.
	// The number doubles at each later review that finds a limit.
	firstStripes = 4
	// Doubling the sockets has helped if it raised the rate by this factor. Under random loss it doubles the rate.
	helpfulGain = 1.25
	// lastingReviews in a row must find a limit before status reports it. By then the connection
	// has had time to reach maxStripes.
	lastingReviews = 6
	// lossMemory is about how long the reported share of lost packets looks back.
	lossMemory = 10 * time.Second
	// minLostBytes is what one lost packet has decayed to after lossMemory. A window that was
	// halved for that packet can take as long to recover.
	minLostBytes = 500
)

// A tcpSample is what the kernel says about one socket, or the sum for a connection's sockets.
type tcpSample struct {
	sockets int // how many sockets are summed
	waiting int // how many of them hold more data than their congestion window can send

	roundTrip    time.Duration // smoothed; the least among the sockets
	minRoundTrip time.Duration // the least in recent minutes

	// These are totals since the sockets were opened.
	sentBytes, resentBytes int64
	spuriousBytes          int64         // the part of resentBytes that the peer has reported as duplicates, and so was late and not lost
	bufferLimited          time.Duration // time spent with a full send buffer, and nothing left to send
}

func (s *tcpSample) add(other tcpSample) {
	if s.sockets == 0 {
		*s = other
		return
	}
	s.sockets += other.sockets
	s.waiting += other.waiting
	s.roundTrip = min(s.roundTrip, other.roundTrip)
	s.minRoundTrip = min(s.minRoundTrip, other.minRoundTrip)
	s.sentBytes += other.sentBytes
	s.resentBytes += other.resentBytes
	s.spuriousBytes += other.spuriousBytes
	s.bufferLimited += other.bufferLimited
}

// queued reports whether the round trip shows a queue on the path. The allowance is for delayed
// acknowledgements and busy processors.
func (s tcpSample) queued() bool {
	return s.roundTrip > s.minRoundTrip+s.minRoundTrip/8+time.Millisecond
}

// A linkMeter finds out whether TCP itself holds a connection below what its path could carry.
//
// As in TCP Veno, loss on a path without a queue is taken to be random, and more sockets cure it.
// Loss on a path with a queue may be congestion, which more sockets would only worsen. But jitter and
// other people's traffic look like a queue too. So there the meter tries more sockets, and goes on
// only while they help. It never reports such a path as limited, nor a peer that is slow to read.
type linkMeter struct {
	samples, waiting, queued int       // counts of the samples since the last review
	reviewed                 tcpSample // the sample at the last review

	limit      status.LinkLimit // what the last review found
	limitedRun int              // reviews in a row that found a limit

	wantsStripes bool    // the last review called for more sockets
	triedAtBytes float64 // delivered in the period of the last review that did

	resentBytes int64 // the total at the latest sample
	lostBytes   int64 // the total that has counted as lost

	recentSent, recentLost float64 // bytes, decaying over lossMemory
}

// countLoss adds to recentLost. It leaves out what TCP has resent only because a busy host delayed or reordered packets. More
// sockets would not cure that, and they cost processor time until the connection ends. The peer has until the next sample to report a duplicate.
func (m *linkMeter) countLoss(s tcpSample) {
	lost := max(m.resentBytes-s.spuriousBytes, m.lostBytes)
	m.recentLost += float64(lost - m.lostBytes)
	m.resentBytes, m.lostBytes = s.resentBytes, lost
}

// observe takes one sample, and reports whether it completed a review.
func (m *linkMeter) observe(s tcpSample) (reviewed bool) {
	m.samples++
	m.countLoss(s)
	if 2*s.waiting >= s.sockets {
		m.waiting++
	}
	if s.queued() {
		m.queued++
	}
	if m.samples < reviewSamples {
		return false
	}
	const period = reviewSamples * sampleInterval
	kept := 1 - period.Seconds()/lossMemory.Seconds()
	m.recentSent = kept * (m.recentSent + float64(s.sentBytes-m.reviewed.sentBytes))
	m.recentLost *= kept
	delivered := float64(s.sentBytes - s.resentBytes - (m.reviewed.sentBytes - m.reviewed.resentBytes))

	switch {
	case s.bufferLimited-m.reviewed.bufferLimited > time.Duration(s.sockets)*period/2:
		m.limit = status.LimitedByBuffers
	case m.waiting >= waitingSamples && m.recentLost >= minLostBytes:
		m.limit = status.LimitedByLoss
	default:
		m.limit = status.NoLimit
	}
	queued := 2*m.queued > m.samples
	helpedOrPathChanged := delivered > helpfulGain*m.triedAtBytes || delivered < m.triedAtBytes/2
	m.wantsStripes = m.limit != status.NoLimit && (!queued || helpedOrPathChanged)
	if m.wantsStripes {
		m.triedAtBytes = delivered
	}
	if queued {
		m.limit = status.NoLimit
	}
	m.limitedRun++
	if m.limit == status.NoLimit {
		m.limitedRun = 0
	}
	m.samples, m.waiting, m.queued = 0, 0, 0
	m.reviewed = s
	return true
}

// report describes the connection as of the last review.
func (m *linkMeter) report() status.Link {
	link := status.Link{
		Sockets: m.reviewed.sockets, SentBytes: m.reviewed.sentBytes, ResentBytes: m.reviewed.resentBytes,
		Loss: m.recentLost / max(m.recentSent, 1),
	}
	if m.limitedRun >= lastingReviews {
		link.LimitedBy = m.limit
	}
	return link
}

// moreStripes returns how many sockets a connection should have, if those that it has are too few.
func moreStripes(sockets int) int { return min(max(2*sockets, firstStripes), maxStripes) }

// watchLink measures a connection that this replica dialled, until the connection ends. It adds
// stripes while TCP limits the connection, and keeps the connection's report up to date.
func (t *Transport) watchLink(p *peer, c *connection) {
	var meter linkMeter
	var stripes sync.WaitGroup
	defer stripes.Wait()
	var sockets atomic.Int32 // in use or being dialled
	sockets.Store(1)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-c.socket.closed:
			return
		}
		var sum tcpSample
		all := c.sockets()
		for _, s := range all {
			sample, ok := t.config.sample(s)
			if !ok {
				return
			}
			sum.add(sample)
		}
		if !meter.observe(sum) {
			continue
		}
		link := meter.report()
		link.Framing = int(c.version)
		link.Peer, link.Traffic, link.CongestionControl = int(p.slot), c.class.String(), congestionControl(all[len(all)-1].raw)
		c.link.Store(&link)

		if !meter.wantsStripes || sum.sockets == maxStripes {
			continue
		}
		wanted := moreStripes(sum.sockets)
		t.config.Logger.Info("striping a connection over more sockets",
			"peer", p.slot, "class", c.class, "loss", fmt.Sprintf("%.2g%%", 100*link.Loss), "sockets", wanted)
		for int(sockets.Load()) < wanted {
			sockets.Add(1)
			stripes.Go(func() {
				defer sockets.Add(-1)
				t.dialStripe(p, c)
			})
		}
	}
}

// Links describes the connections that this replica has dialled, other than the urgent ones.
func (t *Transport) Links() (links []status.Link) {
	for _, p := range t.peers {
		if p == nil {
			continue
		}
		for class := range numClasses {
			c := p.dialled[class].Load()
			if c != nil && c.link.Load() != nil {
				links = append(links, *c.link.Load())
			}
		}
	}
	return links
}
