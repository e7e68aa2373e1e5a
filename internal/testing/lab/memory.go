//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

// A MemoryRequest corrupts a replica's memory. It is exported only because net/rpc requires that.
type MemoryRequest struct {
	Target memfault.Target
	Seed   uint64
}

func (d *stepRun) corruptMemory(m *member) error {
	if err := m.canFail(); err != nil {
		return err
	}
	d.locked(func() { m.instance.divergencesDue = m.instance.status.Counters.Divergences + 1 })
	return m.instance.control.Call("Disk.CorruptMemory", MemoryRequest{d.Target, d.randomFor(m).Uint64()}, nil)
}

// comparableEntry returns the entry at which the checker should compare a replica's state with its
// peers'. It returns zero, for no comparison, from when the lab corrupts the replica's memory until
// the replica reports the repair.
func (c *cluster) comparableEntry(l *instance, s *status.Replica) uint64 {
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

func (s *memoryService) CorruptMemory(request MemoryRequest, _ *bool) error {
	store := s.store.Load()
	if store == nil {
		return errors.New("it has not opened its directory yet")
	}
	return new(memfault.Injector).Corrupt(store, request.Target, rand.New(rand.NewPCG(request.Seed, 0)))
}
