package statemachine

import (
	"encoding/binary"
	"math/bits"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A runningHash is the checksum by which replicas detect divergence. It covers every entry's hash,
// every record and receipt, the hash of all accounts, and the schedule of checkpoints.
// Each step is one-to-one in both the hash and the word, so a single wrong word changes all later
// values. It guards against bugs and failing memory, but not against an attacker.
type runningHash uint64

func (h *runningHash) add(word uint64) {
	*h = runningHash(bits.RotateLeft64((uint64(*h)^word)*0x9e3779b97f4a7c15, 29))
}

// addAnswer takes in every field of a receipt but its check word.
func (h *runningHash) addAnswer(r *ledger.Receipt) {
	word := uint64(r.Position)<<8 | uint64(r.Outcome)
	if r.Duplicate {
		word = ^word
	}
	declined := binary.LittleEndian.Uint64(r.DeclinedAccount[:8]) + 3*binary.LittleEndian.Uint64(r.DeclinedAccount[8:])
	h.add(word + (uint64(r.Time)+5*declined)*0xbf58476d1ce4e5b9)
}
