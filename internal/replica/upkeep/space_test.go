package upkeep

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A growingLog is a protocol that accepts entries until it is told that the disk is full.
type growingLog struct {
	Protocol
	entries int64
	full    bool
}

const growingEntryBytes = 64 << 10

func (l *growingLog) After(vsr.Index) (entries, bytes int64) {
	return l.entries, l.entries * growingEntryBytes
}
func (l *growingLog) SetDiskFull(full bool) { l.full = full }

// A follower that catches up can take more than all its free space between two ticks.
func TestAFollowerStopsTakingEntriesBeforeTheNextTick(t *testing.T) {
	const freeBytes = 64 << 20
	log := new(growingLog)
	s := &Space{protocol: log}
	s.gauge.Measure(0, vfs.Space{FreeBytes: freeBytes}, headroom.Needs{MarginBytes: headroom.DefaultMarginBytes})
	for ; !log.full && log.entries*growingEntryBytes < freeBytes; s.OnLogWrite() {
		log.entries++
	}
	if cost := headroom.EntryCost(log.After(0)); cost > freeBytes || cost < freeBytes/2 {
		t.Errorf("with %d bytes free, the follower took entries that may need %d", freeBytes, cost)
	}
}
