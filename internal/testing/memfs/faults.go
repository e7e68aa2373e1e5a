package memfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
)

// SectorSize is the unit in which a power cut tears a write.
const SectorSize = 512

// Clone returns the disk as a new process would find it after this process was killed. All writes
// are visible, and those that were not synced are still not durable. The clone is not locked and
// has no injected failure. From then on, the two disks are independent.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := make(map[*inode]*inode, len(m.names))
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{data: n.data.clone(), born: n.born, removed: n.removed, unsynced: slices.Clone(n.unsynced), bad: n.bad}
			if n.cache != nil {
				copies[n].cache = new(n.cache.clone())
			}
		}
		return copies[n]
	}
	clone := m.emptyCopy()
	clone.used = m.used
	for name, n := range m.names {
		clone.names[name] = copyOf(n)
	}
	for name, n := range m.durable {
		clone.durable[name] = copyOf(n)
	}
	for _, c := range m.unsynced {
		clone.unsynced = append(clone.unsynced, nameChange{from: c.from, to: c.to, node: copyOf(c.node)})
	}
	return clone
}

func (m *FS) emptyCopy() *FS {
	return &FS{
		dirs:     maps.Clone(m.dirs),
		births:   m.births,
		names:    make(map[string]*inode, len(m.names)),
		durable:  make(map[string]*inode, len(m.names)),
		capacity: m.capacity,
		inodes:   m.inodes,
		ballast:  m.ballast,
	}
}

// Crash returns one of the disks that a power cut could leave, and does not change m. Everything
// that was synced survives. For what was not synced:
//   - each sector independently holds any version that it has had since the sync, or, rarely,
//     garbage where it was being written;
//   - a file has any size that it has had since the sync, or ends part-way through a write;
//   - any creation, removal or renaming may be lost, and then so are the later changes to the same
//     names.
func (m *FS) Crash(rng *rand.Rand) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := maps.Clone(m.durable)
	survives := drawOdds(rng)
	var lost []string
	for _, c := range m.unsynced {
		depends := func(name string) bool { return name != "" && slices.Contains(lost, name) }
		if depends(c.from) || depends(c.to) || rng.Float64() >= survives {
			lost = append(lost, c.from, c.to)
		} else {
			c.apply(names)
		}
	}
	crashed := m.emptyCopy()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		n := names[name].crash(rng)
		n.bad, n.born = names[name].bad, names[name].born
		crashed.names[name], crashed.durable[name] = n, n
		crashed.used += int64(n.data.size)
	}
	return crashed
}

// drawOdds returns the probability that each unsynced change survives. Losing everything and losing
// nothing are both common in real crashes, and would be rare with one fixed probability.
func drawOdds(rng *rand.Rand) float64 {
	odds := [...]float64{0, 0, 0.2, 0.5, 0.8, 0.97, 1, 1}
	return odds[rng.IntN(len(odds))]
}

// crash returns a copy of the file as a power cut could leave it.
func (n *inode) crash(rng *rand.Rand) *inode {
	if len(n.unsynced) == 0 {
		return &inode{data: n.data.clone()}
	}
	survives := drawOdds(rng)
	// Undo the changes from newest to oldest. A sector is settled once a change to it survives.
	extent := n.data.size
	for _, c := range n.unsynced {
		extent = max(extent, c.oldSize)
	}
	data := n.data.clone()
	data.resize(extent)
	settled := make([]bool, extent/SectorSize+1)
	size, sizeSettled := n.data.size, false
	var buffer [SectorSize]byte
	for _, c := range slices.Backward(n.unsynced) {
		kept := rng.Float64() < survives
		for from := c.from; from < c.to; from = (from/SectorSize + 1) * SectorSize {
			sector := from / SectorSize
			if settled[sector] {
				continue
			}
			part := buffer[:min(c.to, (sector+1)*SectorSize)-from]
			switch {
			case c.truncates && (kept || sizeSettled), !c.truncates && rng.Float64() < survives:
				settled[sector] = true
			case !c.truncates && survives > 0 && rng.IntN(32) == 0:
				settled[sector] = true
				scramble(rng, part)
				data.write(part, from)
			default:
				clear(part[copy(part, c.old[min(from-c.from, len(c.old)):]):])
				data.write(part, from)
			}
		}
		switch {
		case sizeSettled || size == c.oldSize:
		case kept:
			sizeSettled = true
		case !c.truncates && survives > 0 && rng.IntN(2) == 0:
			size, sizeSettled = c.oldSize+rng.IntN(size-c.oldSize), true
		default:
			size = c.oldSize
		}
	}
	data.resize(size)
	return &inode{data: data}
}

func scramble(rng *rand.Rand, b []byte) {
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
}

// Corrupt silently damages one sector of one non-empty file whose name matches, and returns that
// name. Usually it flips a bit, and otherwise it zeroes or scrambles the sector. A nil match
// accepts every name.
func (m *FS) Corrupt(rng *rand.Rand, match func(name string) bool) (name string, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name, at, ok := m.chooseByte(rng, match)
	if !ok {
		return "", false
	}
	n := m.names[name]
	from := at &^ (SectorSize - 1)
	sector := n.data.slice(from, from+SectorSize)
	before := bytes.Clone(sector)
	switch rng.IntN(8) {
	case 0:
		clear(sector)
	case 1:
		scramble(rng, sector)
	}
	if bytes.Equal(sector, before) {
		sector[at-from] ^= 1 << rng.IntN(8)
	}
	n.data.write(sector, from)
	return name, true
}

// chooseByte draws a file whose name matches, and an offset in that file.
func (m *FS) chooseByte(rng *rand.Rand, match func(name string) bool) (name string, at int, ok bool) {
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(m.names)), func(name string) bool {
		return m.names[name].data.size == 0 || match != nil && !match(name)
	})
	if len(candidates) == 0 {
		return "", 0, false
	}
	name = candidates[rng.IntN(len(candidates))]
	n := m.names[name]
	// Prefer a byte that is not zero. Padding and preallocated space are zeros, and corruption
	// there would test nothing.
	at = rng.IntN(n.data.size)
	for try := 0; try < 16 && n.data.slice(at, at+1)[0] == 0; try++ {
		at = rng.IntN(n.data.size)
	}
	return name, at, true
}
