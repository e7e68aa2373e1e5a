package h2

// grpc-go measures its link with a PING whenever a response arrives and no such probe is outstanding. Answered at
// once, the probes double the packets of a client that makes small calls, and tell it nothing. So a probe is
// answered only once the connection has carried enough for the size of its window to matter.
//
// No timer may answer it. Each answer brings the next probe, so a crowd that began together would probe in waves for ever,
// and a crowd that has been silent would probe just as its burst begins. Journal: journal/the-tail-of-a-crowd.md.

// probeBytes is a quarter of the smallest window.
const probeBytes = 16 << 10

// probePayload tells those probes from grpc-go's keepalives, which are answered at once.
var probePayload = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

type probe struct {
	waiting   bool // a probe awaits its answer
	sentBytes int  // of response bodies, since the last answer, up to probeBytes
}

func (c *Conn) onPing(payload [8]byte) {
	if payload != probePayload || c.probe.waiting {
		must(c.framer.WritePing(true, payload))
		return
	}
	c.probe.waiting = true
	c.countForProbe(0)
}

// countForProbe takes note of bytes of a response's body, and answers the probe if that is due.
func (c *Conn) countForProbe(bytes int) {
	p := &c.probe
	p.sentBytes = min(p.sentBytes+bytes, probeBytes)
	if p.waiting && p.sentBytes == probeBytes {
		*p = probe{}
		must(c.framer.WritePing(true, probePayload))
	}
}
