package sequencer

import (
	"bytes"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const corruptBatch = "sequencer: a batch has changed while it was queued, so this machine's memory is failing"

// propose appends an entry of some batches, whose bodies are in parts. It then makes the last check of those batches, which the
// entry's hash covers from now on. Nothing has been sent or written yet, so a crash keeps a corrupt operation out of the log.
func (s *Sequencer) propose(kind vsr.Kind, parts [][]byte, batches []forwardedBatch) *vsr.Entry {
	whole := parts
	if afters := s.aftersOf(batches); afters != nil {
		whole = slices.Concat([][]byte{afters}, parts)
	}
	entry := s.protocol.Propose(kind, whole...)
	body, intact := bytes.CutPrefix(entry.Body, s.aftersOf(batches))
	for i, part := range parts {
		if !intact || batches[i].Checksum.Syndrome(body[:len(part)]) != 0 || batches[i].AfterSyndrome() != 0 {
			panic(corruptBatch)
		}
		body = body[len(part):]
	}
	return entry
}

// aftersOf returns the bytes that precede some batches in an entry.
func (s *Sequencer) aftersOf(batches []forwardedBatch) []byte {
	if !slices.ContainsFunc(batches, func(p forwardedBatch) bool { return len(p.Afters) > 0 }) {
		return nil
	}
	var all ledger.Afters
	for i := range batches {
		for _, run := range batches[i].Afters {
			all = all.With(run)
		}
		if len(batches[i].Afters) == 0 {
			all = all.With(ledger.AfterRun{Count: batches[i].Count})
		}
	}
	return all.Encode()
}
