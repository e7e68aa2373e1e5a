package checkpoint

import (
	"encoding/hex"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// Dir is the directory of markers.
const Dir = "checkpoints"

// A Marker is an empty file whose name points at a manifest. It has no contents,
// so it appears atomically, and can't be torn or corrupted.
type Marker struct {
	Index    vsr.Index
	Manifest blob.Ref
	// Copying says that the checkpoint is on its way here. Otherwise all its blobs
	// were durable before the marker was made.
	Copying bool
}

func (m Marker) name() string {
	kind := "held"
	if m.Copying {
		kind = "copying"
	}
	return fmt.Sprintf("%020d-%s-%x", m.Index, kind, m.Manifest.Append(nil))
}

func parseMarker(name string) (m Marker, ok bool) {
	fields := strings.Split(name, "-")
	if len(fields) != 3 {
		return Marker{}, false
	}
	// A field that does not parse fails the comparison below.
	index, _ := strconv.ParseUint(fields[0], 10, 64)
	ref, _ := hex.DecodeString(fields[2])
	m = Marker{Index: vsr.Index(index), Manifest: blob.ReadRef(wire.NewReader(ref)), Copying: fields[1] == "copying"}
	return m, m.name() == name
}

// Markers lists the markers on a disk, newest first.
func Markers(fs vfs.FS) ([]Marker, error) {
	names, err := fs.List(Dir)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	var markers []Marker
	for _, name := range slices.Backward(names) {
		if m, ok := parseMarker(name); ok {
			markers = append(markers, m)
		}
	}
	return markers, nil
}

// Mark durably adds a marker.
func Mark(fs vfs.FS, m Marker) error {
	// Replacing a marker would leave a moment without it.
	if found, err := Markers(fs); err != nil || slices.Contains(found, m) {
		return err
	}
	file, err := fs.Create(Dir+"/"+m.name(), vfs.Cached)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return fs.SyncDir(Dir)
}

// Sweep durably removes all markers but those in keep.
func Sweep(fs vfs.FS, keep []Marker) error {
	found, err := Markers(fs)
	found = slices.DeleteFunc(found, func(m Marker) bool { return slices.Contains(keep, m) })
	if err != nil || len(found) == 0 {
		return err
	}
	for _, m := range found {
		if err := fs.Remove(Dir + "/" + m.name()); err != nil {
			return err
		}
	}
	return fs.SyncDir(Dir)
}
