package node

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// ExecutesMostOfTheTime reports whether execution has been busy for over half of the last few milliseconds.
func (n *Node) ExecutesMostOfTheTime() bool {
	l := n.lanes[work.Apply]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mean > l.meanGap && (l.running > 0 || time.Since(l.endedAt) < longJob)
}
