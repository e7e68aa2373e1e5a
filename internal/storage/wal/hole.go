package wal

import "github.com/ledgerlog/ledgerlog/internal/consensus/vsr"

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
