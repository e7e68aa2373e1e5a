package statemachine

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// Describe lists the operations and the settings of some entries for an operator, one a line. It may be called from any goroutine.
func (m *Machine) Describe(entries []*vsr.Entry) (text []byte) {
	accounts := m.snapshot.Load().accounts
	for _, e := range entries {
		if e.Kind == vsr.KindSettings {
			text = fmt.Appendf(text, "entry=%v time=%s kind=\"settings\" %s\n", e.Point, timeOf(e), describeSettings(e.Body))
			continue
		}
		var decoder ledger.LogDecoder
		for rest := e.Body; len(rest) > 0; {
			var op ledger.Op
			named, next, err := decoder.Decode(rest, &op)
			if err != nil {
				text = fmt.Appendf(text, "entry=%v unreadable=%x\n", e.Point, rest)
				break
			}
			rest = next
			text = fmt.Appendf(text, "entry=%v time=%s kind=%q id=%v %s\n",
				e.Point, timeOf(e), op.Kind, op.Scoped(), accounts.DescribeTerms(&op, named))
		}
	}
	return text
}

func timeOf(e *vsr.Entry) string { return time.Unix(0, e.Time).UTC().Format(time.RFC3339Nano) }

func describeSettings(body []byte) string {
	s, err := DecodeSettings(body)
	if err != nil {
		return fmt.Sprintf("unreadable=%x", body)
	}
	return fmt.Sprintf("version=%d retain_bytes=%d retain_age=%v max_accounts=%d encoded=%x", s.Version, s.RetainBytes, s.RetainAge, s.AccountLimit(), body)
}
