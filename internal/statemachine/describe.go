package statemachine

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Describe lists the operations of some entries for an operator, one a line. It may be called from any goroutine.
func (m *Machine) Describe(entries []*vsr.Entry) (text []byte) {
	accounts := m.snapshot.Load().accounts
	for _, e := range entries {
		for rest := e.Body; len(rest) > 0; {
			var op ledger.Op
			named, next, err := ledger.DecodeLogged(rest, &op)
			if err != nil {
				text = fmt.Appendf(text, "entry=%v unreadable=%x\n", e.Point, rest)
				break
			}
			rest = next
			text = fmt.Appendf(text, "entry=%v time=%s kind=%q id=%v %s\n",
				e.Point, time.Unix(0, e.Time).UTC().Format(time.RFC3339Nano), op.Kind, op.ID, accounts.DescribeTerms(&op, named))
		}
	}
	return text
}
