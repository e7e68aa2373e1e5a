package checkpoint

import (
	"encoding/hex"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Dir is the directory of markers.
const Dir = "checkpoints"

// A Marker is a file whose name points at a manifest. The name says all, so a marker appears
// atomically, and can't be torn or corrupted. The file may hold a spare copy of the manifest.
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

// Path returns the name of the marker's file.
func (m Marker) Path() string { return Dir + "/" + m.name() }

// ReadCopy returns the contents of the marker's file. The error is [blob.ErrDamaged] if they are not the manifest.
func (m Marker) ReadCopy(fs vfs.FS) ([]byte, error) {
	contents, err := vfs.ReadFile(fs, m.Path())
	if errors.Is(err, iofs.ErrNotExist) || err == nil && blob.Sum(contents, int(m.Manifest.ChunkBytes)) != m.Manifest {
		err = fmt.Errorf("read %s: %w", m.Path(), blob.ErrDamaged)
	}
	return contents, err
}

// WriteCopy durably stores the manifest in the marker's file. A marker that has been swept stays absent.
func (m Marker) WriteCopy(fs vfs.FS, manifest []byte) error {
	file, err := fs.Open(m.Path(), vfs.Cached)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err = file.WriteAt(manifest, 0); err == nil {
		err = errors.Join(file.Truncate(int64(len(manifest))), file.Sync())
	}
	return errors.Join(err, file.Close())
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
	if err := createEmpty(fs, m.Path()); err != nil {
		return err
	}
	return fs.SyncDir(Dir)
}

func createEmpty(fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.Cached)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Sweep durably removes all markers but those in keep.
func Sweep(fs vfs.FS, keep []Marker) error {
	found, err := Markers(fs)
	found = slices.DeleteFunc(found, func(m Marker) bool { return slices.Contains(keep, m) })
	if err != nil || len(found) == 0 {
		return err
	}
	for _, m := range found {
		if err := fs.Remove(m.Path()); err != nil {
			return err
		}
	}
	return fs.SyncDir(Dir)
}
