package h2

import "time"

// grpc-go measures its link with a PING whenever a response arrives and no such probe is outstanding. Answered at
// once, the probes double the packets of a client that makes small calls, and tell it nothing. So the
// answer waits, unless the connection has carried enough of late for the size of its window to matter.
const (
	probeBytes    = 16 << 10 // in one second: a quarter of the smallest window
	maxProbeDelay = 10 * time.Second
)

// probePayload tells those probes from grpc-go's keepalives, which are answered at once.
var probePayload = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

type probe struct {
	answer    *time.Timer // nil unless a probe awaits its answer
	sentBytes int         // of response bodies, in the second that began at since
	since     time.Time
	busyUntil time.Time // until when probes are answered at once
}

func (c *Conn) onPing(payload [8]byte) {
	if payload != probePayload || c.probe.answer != nil || time.Now().Before(c.probe.busyUntil) {
		must(c.framer.WritePing(true, payload))
		return
	}
	c.probe.answer = time.AfterFunc(maxProbeDelay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.answerProbe()
		c.flush()
	})
}

// countForProbe takes note of bytes of a response's body.
func (c *Conn) countForProbe(bytes int) {
	p, now := &c.probe, time.Now()
	if now.Sub(p.since) > time.Second {
		p.since, p.sentBytes = now, 0
	}
	p.sentBytes += bytes
	if p.sentBytes >= probeBytes {
		p.busyUntil = now.Add(maxProbeDelay)
		c.answerProbe()
	}
}

func (c *Conn) answerProbe() {
	if c.probe.answer == nil {
		return
	}
	c.probe.answer.Stop()
	c.probe.answer = nil
	if c.err == nil {
		must(c.framer.WritePing(true, probePayload))
	}
}
