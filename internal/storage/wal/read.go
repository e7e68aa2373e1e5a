package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// maxReadEntries bounds a read of tiny entries, each of which may cost a block.
	maxReadEntries = 4096
	// spanBytes bounds one disk read, unless a single entry is larger.
	spanBytes = 1 << 20
)

// Read returns durable entries from this index on: at least one if the log
// reaches that far, and more while they fit in maxBytes. It stops short of a
// damaged entry, and gives [ErrDamaged] only if that is the first.
func (l *Log) Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error) {
	places, err := l.locate(from, maxBytes)
	if len(places) == 0 {
		return nil, err
	}
	entries := make([]*vsr.Entry, 0, len(places))
	for len(entries) < len(places) && err == nil {
		entries, err = readSpan(entries, span(places[len(entries):]))
	}
	if err == nil {
		return entries, nil
	}
	// No lock was held, so the file may have been closed or reused meanwhile.
	if l.gone(places[len(entries)].file) {
		err = ErrTrimmed
	} else if !errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("wal: %w", err)
	}
	if len(entries) > 0 {
		return entries, nil
	}
	return nil, err
}

func (l *Log) locate(from vsr.Index, maxBytes int) ([]place, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from < l.first {
		return nil, ErrTrimmed
	}
	if from >= l.next() {
		return nil, nil
	}
	places := l.places[from-l.first:]
	n, total := 1, places[0].size
	for n < min(len(places), maxReadEntries) && total+places[n].size <= maxBytes {
		n, total = n+1, total+places[n].size
	}
	return slices.Clone(places[:n]), nil
}

func (l *Log) gone(file *logFile) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.Contains(l.files, file)
}

// span returns the leading places that one disk read can cover.
func span(places []place) []place {
	first, n := places[0], 1
	for n < len(places) && places[n].file == first.file && places[n].end()-first.offset <= spanBytes {
		n++
	}
	return places[:n]
}

// spanBuffers hold blocks on their way from the disk. Entries are copied out,
// so that a small one doesn't keep its padding and its neighbours alive.
var spanBuffers = sync.Pool{New: func() any { return new([]byte) }}

func readSpan(entries []*vsr.Entry, places []place) ([]*vsr.Entry, error) {
	start := places[0].offset &^ (vfs.BlockSize - 1)
	size := int(vfs.RoundUp(places[len(places)-1].end()) - start)
	buffer := spanBuffers.Get().(*[]byte)
	defer spanBuffers.Put(buffer)
	if len(*buffer) < size {
		*buffer = vfs.Aligned(size)
	}
	n, err := places[0].file.ReadAt((*buffer)[:size], start)
	if err != nil && !errors.Is(err, io.EOF) {
		return entries, err
	}
	for _, p := range places {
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
