//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/memfault"
	"github.com/ledgerlog/ledgerlog/internal/storage"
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
	return m.life.control.Call("Disk.CorruptMemory", MemoryOrder{d.Target, d.randomFor(m).Uint64()}, nil)
}

// A memoryService runs in the replica's process.
type memoryService struct{ store atomic.Pointer[storage.Store] }

func (s *memoryService) CorruptMemory(order MemoryOrder, _ *bool) error {
	store := s.store.Load()
	if store == nil {
		return errors.New("it has not opened its directory yet")
	}
	return memfault.Corrupt(store, order.Target, rand.New(rand.NewPCG(order.Seed, 0)))
}
