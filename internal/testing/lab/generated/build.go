package generated

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Options say what history [Build] makes.
type Options struct {
	Shape        recording.Shape // of the operations that the directory holds already
	MemoBytes    int
	TimeOrdered  bool  // see [recording.Filler]
	Bytes        int64 // of all history, including those operations
	SegmentBytes int64 // of each generated segment; zero for the log's own setting
	IndexMemory  int64 // bytes
	Stored       bool  // write ordinary files, which need no [FS]
}

// Build appends generated segments to the newest checkpoint of a data directory, and adds their ids to its id index.
// The directory must hold the first operations of the script, with every account open, and no entry after that checkpoint.
func Build(ctx context.Context, dir string, o Options) (*History, error) {
	disk, err := vfs.OS(dir)
	if err != nil {
		return nil, err
	}
	blobs, err := blob.Open(disk)
	if err != nil {
		return nil, err
	}
	defer blobs.Close()
	markers, err := checkpoint.Markers(disk)
	if err != nil {
		return nil, err
	}
	marker := markers[0]
	manifest, err := checkpoint.Read(blobs, marker.Manifest)
	if err != nil {
		return nil, err
	}
	settings, err := statemachine.DecodeSettings(manifest.Settings)
	if err != nil {
		return nil, err
	}
	for _, s := range manifest.Segments {
		o.Bytes -= s.Size
	}
	o.Shape.Filler = recording.Filler{First: uint64(manifest.End()) - 1, MemoBytes: o.MemoBytes, TimeOrdered: o.TimeOrdered}
	h, chunkBytes := newHistory(o.Shape, manifest.Base.Time, cmp.Or(o.SegmentBytes, settings.SegmentBytes), o.Bytes), int(settings.ChunkBytes)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.hashSegments(ctx, dir, chunkBytes, o.Stored) })
	group.Go(func() error {
		index, err := idindex.Open(disk, manifest.Base.Roster.Log, idindex.Options{MemoryBytes: o.IndexMemory})
		if err != nil {
			return err
		}
		return errors.Join(h.indexSegments(ctx, index), index.Close())
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}

	for _, s := range h.Segments {
		span := segment.Span{First: manifest.End(), Count: int(h.SegmentRecords()), Size: s.Ref.Size, LastAge: manifest.Base.Age}
		manifest.Segments = append(manifest.Segments, checkpoint.Segment{Span: span, Ref: s.Ref})
	}
	if marker.Manifest, err = blobs.Put(manifest.Encode(), chunkBytes); err != nil {
		return nil, err
	}
	return h, errors.Join(checkpoint.Mark(disk, marker), checkpoint.Sweep(disk, []checkpoint.Marker{marker}))
}

// eachSegment visits all segments in about their order, on several goroutines.
func (h *History) eachSegment(ctx context.Context, workers int, visit func(worker, number int) error) error {
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() error {
			for number := int(taken.Add(1)) - 1; number < len(h.Segments) && ctx.Err() == nil; number = int(taken.Add(1)) - 1 {
				if err := visit(worker, number); err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// hashSegments fills in h.Segments, and writes a file for each: a stub, or else the whole blob.
func (h *History) hashSegments(ctx context.Context, dir string, chunkBytes int, whole bool) error {
	buffers := make([][]byte, runtime.GOMAXPROCS(0))
	size := h.segmentBytes()
	return h.eachSegment(ctx, len(buffers), func(worker, number int) error {
		buffers[worker] = slices.Grow(buffers[worker], chunkBytes)
		s := &h.Segments[number]
		var table blob.Table
		var contents []byte
		for offset := int64(0); offset < size; offset += int64(chunkBytes) {
			chunk := buffers[worker][:min(int64(chunkBytes), size-offset)]
			h.read(number, chunk, offset)
			sum := sha256.Sum256(chunk)
			table, s.Checksums = append(table, sum[:]...), append(s.Checksums, crc32.Checksum(chunk, castagnoli))
			if whole {
				contents = append(contents, chunk...)
			} else {
				contents = append(contents, present)
			}
		}
		if whole {
			contents = pad(contents)
		}
		s.Ref = table.Ref(size, int32(chunkBytes))
		return os.WriteFile(filepath.Join(dir, s.Ref.Path()), append(contents, pad(table)...), 0o600)
	})
}

func pad(b []byte) []byte { return append(b, make([]byte, vfs.RoundUp(len(b))-len(b))...) }

// indexWorkers add segments faster than the index can compact them.
const indexWorkers = 8

// indexSegments adds every id to the index, and compacts the index as a rebuild would.
func (h *History) indexSegments(ctx context.Context, index *idindex.Index) error {
	index.MarkCheckpointed(h.firstOperation(len(h.Segments)) + 1)
	var added atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer added.Store(true)
		defer index.Settle()
		var ids [indexWorkers][][16]byte
		return h.eachSegment(ctx, indexWorkers, func(worker, number int) error {
			for index.Backlog().Crowded && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			ids[worker] = ids[worker][:0]
			for n := h.firstOperation(number); n < h.firstOperation(number+1); n++ {
				ids[worker] = append(ids[worker], h.script.ID(n))
			}
			return index.AddSegment(h.firstOperation(number)+1, ids[worker])
		})
	})
	group.Go(func() error {
		for ctx.Err() == nil && (!added.Load() || index.Due()) {
			if !index.Due() {
				time.Sleep(time.Millisecond)
			} else if err := index.Work(); err != nil {
				return err
			}
		}
		return context.Cause(ctx)
	})
	return group.Wait()
}
