package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The disk is the limit here: execution does all that it may between two steps of Flush.
func TestExecutionGoesOnWhileASlowDiskWritesACheckpoint(t *testing.T) {
	const parts, partAccounts, memory = 40, 64, 1 << 20
	settings := Settings{SegmentBytes: 4 << 10, CheckpointBytes: 2 * memory, ChunkBytes: partAccounts}
	s, log := open(t, memfs.New(), Options{MemoryBytes: memory}), chain{}
	applyAll(t, s, log.next(vsr.KindFounding, settings.Encode()))
	for n := range uint64(parts * partAccounts) {
		applyAll(t, s, log.operations(opening(n)))
	}
	var waiting *vsr.Entry
	var idleSteps, checkpoints int
	for n, last := uint64(parts*partAccounts), s.State().Checkpoint; checkpoints < 2; idleSteps++ {
		for ; ; n, waiting, idleSteps = n+1, nil, 0 {
			if op := transfer(n, 0, 1); waiting == nil {
				op.Memo = make([]byte, ledger.MaxMemoBytes)
				waiting = log.operations(op)
			}
			done, _, err := s.Apply([]*vsr.Entry{waiting}, false)
			check(t, err)
			if done == 0 {
				break
			}
		}
		if idleSteps > parts/2 || s.store.Status().UnwrittenBytes > memory*5/8 {
			t.Fatalf("execution has waited for %d steps, with %d bytes unwritten", idleSteps, s.store.Status().UnwrittenBytes)
		}
		check(t, s.Flush())
		check(t, s.Compact())
		if now := s.State().Checkpoint; now != last {
			last, checkpoints = now, checkpoints+1
		}
	}
}
