package checkpoint

import (
	"encoding/hex"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A lease is an empty file beside the markers, whose name points at the manifest of a checkpoint that a peer is copying.
// It is only a hint to garbage collection: nothing starts from that checkpoint. A build that knows no leases ignores the file.
const leasePrefix = "leased-"

func leaseName(manifest blob.Ref) string {
	return fmt.Sprintf("%s%x", leasePrefix, manifest.Append(nil))
}

func leaseNames(fs vfs.FS) ([]string, error) {
	names, err := fs.List(Dir)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, leasePrefix) }), nil
}

// ReadLease returns the manifest that [WriteLease] last recorded, or the zero Ref.
func ReadLease(fs vfs.FS) (blob.Ref, error) {
	names, err := leaseNames(fs)
	for _, name := range names {
		encoded, _ := hex.DecodeString(strings.TrimPrefix(name, leasePrefix)) // a bad name fails the comparison below
		if manifest := blob.ReadRef(wire.NewReader(encoded)); leaseName(manifest) == name {
			return manifest, nil
		}
	}
	return blob.Ref{}, err
}

// WriteLease durably records a lease in place of any other. The zero Ref records none.
func WriteLease(fs vfs.FS, manifest blob.Ref) error {
	names, err := leaseNames(fs)
	var wanted []string
	if manifest != (blob.Ref{}) {
		wanted = append(wanted, leaseName(manifest))
	}
	if err != nil || slices.Equal(names, wanted) {
		return err
	}
	for _, name := range names {
		if err := fs.Remove(Dir + "/" + name); err != nil {
			return err
		}
	}
	for _, name := range wanted {
		if err := createEmpty(fs, Dir+"/"+name); err != nil {
			return err
		}
	}
	return fs.SyncDir(Dir)
}
