package format1

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// The write-ahead log is numbered files of frames, with padding and stale data between the frames.
//
//	frame: a tag made from the file's number, a seal, an entry
//	entry: hash, length, kind, index, view, commit number, time, parent's hash, [roster], body
const (
	frameHeaderBytes = 16
	hashBytes        = len(vsr.Hash{})
	blockBytes       = 4096
)

// A frame says where an entry is.
type frame struct {
	file   string
	offset int
	point  vsr.Point
}

// An entry has the fields of a [vsr.Entry], whose kinds have kept their numbers, but is not sealed.
type entry struct {
	vsr.Entry
	roster []byte
	size   int // of its encoding, in bytes
}

// decodeEntry decodes the entry at the front of b, if that is intact.
func decodeEntry(b []byte) (e entry, ok bool) {
	const rosterBytes = 16 + 7*8
	r := wire.NewReader(b)
	r.Fill(e.Hash[:])
	e.size = int(r.Uint32())
	if e.size < hashBytes+4 || e.size > len(b) || xxh3.Hash128(b[hashBytes:e.size]).Bytes() != e.Hash {
		return e, false
	}
	r = wire.NewReader(b[hashBytes+4 : e.size])
	e.Kind, e.Index, e.View = vsr.Kind(r.Byte()), vsr.Index(r.Uint64()), vsr.View(r.Uint64())
	e.Commit, e.Time = vsr.Index(r.Uint64()), int64(r.Uint64())
	r.Fill(e.Parent[:])
	if e.Kind.SetsRoster() {
		e.roster = r.Take(rosterBytes)
	}
	e.Body = r.Take(r.Len())
	return e, r.Err() == nil
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// eachFrame visits the intact frames of the file with a number.
func eachFrame(data []byte, number uint64, visit func(offset int, e *entry)) {
	tag := binary.LittleEndian.AppendUint64(nil, mix(number)<<8|0xd7)
	for at := 0; ; at++ {
		skip := bytes.Index(data[at:], tag)
		at += skip
		if skip < 0 || len(data)-at < frameHeaderBytes {
			return
		}
		e, ok := decodeEntry(data[at+frameHeaderBytes:])
		seal := mix(mix(number)+uint64(at)) ^ binary.LittleEndian.Uint64(e.Hash[:])
		if ok && binary.LittleEndian.Uint64(data[at+8:]) == seal {
			visit(at+frameHeaderBytes, &e)
			at += e.size
		}
	}
}

// readControl returns the lowest number of a file that belongs to the log.
func (d *Dir) readControl() (firstFile uint64, err error) {
	const name, recordBytes = "wal/promise", 4*8 + 1
	data, err := fs.ReadFile(d.files, name)
	if err != nil {
		return 0, err
	}
	latest, everSeated := uint64(0), false
	for at := 0; at+recordBytes <= len(data); at += blockBytes {
		r := wire.NewReader(data[at : at+recordBytes])
		checksum, version, first, _, seated := r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64(), r.Bool()
		if checksum == xxh3.Hash(data[at+8:at+recordBytes]) && version > latest {
			latest, firstFile, everSeated = version, first, seated
		}
	}
	if !everSeated {
		return 0, errors.New("its replica has never voted with this disk, or " + name + " is corrupt")
	}
	return firstFile, nil
}

// readLog finds the entries after the checkpoint. An entry replaces whatever was written earlier at its index or above.
func (d *Dir) readLog() error {
	firstFile, err := d.readControl()
	if err != nil {
		return err
	}
	files, err := fs.ReadDir(d.files, "wal")
	if err != nil {
		return err
	}
	base := d.Checkpoint.Base.Point
	d.frames = []frame{{point: base}}
	committed := base.Index
	var damage error
	for _, file := range files {
		name := "wal/" + file.Name()
		number, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), ".log"), 10, 64)
		if err != nil || number < firstFile {
			continue
		}
		data, err := fs.ReadFile(d.files, name)
		if err != nil {
			return err
		}
		eachFrame(data, number, func(offset int, e *entry) {
			switch at := e.Index - base.Index; {
			case e.Index <= base.Index:
				d.frames, committed, damage = d.frames[:1], base.Index, nil
			case e.Index <= committed: // a second copy
			case at <= vsr.Index(len(d.frames)) && e.Follows(d.frames[at-1].point):
				d.frames, committed = append(d.frames[:at], frame{name, offset, e.Point}), max(committed, e.Commit)
				if e.Index == 1 {
					d.FirstTime = e.Time
				}
				if e.roster != nil {
					d.readRoster(wire.NewReader(e.roster))
				}
			case damage == nil:
				damage = fmt.Errorf("its log is torn or corrupt after entry %v: entry %v, at byte %d of %s, does not follow",
					d.frames[len(d.frames)-1].point, e.Point, offset, name)
			}
		})
	}
	d.Head, d.frames = d.frames[len(d.frames)-1].point, d.frames[1:]
	return damage
}

