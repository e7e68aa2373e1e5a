// Package datadir guards a data directory against use by two processes at once, by the wrong
// replica, or by a release that cannot read it. Start reading at [Claim].
//
// The directory has a label, like Kafka's meta.properties, that gives its format version, cluster,
// slot and cluster version. The label is plain text, so that an operator can read it with cat. It only catches
// mistakes, and proves nothing to peers. So a lost label must not cost a replica its data: the
// label is stored twice, and a damaged copy is written again.
package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Format is the version of the label, and of the directory's layout. It need never rise again: what
// the files hold goes by [Label.Version].
const Format = 3

// A Label says which replica a directory belongs to.
type Label struct {
	Format  int
	Cluster string // this field and the rest are set only if Format is the current version
	Slot    vsr.Slot
	// Version is the highest cluster version of which the directory may hold anything. It never falls.
	Version vsr.Version
}

// ErrNoLabel reports a directory with no intact label.
var ErrNoLabel = errors.New("no intact ledgerlog label: the directory is blank, damaged or not a replica's")

// errDamagedLabel is the case of [ErrNoLabel] in which the file exists but is not valid.
var errDamagedLabel = fmt.Errorf("%w", ErrNoLabel)

var labelNames = [...]string{"LABEL", "LABEL.copy"}

// Every format keeps the heading and the checksum, so that any release can tell a newer label from
// a corrupt one.
const (
	headingLayout  = "ledgerlog data directory\nformat %d\n"
	ownerLayout    = "cluster %q\nslot %d\ncluster version %d\n"
	checksumLayout = "checksum %08x\n"
	checksumBytes  = len("checksum 00000000\n")
)

// Claim locks a directory for this replica, until the result is closed. It labels a blank
// directory. If it refuses a directory, it changes nothing there.
func Claim(disk vfs.FS, cluster string, slot vsr.Slot, build vsr.Versions, repairs *repair.Recorder) (io.Closer, error) {
	lock, err := disk.Lock()
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("the data directory is in use (%w); stop that process, or give this one a directory of its own", err)
	} else if err != nil {
		return nil, fmt.Errorf("locking the data directory: %w", err)
	}
	if err := CheckFinished(disk); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err := label(disk, Label{Format: Format, Cluster: cluster, Slot: slot, Version: build.Oldest}, build, repairs); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// CheckFinished fails if a salvage, a restore, a migration or a move of the directory was interrupted, or if a move has retired it.
func CheckFinished(disk vfs.FS) error {
	return errors.Join(CheckNotSalvaging(disk), CheckMovable(disk))
}

// RaiseVersion durably raises the cluster version in a claimed directory's label. That must come
// before the first byte of the version is stored, so that an older build refuses the directory
// before it can mistake anything there for damage.
func RaiseVersion(disk vfs.FS, cluster string, slot vsr.Slot, version vsr.Version) error {
	return writeLabels(disk, Label{Format: Format, Cluster: cluster, Slot: slot, Version: version}, labelNames[:])
}

func writeLabels(disk vfs.FS, l Label, names []string) error {
	for _, name := range names {
		if err := vfs.WriteFileAtomic(disk, name, l.encode()); err != nil {
			return fmt.Errorf("labelling the data directory: %w", err)
		}
	}
	return nil
}

// label checks each intact copy of the label against want and the build. It then writes the copies
// that are absent or damaged, or that a crash has left with a lower version.
func label(disk vfs.FS, want Label, build vsr.Versions, repairs *repair.Recorder) error {
	var damaged []string
	versions := map[string]vsr.Version{} // of the intact copies
	for _, name := range labelNames {
		found, err := readLabel(disk, name)
		if errors.Is(err, errDamagedLabel) {
			damaged = append(damaged, name)
		} else if errors.Is(err, ErrNoLabel) {
			continue
		} else if err != nil {
			return err
		} else if err := found.checkMatches(want); err != nil {
			return err
		} else {
			versions[name] = found.Version
		}
	}
	if len(versions) > 0 {
		want.Version = max(versions[labelNames[0]], versions[labelNames[1]])
	}
	if err := build.Check(want.Version); err != nil {
		return fmt.Errorf("the data directory's label: %w", err)
	}
	stale := slices.DeleteFunc(slices.Clone(labelNames[:]), func(name string) bool { return versions[name] == want.Version })
	if err := writeLabels(disk, want, stale); err != nil {
		return err
	}
	for _, name := range damaged {
		repairs.Record(name, "wrote the label again")
	}
	// A process that was killed may have left the names unsynced.
	return disk.SyncDir(".")
}

// checkMatches returns an error for the operator if l differs from want.
func (l Label) checkMatches(want Label) error {
	switch {
	case l.Format == 1:
		return ErrNeedsMigration
	case l.Format != want.Format:
		return fmt.Errorf("the data directory has format version %d, and this release reads only version %d; "+
			"run the release that wrote it, and do not wipe the directory", l.Format, want.Format)
	case l.Cluster != want.Cluster:
		return fmt.Errorf("the data directory belongs to cluster %q, not %q; check --dir and --config", l.Cluster, want.Cluster)
	case l.Slot != want.Slot:
		return fmt.Errorf("the data directory belongs to slot %d, not slot %d; check --dir and --slot", l.Slot, want.Slot)
	}
	return nil
}

// Read returns a directory's label, or [ErrNoLabel]. It takes no lock.
func Read(disk vfs.FS) (found Label, err error) {
	for _, name := range labelNames {
		if found, err = readLabel(disk, name); !errors.Is(err, ErrNoLabel) {
			break
		}
	}
	return found, err
}

func readLabel(disk vfs.FS, name string) (Label, error) {
	text, err := vfs.ReadFile(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return Label{}, ErrNoLabel
	} else if err != nil {
		return Label{}, fmt.Errorf("reading the data directory's label: %w", err)
	}
	return decodeLabel(text)
}

func (l Label) encode() []byte {
	return appendChecksum(fmt.Appendf(nil, headingLayout+ownerLayout, l.Format, l.Cluster, l.Slot, l.Version))
}

func appendChecksum(text []byte) []byte {
	return fmt.Appendf(text, checksumLayout, crc32.ChecksumIEEE(text))
}

func decodeLabel(text []byte) (l Label, err error) {
	body := text[:max(0, len(text)-checksumBytes)]
	if !bytes.Equal(text, appendChecksum(bytes.Clone(body))) {
		return Label{}, errDamagedLabel
	}
	r := bytes.NewReader(body)
	if _, err = fmt.Fscanf(r, headingLayout, &l.Format); err == nil && l.Format == Format {
		_, err = fmt.Fscanf(r, ownerLayout, &l.Cluster, &l.Slot, &l.Version)
	}
	if err != nil {
		return Label{}, errDamagedLabel
	}
	return l, nil
}
