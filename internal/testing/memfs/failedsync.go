package memfs

import "slices"

// CloneAfterFailedSync is [FS.Clone], except that if the first call that [FS.FailAfter] failed was the sync of
// a file, then that sync has failed as it does on Linux. The file's unsynced writes never reach the disk, but
// stay in the page cache and are marked clean. So reads still return them, and a later sync succeeds without
// storing them. They vanish at a power cut, or when the file is opened with [vfs.Recovering].
//
// Direct files are no exception, because a file system may ignore that mode.
func (m *FS) CloneAfterFailedSync() *FS {
	clone := m.Clone()
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, n := range m.names {
		if n == m.failedSync {
			clone.names[name].markClean()
		}
	}
	return clone
}

// markClean takes the unsynced writes off the disk, and leaves them in the cache.
func (n *inode) markClean() {
	n.cache = new(n.visible().clone())
	for _, c := range slices.Backward(n.unsynced) {
		if to := min(c.to, n.data.size); !c.truncates && c.from < to {
			old := make([]byte, to-c.from)
			copy(old, c.old)
			n.data.write(old, c.from)
		}
	}
	// The file's size is not in those pages, so a later sync still stores it.
	for i := range n.unsynced {
		if c := &n.unsynced[i]; !c.truncates {
			*c = dataChange{truncates: true, oldSize: c.oldSize}
		}
	}
}

// visible returns the bytes that a read sees.
func (n *inode) visible() *content {
	if n.cache != nil {
		return n.cache
	}
	return &n.data
}
