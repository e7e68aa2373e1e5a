package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A stamp is a rollback detector for a backup that is written over the files in place. It is a small file that is
// made anew about once a second while the log grows, off the commit path. It holds its own birth time, and how far the
// disk had got. A backup reads the files one by one, in any order, so there are two cases:
//
//   - The backup has an earlier stamp than the last. The restore puts that stamp's contents in a later stamp's file.
//   - The backup has the last stamp, or the restore leaves that stamp alone. An older log or hard state falls short of it.
//
// The name never changes, and exists from a replica's start, so no backup's listing misses the file.
//
// A stamp only adds safety. One that is missing or corrupt proves nothing. No crash makes a stamp untrue: it names only
// what is already durable, and its contents are durable before the file has its name.
type stamp struct {
	born    int64         // the file's birth time
	dirBorn int64         // that of the log's directory; a move keeps neither birth time
	reached vsr.Watermark // without its generation
}

const (
	stampName     = dir + "/stamp"
	nextStampName = stampName + ".new"
)

// Stamp durably replaces a directory's stamp, and so exposes every backup that is later written over that directory
// and lacks what the mark names. The zero mark, of a replica that has none yet, stands for the last stamp's.
// Stamp may run concurrently with an open log's methods, but not with itself.
func Stamp(disk vfs.FS, mark vsr.Watermark) error {
	if mark == (vsr.Watermark{}) {
		last, err := Stamped(disk)
		if err != nil {
			return err
		}
		mark = last
	}
	err := makeStamp(disk, mark)
	// The log recycles its files, and so may go on without a free inode. A stamp that stayed would then
	// pass when it is written back, whereas a restore gives a missing one another birth time.
	if vfs.IsNoSpace(err) && removeStamp(disk) == nil {
		return makeStamp(disk, mark)
	}
	return err
}

func makeStamp(disk vfs.FS, mark vsr.Watermark) error {
	file, err := disk.Create(nextStampName, vfs.Cached)
	if err != nil {
		return err
	}
	next, err := stampOf(disk, nextStampName)
	if err == nil {
		next.reached = mark
		_, err = file.WriteAt(next.encode(), 0)
	}
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return replaceStamp(disk, next)
}

// replaceStamp durably gives the next stamp its name. A backup that has a hard link to the last stamp would keep that
// file true, and could link it back. So such a file gets the next stamp's contents, which do not match its birth time.
func replaceStamp(disk vfs.FS, next stamp) error {
	last, openErr := disk.Open(stampName, vfs.Cached)
	if openErr == nil {
		defer last.Close()
	}
	if err := disk.Rename(nextStampName, stampName); err != nil {
		return err
	}
	if err := disk.SyncDir(dir); err != nil || openErr != nil || last.Deleted() {
		return err
	}
	if _, err := last.WriteAt(next.encode(), 0); err != nil {
		return err
	}
	return last.Sync()
}

// Overwritten reports whether a backup's stamp has been written over a later one, since a replica last ran on a directory.
func Overwritten(disk vfs.FS) (bool, error) {
	stored, intact, err := readStamp(disk)
	if !intact {
		return false, err
	}
	present, err := stampOf(disk, stampName)
	return err == nil && stored.dirBorn == present.dirBorn && differ(stored.born, present.born), err
}

// Stamped returns how far a directory's stamp says that the disk had got. It returns the zero mark if there is no intact stamp.
func Stamped(disk vfs.FS) (vsr.Watermark, error) {
	stored, _, err := readStamp(disk)
	return stored.reached, err
}

// compareWithStamp takes the history from a disk that falls short of its stamp, and any hole whose mending would give that back.
// Such a disk need not be a copy, since its last write may be damaged. compareWithStamp follows the log's replay, and writes nothing.
func (l *Log) compareWithStamp(found *replay) error {
	mark, err := Stamped(l.fs)
	disk := &found.disk
	if err != nil || mark.Log != disk.NamedLog() { // a salvage begins another log
		return err
	}
	hole := disk.Hole
	if l.forgot {
		hole = l.holeAfterLoss(found)
	}
	lacksCommits := disk.Head().Index < mark.Stored.Index || disk.LacksCommitsOf(mark)
	if hole != (vsr.Hole{}) {
		lacksCommits = mark.Stored.Beats(hole.Ended)
	}
	if !lacksCommits && disk.View >= mark.View {
		return nil
	}
	// A disk without history may next be seated in an earlier view, or in a log that has lost those commits.
	l.control.stampIsSpent = true
	if hole == (vsr.Hole{}) && (!disk.HadHistory() || l.forgot) {
		return nil
	}
	disk.HardState, disk.WentBack = WithoutHistory(disk.HardState), true
	l.control.state.hardState = disk.HardState
	return nil
}

// removeStamp durably removes a stamp whose evidence is no longer needed.
func removeStamp(disk vfs.FS) error {
	if err := disk.Remove(stampName); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

// stampOf returns the birth times that a file must hold to be a true stamp.
func stampOf(disk vfs.FS, name string) (stamp, error) {
	fileID, fileErr := disk.Identify(name)
	dirID, dirErr := disk.Identify(dir)
	return stamp{born: fileID.Born, dirBorn: dirID.Born}, errors.Join(fileErr, dirErr)
}

// encode returns a checksum, and then the fields.
func (s stamp) encode() []byte {
	b, at := make([]byte, 8), s.reached.Stored
	for _, field := range [...]uint64{uint64(s.born), uint64(s.dirBorn), uint64(s.reached.View), uint64(at.Index), uint64(at.View)} {
		b = binary.LittleEndian.AppendUint64(b, field)
	}
	b = append(append(b, at.Hash[:]...), s.reached.Log[:]...)
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return b
}

// readStamp returns the zero stamp unless the file is intact.
func readStamp(disk vfs.FS) (s stamp, intact bool, _ error) {
	data, err := vfs.ReadFile(disk, stampName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stamp{}, false, err
	}
	r := wire.NewReader(data)
	if sum := r.Uint64(); r.Err() != nil || sum != xxh3.Hash(data[8:]) {
		return stamp{}, false, nil
	}
	s.born, s.dirBorn, s.reached.View = int64(r.Uint64()), int64(r.Uint64()), vsr.View(r.Uint64())
	s.reached.Stored = vsr.Point{Index: vsr.Index(r.Uint64()), View: vsr.View(r.Uint64())}
	r.Fill(s.reached.Stored.Hash[:])
	r.Fill(s.reached.Log[:])
	return s, r.Err() == nil, nil
}