// A Step is what one entry did.
type Step struct {
	Time       int64                 // in Unix nanoseconds
	Operations []byte                // as the log has them, or nil
	Settings   statemachine.Settings // those in force after the entry
	Checkpoint bool                  // a checkpoint fell on the entry, and so history may have expired
}

// Replay visits each entry after the checkpoint. It holds one file of the log in memory at a time.
func (d *Dir) Replay(visit func(Step) error) error {
	s := schedule{settings: d.Settings, checkpointTime: d.Checkpoint.Base.Time}
	var data []byte
	for i, f := range d.frames {
		var err error
		if i == 0 || f.file != d.frames[i-1].file {
			if data, err = fs.ReadFile(d.files, f.file); err != nil {
				return err
			}
		}
		e, ok := decodeEntry(data[min(f.offset, len(data)):])
		if !ok || e.Point != f.point {
			return fmt.Errorf("entry %v, in %s, has changed since it was first read", f.point, f.file)
		}
		step, err := s.advance(&e)
		if err != nil {
			return fmt.Errorf("entry %v, in %s: %w", f.point, f.file, err)
		}
		if err := visit(step); err != nil {
			return err
		}
	}
	return nil
}

// A schedule is that release's rule for the entries on which checkpoints fall. An id was new again once a
// checkpoint had expired its record, so the outcomes of later entries depend on the rule.
type schedule struct {
	settings       statemachine.Settings
	checkpointTime int64 // of the latest checkpoint, in Unix nanoseconds
	entryBytes     int64 // counted since that checkpoint
}

func (s *schedule) advance(e *entry) (Step, error) {
	const shortFormSavingBytes = 26
	step, cost, before := Step{Time: e.Time}, int64(e.size), s.settings
	switch e.Kind {
	case vsr.KindOperations:
		step.Operations = e.Body
		for _, encoded := range ledger.Split(e.Body) {
			if named, _, _ := ledger.DecodeLogged(encoded, new(ledger.Op)); named.Known() {
				cost += shortFormSavingBytes
			}
		}
	case vsr.KindSettings, vsr.KindFounding:
		change, err := decodeSettings(e.Body)
		if err != nil {
			return step, err
		}
		if change.SegmentBytes != 0 { // otherwise the entry sets only the limit on accounts
			s.settings = change
		}
		s.settings.MaxAccounts = cmp.Or(change.MaxAccounts, before.MaxAccounts)
	default:
	}
	if e.Index == 1 {
		s.checkpointTime = e.Time
	}
	s.entryBytes += max(cost, min(blockBytes, before.CheckpointBytes/blockBytes))
	aged := before.RetainAge > 0 && e.Time-s.checkpointTime >= int64(before.RetainAge)
	requested := e.Kind == vsr.KindCheckpoint || e.Kind == vsr.KindSettings
	step.Settings, step.Checkpoint = s.settings, aged || requested || s.entryBytes >= before.CheckpointBytes
	if step.Checkpoint {
		s.checkpointTime, s.entryBytes = e.Time, 0
	}
	return step, nil
}
