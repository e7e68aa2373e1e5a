package h2

import (
	"time"
)

// KeepAlive sends a PING unless it has sent one within the interval. A handler calls it while its response
// has nothing to say, so that no balancer takes the connection for idle. KeepAlive never blocks.
func (c *Conn) KeepAlive(interval time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && time.Since(c.keptAliveAt) >= interval {
		c.keptAliveAt = time.Now()
		c.ping()
	}
}

func (c *Conn) ping() {
	must(c.framer.WritePing(false, [8]byte{}))
	c.flushLater()
}
