package memfs

import (
	"math/rand/v2"
	"slices"
)

// badSectors lists the sectors of a file that cannot be read, by their offsets in bytes.
// Copies of a disk share the list, so it is never changed in place.
type badSectors []int

// overlap reports whether any of the bytes in [from, to) is in a bad sector.
func (b badSectors) overlap(from, to int) bool {
	return from < to && slices.ContainsFunc(b, func(start int) bool { return from < start+SectorSize && start < to })
}

// without returns the bad sectors that do not lie wholly within [from, to).
func (b badSectors) without(from, to int) badSectors {
	return slices.DeleteFunc(slices.Clone(b), func(start int) bool { return from <= start && start+SectorSize <= to })
}

// MakeUnreadable gives a file a latent sector error: every read that touches the sector at
// this offset fails with EIO. As on a real drive, the error outlasts renames and power
// cuts, and ends when the whole sector is written again.
func (m *FS) MakeUnreadable(name string, offset int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.names[name].makeUnreadable(offset)
}

func (n *inode) makeUnreadable(offset int) {
	n.bad = append(slices.Clip(n.bad), offset&^(SectorSize-1))
}

// MakeAnyUnreadable is [FS.MakeUnreadable] for a sector that is chosen as [FS.Corrupt] chooses one.
func (m *FS) MakeAnyUnreadable(rng *rand.Rand, match func(name string) bool) (name string, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name, offset, ok := m.chooseByte(rng, match)
	if ok {
		m.names[name].makeUnreadable(offset)
	}
	return name, ok
}

// MakeAllReadable ends every sector error, and the sectors' old contents come back. A
// marginal sector or a loose cable can do that, which corruption never does.
func (m *FS) MakeAllReadable() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.names {
		n.bad = nil
	}
}
