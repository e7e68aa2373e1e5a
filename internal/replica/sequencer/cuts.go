package sequencer

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An entry with a cut costs a checkpoint, however small the entry is, and flow control counts only bytes. So while
// maxCutEntries such entries await execution, further batches wait, and then share one entry and its checkpoint.
const maxCutEntries = 2

// awaitsCuts reports whether the oldest batch should wait for earlier cuts.
func (s *Sequencer) awaitsCuts() bool {
	return s.pipeline.cutEntries >= maxCutEntries && s.queue[0].Kind == vsr.KindOperations
}

// countsAsCutEntry returns 1 for an entry whose cut would queue behind a checkpoint, and otherwise 0.
func (s *Sequencer) countsAsCutEntry(e *vsr.Entry) int {
	if e.Kind != vsr.KindOperations || !s.host.Stored().Checkpointing {
		return 0
	}
	var op ledger.Op
	for rest, err := e.Body, error(nil); len(rest) > 0 && err == nil; {
		if _, rest, err = ledger.DecodeLogged(rest, &op); op.Kind == ledger.Cut {
			return 1
		}
	}
	return 0
}
