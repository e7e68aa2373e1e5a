package sim

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// loseRecallsOf keeps any recall from overtaking a write that a rule holds. The primary would
// otherwise ignore that write on its release, and the script would test no late copy.
func (s *script) loseRecallsOf(r *rule) {
	s.intercept(func(p *packet) bool {
		recall, ok := p.message.(gateway.Forward)
		return ok && recall.IsRecall() && slices.ContainsFunc(r.held, func(held *packet) bool {
			write, ok := held.message.(gateway.Forward)
			return ok && write.Attempt == recall.Attempt
		})
	})
}
