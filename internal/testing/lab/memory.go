//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

// A MemoryOrder corrupts a replica's memory. It is exported only because net/rpc insists.
type MemoryOrder struct {
	Target memfault.Target
	Seed   uint64
}

func (d *deed) corruptMemory(m *member) error {
	if err := m.canFail(); err != nil {
		return err
	}
	d.locked(func() { m.life.divergencesDue = m.life.status.Counters.Divergences + 1 })
	return m.life.control.Call("Disk.CorruptMemory", MemoryOrder{d.Target, d.randomFor(m).Uint64()}, nil)
}

// comparableEntry returns the entry at which the checker is to compare a replica's state with the
// others'. That is none from when the lab corrupts its memory until it says that it is repaired.
func (c *cluster) comparableEntry(l *life, s *status.Replica) uint64 {
	var due int64
	c.locked(func() { due = l.divergencesDue })
	if s.Counters.Divergences < due || s.Counters.Divergences == due && s.Diverged {
		return 0
	}
	return s.Applied
}

// A memoryService runs in the replica's process.
type memoryService struct {
	store atomic.Pointer[statemachine.Machine]
}

func (s *memoryService) CorruptMemory(order MemoryOrder, _ *bool) error {
	store := s.store.Load()
	if store == nil {
		return errors.New("it has not opened its directory yet")
	}
	return memfault.Corrupt(store, order.Target, rand.New(rand.NewPCG(order.Seed, 0)))
}
