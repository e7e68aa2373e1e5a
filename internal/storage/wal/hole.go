package wal

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An ending is the last stranded frame, if nothing shows that any frame was written after it.
type ending struct {
	entry vsr.Point
	file  uint64
}

// noteEnding is called for each file once its frames have been applied. last is the file's last intact frame, if it has any.
func (r *replay) noteEnding(data []byte, number uint64, last frame) {
	if r.stranded == 0 {
		r.ending = ending{}
		return
	}
	var end int64
	if last.entry != nil {
		end = last.offset + int64(frameBytes(len(last.entry.Encoded())))
		endsWrite := r.recovered == filePosition{number, end} // a start has cut the mark off
		for range markedWrites(data[:min(end+writeMarkBytes, int64(len(data)))], number, end) {
			endsWrite = number != r.recovered.number || end >= r.recovered.offset
		}
		r.ending = ending{}
		if endsWrite {
			r.ending = ending{last.entry.Point, number}
		}
		end += frameAlignment
	}
	for range markedWrites(data, number, end) {
		r.ending = ending{}
	}
}

// hole returns what a disk that is about to lose its history knows of its log's end. Any sign of damage
// there rules the end out, although on a sound disk the same sign would pass for a torn write.
func (l *Log) hole(found *replay) vsr.Hole {
	end, state := found.ending, found.disk.HardState
	intact := end.entry.Beats(found.disk.Head()) && end.file >= l.control.state.newestFile && !l.lacksNewestFile(found)
	if !intact || !state.EverSeated || !state.LastingID {
		return vsr.Hole{}
	}
	return vsr.Hole{Ended: end.entry, Disk: state.Disk}
}

// LocateStranded follows the hash chain back from a log's old end, through the files of stranded entries, as far as it is intact.
// Call it once, and before any [Log.ReadStranded].
func (l *Log) LocateStranded(ended vsr.Point) (vsr.Stranded, error) {
	l.mu.Lock()
	names := slices.Clone(l.strandedFiles)
	l.mu.Unlock()
	byHash, reader := map[vsr.Hash]coveredFrame{}, new(replay)
	for _, name := range names {
		first, _, _ := strings.Cut(path.Base(name), "-")
		number, _ := parseName(first, "")
		file, err := openFile(l.fs, name, number)
		if err != nil {
			return vsr.Stranded{}, err
		}
		data, err := reader.read(file, file.size)
		if err := errors.Join(err, file.close()); err != nil {
			return vsr.Stranded{}, err
		}
		for f, err := range frames(data, number) {
			if err == nil {
				byHash[f.entry.Hash] = coveredFrame{location{file: file, offset: f.offset, size: len(f.entry.Encoded()), hash: f.entry.Hash}, f.entry.Parent}
			}
		}
	}
	var stranded vsr.Stranded
	for f, found := byHash[ended.Hash]; found; f, found = byHash[f.parent] {
		stranded = vsr.Stranded{First: ended.Index - vsr.Index(len(l.pastHole)), Parent: f.parent}
		l.pastHole = append(l.pastHole, f.location)
	}
	slices.Reverse(l.pastHole)
	l.firstPastHole = stranded.First
	return stranded, nil
}

// ReadStranded returns some of the entries that [Log.LocateStranded] has found, starting at an index.
// It fails if their file has since been given up.
func (l *Log) ReadStranded(from vsr.Index) ([]*vsr.Entry, error) {
	if from < l.firstPastHole || from >= l.firstPastHole+vsr.Index(len(l.pastHole)) {
		return nil, ErrTrimmed
	}
	locations := slices.Clone(span(l.pastHole[from-l.firstPastHole:]))
	if !slices.IsSortedFunc(locations, func(a, b location) int { return cmp.Compare(a.offset, b.offset) }) {
		locations = locations[:1] // entries were written twice, and the intact copies are of both times
	}
	file, err := openFile(l.fs, locations[0].file.name, locations[0].file.number)
	if err != nil {
		return nil, err
	}
	locations[0].file = file
	entries, err := readSpan(nil, locations)
	return entries, errors.Join(err, file.close())
}
