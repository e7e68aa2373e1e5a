package storage

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// Settings decide where segments and checkpoints fall and what is retained. All
// replicas must agree on them, so they travel through the log, as the body of
// the founding entry and of settings entries.
type Settings struct {
	// SegmentBytes ends a segment with the entry that brings it to this size.
	SegmentBytes int64
	// CheckpointBytes of entries bring a checkpoint, which also ends a segment. It
	// bounds what a restart must execute again.
	CheckpointBytes int64
	// ChunkBytes is the unit in which stored data is verified and copied.
	ChunkBytes int64
	// RetainBytes of the newest history are the duplicate window. What precedes them
	// expires a little later, by whole segments, at a checkpoint. Zero sets no limit.
	RetainBytes int64
	// RetainAge bounds the window likewise, by the log's clock. Either limit is enough.
	RetainAge time.Duration
}

const settingsVersion = 1

// DefaultSettings keep everything for ever.
func DefaultSettings() Settings {
	return Settings{SegmentBytes: 64 << 20, CheckpointBytes: 256 << 20, ChunkBytes: 256 << 10}
}

// Validate reports the first setting that is out of range.
func (s Settings) Validate() error {
	for _, limit := range [...]struct {
		name               string
		value, least, most int64
	}{
		{"segment size", s.SegmentBytes, 64, 1 << 30},
		{"checkpoint interval", s.CheckpointBytes, 64, 1 << 40},
		// A segment can pass its size by one entry, and must still fit in a blob.
		{"chunk size", s.ChunkBytes, max(64, 2*s.SegmentBytes/blob.MaxChunks), blob.MaxChunkBytes},
		{"retained size", s.RetainBytes, 0, 1 << 60},
	} {
		if limit.value < limit.least || limit.value > limit.most {
			return fmt.Errorf("the %s is %d bytes: choose one from %d to %d", limit.name, limit.value, limit.least, limit.most)
		}
	}
	if s.RetainAge < 0 {
		return fmt.Errorf("the retained age %v is negative: use 0 to keep history for ever", s.RetainAge)
	}
	return nil
}

// Encode returns the body of an entry that sets s.
func (s Settings) Encode() []byte {
	b := []byte{settingsVersion}
	for _, field := range [...]int64{s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes, s.RetainBytes, int64(s.RetainAge)} {
		b = binary.AppendVarint(b, field)
	}
	return b
}

// DecodeSettings decodes and validates what [Settings.Encode] wrote.
func DecodeSettings(b []byte) (Settings, error) {
	r := wire.NewReader(b)
	if version := r.Byte(); r.Err() == nil && version != settingsVersion {
		return Settings{}, fmt.Errorf("settings have format version %d, and this release reads %d: upgrade it", version, settingsVersion)
	}
	s := Settings{
		SegmentBytes: r.Varint(), CheckpointBytes: r.Varint(), ChunkBytes: r.Varint(),
		RetainBytes: r.Varint(), RetainAge: time.Duration(r.Varint()),
	}
	if err := r.Finish(); err != nil {
		return Settings{}, fmt.Errorf("settings: %w", err)
	}
	return s, s.Validate()
}
