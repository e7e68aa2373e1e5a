package rebuild

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// readAheadBytes is how much of the head of the queue is loaded from the spill file in advance.
const readAheadBytes = 8 << 20

// spillFileShare is the number by which the spilled bytes are divided, to give the size at which a spill file is ended.
// Space is freed a file at a time. A terabyte takes about 170 open files.
const spillFileShare = 16

// A stagingQueue is a first-in, first-out queue that spills to the disk. It holds pulled entries
// that the host can't take yet. The spill files are not durable. So a crash loses the staged log,
// and at worst the replica has to copy the changing part of one checkpoint's state again.
type stagingQueue struct {
	host           Host
	blobs          *blob.Store
	repairs        *repair.Recorder
	maxMemoryBytes int64 // Config.StageMemoryBytes

	list        []*stagedRange // in the log's order
	memoryBytes int64          // the size of the ranges that are in memory

	files         []*spillFile // those that hold a range which is not in memory, oldest first
	fileBytes     int64        // their total length, once the queued writes are done
	spillingBytes int          // the size of the ranges whose writes are queued, even for a file that has been dropped
}

// A stagedRange is one range of entries in a stagingQueue.
type stagedRange struct {
	first, last vsr.Index
	donor       vsr.Slot
	bytes       int          // the entries' encoded size
	endsLog     bool         // as in entryRange
	entries     []*vsr.Entry // nil while the range is only in the spill file
	file        *spillFile   // nil unless the range was spilled
	offset      int64        // where the range is in the spill file
	loading     bool         // a job has been started to read the range back
}

func newStagingQueue(config Config, host Host, blobs *blob.Store) stagingQueue {
	return stagingQueue{
		host: host, blobs: blobs, repairs: config.Repairs,
		maxMemoryBytes: config.StageMemoryBytes,
	}
}

func (q *stagingQueue) empty() bool { return len(q.list) == 0 }

// hasRoom reports whether another range may be pushed. The queue begins to spill only while it
// awaits an install. At other times, a host that has no room simply slows the pull down.
// unwrittenBytes is all the received data that waits for the disk.
func (q *stagingQueue) hasRoom(awaitsInstall bool, unwrittenBytes int) bool {
	if q.memoryBytes < q.maxMemoryBytes {
		return true
	}
	maySpill := awaitsInstall || len(q.files) > 0
	return maySpill && unwrittenBytes < maxUnwrittenBytes
}

// push adds a range whose entries have come. If memory is full, the range goes to the spill file.
func (q *stagingQueue) push(r entryRange) {
	staged := &stagedRange{first: r.first, last: r.last, donor: r.donor, bytes: r.bytes, endsLog: r.endsLog}
	q.list = append(q.list, staged)
	if q.memoryBytes < q.maxMemoryBytes {
		staged.entries = r.entries
		q.memoryBytes += int64(staged.bytes)
		return
	}
	file := q.fileToAppendTo()
	staged.file, staged.offset = file, file.bytes
	length := int64(vfs.RoundUp(staged.bytes))
	file.bytes += length
	file.ranges++
	q.fileBytes += length
	q.spillingBytes += staged.bytes
	q.host.Go(work.Receive, func() func() {
		err := file.write(staged.offset, r.entries)
		return func() {
			q.spillingBytes -= staged.bytes
			if err != nil {
				q.host.Fail(err)
			}
		}
	})
}

func (q *stagingQueue) fileToAppendTo() *spillFile {
	if len(q.files) == 0 || q.files[len(q.files)-1].bytes >= max(q.maxMemoryBytes, q.fileBytes/spillFileShare) {
		q.host.Probe("rebuild: staged the log on disk")
		q.files = append(q.files, &spillFile{blobs: q.blobs})
	}
	return q.files[len(q.files)-1]
}

// pop removes and returns the first range. It returns nil if the queue is empty, or if that
// range has yet to be read back from the spill file.
func (q *stagingQueue) pop() *stagedRange {
	q.readAhead()
	if q.empty() || q.list[0].entries == nil {
		return nil
	}
	first := q.list[0]
	q.list[0] = nil
	q.list = q.list[1:]
	q.memoryBytes -= int64(first.bytes)
	return first
}

// readAhead starts to load the spilled ranges that are near the head of the queue.
func (q *stagingQueue) readAhead() {
	for i, bytes := 0, 0; len(q.files) > 0 && i < len(q.list) && bytes < readAheadBytes; i++ {
		staged := q.list[i]
		bytes += staged.bytes
		if staged.entries == nil && !staged.loading {
			q.load(staged)
		}
	}
}

// load reads one range back from the spill file. If the file is corrupt, the whole queue is
// dropped, and the pull fetches the entries again.
func (q *stagingQueue) load(staged *stagedRange) {
	file := staged.file
	staged.loading = true
	q.host.Go(work.Receive, func() func() {
		entries, err := file.read(staged.offset, staged.bytes)
		return func() {
			switch {
			case !slices.Contains(q.files, file): // the queue was cleared meanwhile
			case err != nil && !isDamage(err):
				q.host.Fail(err)
			case err != nil:
				q.repairs.Record("spool", "dropped the log that was staged for a rebuild, which is fetched again")
				q.clear()
			default:
				staged.entries = entries
				q.memoryBytes += int64(staged.bytes)
				file.ranges--
				if file.ranges == 0 {
					q.dropFile(file)
				}
			}
		}
	})
}

// clear drops every range.
func (q *stagingQueue) clear() {
	for len(q.files) > 0 {
		q.dropFile(q.files[0])
	}
	q.list = nil
	q.memoryBytes = 0
}

func (q *stagingQueue) dropFile(file *spillFile) {
	q.host.Go(work.Receive, func() func() { file.close(); return nil })
	q.files = slices.DeleteFunc(q.files, func(each *spillFile) bool { return each == file })
	q.fileBytes -= file.bytes
}

// A spillFile is a scratch file of encoded entries, which the first write creates.
type spillFile struct {
	bytes  int64 // its length, once the queued writes are done
	ranges int   // how many ranges are only in this file

	// These, and the methods, belong to the Receive lane.
	blobs *blob.Store
	file  vfs.File
}

func (s *spillFile) write(offset int64, entries []*vsr.Entry) (err error) {
	if s.file == nil {
		if s.file, err = s.blobs.Scratch(); err != nil {
			return err
		}
	}
	b := vfs.Aligned(vfs.RoundUp(sizeOf(entries)))
	at := 0
	for _, e := range entries {
		at += copy(b[at:], e.Encoded())
	}
	_, err = s.file.WriteAt(b, offset)
	return err
}

func (s *spillFile) read(offset int64, bytes int) ([]*vsr.Entry, error) {
	if s.file == nil { // the write failed, and has already reported its error
		return nil, blob.ErrMissing
	}
	b := vfs.Aligned(vfs.RoundUp(bytes))
	if n, err := s.file.ReadAt(b, offset); n < len(b) {
		return nil, err
	}
	entries, err := vsr.DecodeEntries(b[:bytes])
	if errors.Is(err, vsr.ErrBadEntry) {
		return nil, blob.ErrDamaged
	}
	return entries, err
}

func (s *spillFile) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // the file has no name, and nothing in it is needed
	}
}
