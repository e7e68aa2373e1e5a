package storage

import (
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A replica can't open its log without the manifest of its newest checkpoint, and can't ask peers for a repair before it
// has opened its log. So that one blob is stored twice, as a superblock is. The second copy is in the checkpoint's marker.

// mark commits a checkpoint whose blobs are durable.
func (s *Store) mark(open *OpenCheckpoint) error {
	if err := checkpoint.Mark(s.fs, open.marker(false)); err != nil {
		return err
	}
	return open.marker(false).WriteCopy(s.fs, open.Contents.Encode())
}

// openMarked opens a marker's checkpoint from whichever copy of the manifest is intact. It writes nothing.
func (s *Store) openMarked(marker checkpoint.Marker) (*OpenCheckpoint, error) {
	open, err := s.openCheckpoint(marker.Manifest)
	if !IsDamage(err) {
		return open, err
	}
	encoded, err := marker.ReadCopy(s.fs)
	if err != nil {
		return nil, err
	}
	m, err := checkpoint.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return s.newOpenCheckpoint(marker.Manifest, m), nil
}

// repairManifest verifies both copies of a committed checkpoint's manifest, and writes a bad copy again from the other.
// On a full disk it leaves that for a later call.
func (s *Store) repairManifest(open *OpenCheckpoint) error {
	marker := open.marker(false)
	inBlob, blobErr := s.blobs.ReadAll(marker.Manifest)
	inMarker, markerErr := marker.ReadCopy(s.fs)
	var err error
	switch {
	case blobErr != nil && !IsDamage(blobErr):
		return blobErr
	case markerErr != nil && !IsDamage(markerErr):
		return markerErr
	case blobErr != nil && markerErr == nil:
		if _, err = s.blobs.Put(inMarker, int(marker.Manifest.ChunkBytes)); err == nil {
			s.options.Repairs.Record(marker.Manifest.Path(), "wrote this manifest again from the copy in its marker")
		}
	case blobErr == nil && markerErr != nil:
		// An empty marker is no damage. A crash leaves one, and so did earlier releases.
		if err = marker.WriteCopy(s.fs, inBlob); err == nil && len(inMarker) > 0 {
			s.options.Repairs.Record(marker.Path(), "wrote this marker's copy of the manifest again")
		}
	}
	if vfs.IsNoSpace(err) {
		return nil
	}
	return err
}
