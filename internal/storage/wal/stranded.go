package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A frame is stranded if it is intact, but lies past a hole in the log. A power cut can leave a hole only in the
// last write, which was never acknowledged. So if the write with the hole is known to have been synced, the disk has
// forgotten what it may have acknowledged. A write was synced if a start has recovered it, or if a later write began.
// A later write shows by its first frame or by its mark, either of which may survive without the other.

const (
	// writeMarkBytes is the size of the mark that follows the last frame of each write. Earlier releases skip it as padding.
	writeMarkBytes = 8
	// sectorBytes is the most that a disk is sure to write whole or not at all.
	sectorBytes = 512
	// strandedSuffix ends the name of a file that is kept only for its stranded entries.
	strandedSuffix = ".stranded"
)

// remains describes what the files hold after the last frame that attached to the log.
type remains struct {
	stranded     int  // the number of intact frames
	strandedFile bool // one of those frames is the first of its file
	marks        int  // the number of write marks, each of which ends a write that the log lacks in whole or in part
	synced       bool // some write that the log lacks is known to have been synced
	// replacedBranch says that the frames follow no hole, but an entry that the checkpoint has replaced.
	// A crash came between the checkpoint's install and the reset of the log.
	replacedBranch bool
}

// lostSyncedWrite reports whether the log provably ends before a synced write does.
func (r remains) lostSyncedWrite() bool { return r.synced && !r.replacedBranch }

// examineRest looks for proof of a synced write in the part of a file that adds nothing to the log.
// data is the whole file, and end is where its last attached frame ends, or its start if no frame attached.
func (r *replay) examineRest(data []byte, end filePosition) {
	if end.number == r.recovered.number && end.offset < r.recovered.offset {
		r.synced = true
	}
	var rest, nextWrite int64
	if end.offset > 0 { // skip the mark of a write that is whole
		rest = end.offset + frameAlignment
		nextWrite = vfs.RoundUp(rest)
	}
	for start := range markedWrites(data, end.number, rest) {
		r.marks++
		r.synced = r.synced || r.marks > 1 || start > nextWrite
	}
}

// markedWrites yields where each write began whose mark lies at or after an offset, which must be aligned as a frame is.
func markedWrites(data []byte, number uint64, from int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		origin := unmix(binary.LittleEndian.Uint64(writeMark(number, 0)))
		for at := from; at+writeMarkBytes <= int64(len(data)); at += frameAlignment {
			start := unmix(binary.LittleEndian.Uint64(data[at:])) - origin
			if start < uint64(at) && start%vfs.BlockSize == 0 && !yield(int64(start)) {
				return
			}
		}
	}
}

// writeMark says at which offset, of the file with this number, a write began.
func writeMark(number uint64, start int64) []byte {
	return binary.LittleEndian.AppendUint64(nil, mix(^mix(number)+uint64(start)))
}

// hasMark reports whether any mark lies at or after an offset, as for markedWrites.
func hasMark(data []byte, number uint64, from int64) bool {
	for range markedWrites(data, number, from) {
		return true
	}
	return false
}

// beginsWrite reports whether a frame counts as the first of its write. data is the file's contents.
//
// Every write begins on a block, and about one in 256 of the other frames does. Only marks tell those apart. A file that has had
// a synced write and has no mark is an earlier release's. There the doubt costs the disk its history, and so loses no write.
func (r *replay) beginsWrite(f frame, data []byte, number uint64) bool {
	if f.offset%vfs.BlockSize != 0 {
		return false
	}
	if unmarked := number <= r.newestFile && !hasMark(data, number, 0); unmarked || f.offset == 0 {
		return true
	}
	followsWrite := hasMark(data[:f.offset], number, f.offset-vfs.BlockSize) || f.followsPadding(data, number)
	return followsWrite || bytes.Contains(data[f.offset:], writeMark(number, f.offset))
}

