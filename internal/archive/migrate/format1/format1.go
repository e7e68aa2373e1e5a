// Package format1 reads a data directory of format 1, which commit cf594d3 wrote. It cannot write, and only
// package migrate imports it.
//
// Segments, the accounts' parts and operations had the bytes that cluster version 1 has, so they need no reader here.
// This file reads the label, a checkpoint's manifest and the settings. log.go reads the write-ahead log.
package format1

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A Dir is a stopped replica's directory.
type Dir struct {
	Cluster string
	Slot    vsr.Slot
	Log     vsr.LogID
	Seated  vsr.SlotSet // the slots that have a seat in the checkpoint, or in any later entry
	Head    vsr.Point   // the log's last entry, whether or not it is known to be committed
	// FirstTime is the earliest time that a segment ends at, or that the checkpoint or a later entry has, in Unix nanoseconds.
	FirstTime int64

	// Checkpoint is the newest checkpoint, or the empty log. It lacks its settings, its roster and its age.
	// Format 1 had no ages, so each segment's age is a time in Unix nanoseconds.
	Checkpoint checkpoint.Manifest
	Settings   statemachine.Settings // as of the checkpoint

	files  fs.FS
	frames []frame // of the entries after the checkpoint
}

// Open reads all of a directory but its segments and accounts.
func Open(files fs.FS) (*Dir, error) {
	d := &Dir{files: files, Checkpoint: checkpoint.Manifest{Oldest: 1}, Settings: statemachine.DefaultSettings()}
	for _, read := range []func() error{d.readLabel, d.readCheckpoint, d.readLog} {
		if err := read(); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *Dir) readLabel() error {
	const layout = "ledgerlog data directory\nformat 1\ncluster %q\nslot %d\n"
	for _, name := range []string{"LABEL", "LABEL.copy"} {
		text, err := fs.ReadFile(d.files, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		_, _ = fmt.Sscanf(string(text), layout, &d.Cluster, &d.Slot) // a failure fails the comparison below
		body := fmt.Appendf(nil, layout, d.Cluster, d.Slot)
		if bytes.Equal(text, fmt.Appendf(body, "checksum %08x\n", crc32.ChecksumIEEE(body))) {
			return nil
		}
	}
	return errors.New("it has no intact label of format 1, and only that format needs a migration")
}

func (d *Dir) readCheckpoint() error {
	markers, err := fs.ReadDir(d.files, "checkpoints")
	if err != nil {
		return err
	}
	for _, marker := range slices.Backward(markers) {
		_, name, held := strings.Cut(marker.Name(), "-held-")
		if !held {
			continue
		}
		encoded, _ := hex.DecodeString(name) // a wrong name gives a blob that is missing
		ref := blob.ReadRef(wire.NewReader(encoded))
		data, err := d.ReadBlob(ref)
		if err != nil {
			return err
		}
		if err := d.decodeManifest(wire.NewReader(data)); err != nil {
			return fmt.Errorf("%s: %w", ref.Path(), err)
		}
		return nil
	}
	return nil
}

// ReadBlob reads a segment, a part or a manifest, and checks it against its name.
func (d *Dir) ReadBlob(ref blob.Ref) ([]byte, error) {
	data := make([]byte, ref.Size)
	file, err := d.files.Open(ref.Path())
	if err == nil {
		defer file.Close()
		_, err = io.ReadFull(file, data)
	}
	if err == nil && blob.Sum(data, int(ref.ChunkBytes)) != ref {
		err = blob.ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read (%w): put another replica's file of the same name in its place", ref.Path(), err)
	}
	return data, nil
}

func (d *Dir) decodeManifest(r *wire.Reader) (err error) {
	m := &d.Checkpoint
	r.Require(r.Byte() == 1)
	m.Base.Point, m.Base.Time = readPoint(r), r.Varint()
	d.FirstTime = m.Base.Time
	d.readRoster(r)
	m.Base.RosterAt, m.Hash = readPoint(r), r.Uint64()
	d.Settings, err = decodeSettings(r.Bytes())
	m.Oldest = ledger.Position(r.Uvarint())
	for range r.Count(len(blob.Hash{})) {
		ref := blob.ReadRef(r)
		span := segment.Span{First: m.End(), Count: int(r.Uvarint()), Size: ref.Size, LastAge: time.Duration(r.Varint())}
		m.Segments = append(m.Segments, checkpoint.Segment{Span: span, Ref: ref})
		d.FirstTime = min(d.FirstTime, int64(span.LastAge))
	}
	m.Tables = []checkpoint.Table{{Name: checkpoint.AttributesTable}, {Name: checkpoint.BalancesTable}}
	for range r.Count(2 * len(blob.Hash{})) {
		refs, rows := [...]blob.Ref{blob.ReadRef(r), blob.ReadRef(r)}, int(r.Uvarint())
		for i, ref := range refs {
			m.Tables[i].Parts = append(m.Tables[i].Parts, checkpoint.Part{Rows: rows, Ref: ref})
		}
	}
	return errors.Join(err, r.Finish())
}

func readPoint(r *wire.Reader) vsr.Point {
	p := vsr.Point{Index: vsr.Index(r.Uvarint()), View: vsr.View(r.Uvarint())}
	r.Fill(p.Hash[:])
	return p
}

func (d *Dir) readRoster(r *wire.Reader) {
	const slots = 7
	r.Fill(d.Log[:])
	for slot := range vsr.Slot(slots) {
		if r.Uint64() != 0 {
			d.Seated |= vsr.SetOf(slot)
		}
	}
}

func decodeSettings(b []byte) (statemachine.Settings, error) {
	r := wire.NewReader(b)
	version := r.Byte()
	r.Require(version == 1 || version == 2)
	s := statemachine.Settings{
		SegmentBytes: r.Varint(), CheckpointBytes: r.Varint(), ChunkBytes: r.Varint(),
		RetainBytes: r.Varint(), RetainAge: time.Duration(r.Varint()),
	}
	if version == 2 {
		s.MaxAccounts = r.Varint()
	}
	return s, r.Finish()
}

// ReadRevocations reads the file in a directory of certificates in which that release listed those that are revoked.
func ReadRevocations(certs fs.FS) (statemachine.Revocations, error) {
	const name = "revoked.txt"
	text, err := fs.ReadFile(certs, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return statemachine.Revocations{}, err
	}
	cutoffs := map[string]time.Time{}
	for i, line := range strings.Split(string(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		holder, badName := url.PathUnescape(fields[0])
		cutoff, badTime := time.Parse(time.RFC3339, fields[len(fields)-1])
		if len(fields) != 2 || badName != nil || badTime != nil {
			return statemachine.Revocations{}, fmt.Errorf("%s, line %d: write a name and a time, such as \"shop 2030-01-31T09:00:00Z\"", name, i+1)
		}
		if cutoff.After(cutoffs[holder]) {
			cutoffs[holder] = cutoff
		}
	}
	return statemachine.NewRevocations(cutoffs)
}
