package health

import "github.com/ledgerlog/ledgerlog/internal/wire"

// walkVersion4 walks two flags that every beacon sets, because a build for cluster version 4 reads them. Without
// them it would not expect large pings from this replica, nor ask this replica to confirm its answers.
func (m *Beacon) walkVersion4(c *wire.Codec) {
	c.Bool(31, &m.ForVersion4)
	c.Bool(32, &m.ForVersion4)
}