// followsPadding reports whether the frame of this entry's parent ends before this frame begins. The
// parent may be corrupt, as long as its hash and its size are there.
func (f frame) followsPadding(data []byte, number uint64) bool {
	hashAt := bytes.LastIndex(data[:f.offset], f.entry.Parent[:])
	at := hashAt - frameHeaderBytes
	if at < 0 || binary.LittleEndian.Uint64(data[at+8:]) != frameCheck(number, int64(at), f.entry.Parent) {
		return false
	}
	if _, _, err := vsr.DecodeEntry(data[hashAt:]); err != nil && (hashAt+len(f.entry.Parent))%sectorBytes == 0 {
		return false // the size is in the next sector, which a torn write may have missed
	}
	gap := f.offset - int64(at+frameBytes(vsr.StatedEntryBytes(data[hashAt:])))
	return gap > 0 && gap <= vfs.BlockSize
}

// WithoutHistory returns the hard state of a disk that knows that it has forgotten. The disk counts as blank until it is seated again.
func WithoutHistory(state vsr.HardState) vsr.HardState {
	if state.EverSeated {
		state.EverSeated, state.Vouched = false, false
		state.Disk, state.LastingID = 0, false // the id ends with the history
	}
	state.OriginalSeated, state.Hole = false, vsr.Hole{}
	return state
}

// holeAfterLoss returns the hole of a disk that has forgotten. A disk with an earlier hole has acknowledged nothing since.
func (l *Log) holeAfterLoss(found *replay) vsr.Hole { return cmp.Or(l.hole(found), found.disk.Hole) }

// admitLoss stores that the disk has no history, and then keeps the stranded entries, which may be the only copies.
// It must precede makeConsistent, which removes the evidence.
func (l *Log) admitLoss(found *replay) error {
	hole := l.holeAfterLoss(found)
	found.disk.HardState = WithoutHistory(found.disk.HardState)
	found.disk.Hole = hole
	state := l.control.state
	state.hardState = found.disk.HardState
	if err := l.control.ensureTwoCopies(state); err != nil {
		return err
	}
	if l.stranded == 0 {
		return l.recordLoss()
	}
	keep := l.filesOfLog()
	if keep > 0 {
		if err := l.copyAsStranded(l.files[keep-1]); err != nil {
			return err
		}
	}
	for len(l.files) > keep {
		file := l.files[keep]
		l.files = slices.Delete(l.files, keep, keep+1)
		if err := errors.Join(file.close(), l.keepAsStranded(file.name, file.number)); err != nil {
			return err
		}
	}
	return l.fs.SyncDir(dir)
}

// recordLoss leaves an empty file of stranded entries, unless the disk has no room. The offline tools report any such file.
func (l *Log) recordLoss() error {
	number := l.takeNumber()
	file, err := l.fs.Create(fileName(number, freeSuffix), vfs.Direct)
	if vfs.IsNoSpace(err) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Close(), l.keepAsStranded(fileName(number, freeSuffix), number), l.fs.SyncDir(dir))
}

// keepAsStranded renames a closed file. The name begins with the number to which the frames are tied.
// A fresh number follows, since one file may be damaged twice.
func (l *Log) keepAsStranded(name string, number uint64) error {
	kept := fileName(number, fmt.Sprintf("-%016d%s", l.takeNumber(), strandedSuffix))
	l.strandedFiles = append(l.strandedFiles, kept)
	return l.fs.Rename(name, kept)
}

// copyAsStranded copies the file that has the hole, unless the disk has no room.
func (l *Log) copyAsStranded(file *logFile) error {
	data, err := vfs.ReadFile(l.fs, file.name)
	if err != nil {
		return err
	}
	blocks := vfs.Aligned(vfs.RoundUp(len(data)))
	copy(blocks, data)
	// The copy is made as a free file, so that a crash or a full disk leaves nothing that is never reused.
	copied, err := l.takeFree(l.takeNumber())
	if err == nil {
		_, err = copied.WriteAt(blocks, 0)
		if err = errors.Join(err, copied.Sync(), copied.close()); err != nil {
			l.free = append(l.free, copied.name)
		}
	}
	if vfs.IsNoSpace(err) {
		return nil
	} else if err != nil {
		return err
	}
	return l.keepAsStranded(copied.name, file.number)
}

// freeStranded gives up the stranded entries, and lets their files be recycled.
func (l *Log) freeStranded() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free, l.strandedFiles = append(l.free, l.strandedFiles...), nil
}
