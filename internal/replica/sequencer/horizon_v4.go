package sequencer

import "github.com/ledgerlog/ledgerlog/internal/ledger"

// judgeHorizon is [Sequencer.judgeSince] before cluster version 5.
func (s *Sequencer) judgeHorizon(horizon ledger.Position) (retained, expired bool) {
	const sealBytes = 16 // any entry may end a segment, which adds this much to history
	if s.knowsSettings() && s.store.Retains(horizon, int64(s.pipeline.bytes+sealBytes*len(s.pipeline.entries)), s.protocol.HeadAge()) {
		return true, false
	}
	expired = s.store.DueToExpire(horizon)
	if expired {
		s.host.RenewHorizon() // so that the refusal names a better one
	}
	return false, expired
}
