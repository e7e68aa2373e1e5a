package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	// maxReadEntries bounds a read of tiny entries, each of which may cost a block.
	maxReadEntries = 4096
	// spanBytes bounds one disk read, unless a single entry is larger.
	spanBytes = 1 << 20
)

// Read returns durable entries, starting at this index. It returns at least one if the log reaches
// that far, and more while they fit in maxBytes. It stops before a damaged entry, and returns
// [ErrDamaged] only if the first entry is damaged.
func (l *Log) Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error) {
	if err := l.scanSkippedFor(from); err != nil {
		return nil, err
	}
	locations, err := l.locate(from, maxBytes)
	if len(locations) == 0 {
		return nil, err
	}
	entries := make([]*vsr.Entry, 0, len(locations))
	for len(entries) < len(locations) && err == nil {
		entries, err = readSpan(entries, span(locations[len(entries):]))
	}
	if err == nil {
		return entries, nil
	}
	// No lock was held, so the file may have been closed or reused meanwhile.
	if l.isRetired(locations[len(entries)].file) {
		err = ErrTrimmed
	} else if !errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("wal: %w", err)
	}
	if len(entries) > 0 {
		return entries, nil
	}
	return nil, err
}

// locate returns a copy of the locations of the entries that a Read should return.
func (l *Log) locate(from vsr.Index, maxBytes int) ([]location, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from < l.first {
		return nil, ErrTrimmed
	}
	if from >= l.next() {
		return nil, nil
	}
	locations := l.locations[from-l.first:]
	n, total := 1, locations[0].size
	for n < min(len(locations), maxReadEntries) && total+locations[n].size <= maxBytes {
		n, total = n+1, total+locations[n].size
	}
	return slices.Clone(locations[:n]), nil
}

// isRetired reports whether a file is no longer in use.
func (l *Log) isRetired(file *logFile) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.Contains(l.files, file)
}

// span returns the leading locations that one disk read can cover.
func span(locations []location) []location {
	first, n := locations[0], 1
	for n < len(locations) && locations[n].file == first.file && locations[n].end()-first.offset <= spanBytes {
		n++
	}
	return locations[:n]
}

// spanBuffers is a pool of aligned read buffers. Entries are copied out of them, so that a small
// entry does not keep a whole buffer alive.
var spanBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readSpan reads some locations in one file with one disk read, verifies their entries, and appends
// those to entries.
func readSpan(entries []*vsr.Entry, locations []location) ([]*vsr.Entry, error) {
	start := locations[0].offset &^ (vfs.BlockSize - 1)
	size := int(vfs.RoundUp(locations[len(locations)-1].end()) - start)
	buffer := spanBuffers.Get().(*[]byte)
	defer spanBuffers.Put(buffer)
	if len(*buffer) < size {
		*buffer = vfs.Aligned(size)
	}
	n, err := locations[0].file.ReadAt((*buffer)[:size], start)
	if err != nil && !errors.Is(err, io.EOF) {
		return entries, err
	}
	for _, p := range locations {
		at := int(p.offset-start) + frameHeaderBytes
		if at+p.size > n {
			return entries, ErrDamaged
		}
		e, _, err := vsr.DecodeEntry(bytes.Clone((*buffer)[at : at+p.size]))
		if err != nil || e.Hash != p.hash {
			return entries, ErrDamaged
		}
		entries = append(entries, e)
	}
	return entries, nil
}
