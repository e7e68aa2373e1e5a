package statemachine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// Settings decide where segments and checkpoints fall, what is retained and which
// certificates are refused. All replicas must agree on them, so they travel through
// the log, as the body of the founding entry and of settings entries, and every
// checkpoint holds them.
//
// A change is a compare-and-set on Version. See [Settings.Successor].
type Settings struct {
	// SegmentBytes is the size of a segment. A segment ends with the entry that brings it to this size.
	SegmentBytes int64
	// CheckpointBytes is how many bytes of entries lie between checkpoints. It bounds what a restart
	// must execute again. A checkpoint also ends the open segment.
	CheckpointBytes int64
	// ChunkBytes is the unit in which stored data is verified and copied.
	ChunkBytes int64
	// RetainBytes is the size of the duplicate window: that much of the newest history is retained.
	// Older history expires a little later, by whole segments, at a checkpoint. Zero sets no limit.
	// Retention is off by default: see Log.RetainSize in internal/server/config.
	RetainBytes int64
	// RetainAge limits the window by the log's age, which outages and the time of day do not affect.
	// History expires when it is past either limit. Zero sets no limit.
	RetainAge time.Duration
	// RetainIDs is the age of the log after which a kept receipt is dropped. See forgotten.go.
	// Zero keeps receipts for ever. It must be zero before [legacy.Rules.KeepsIDs], since older builds can't decode it.
	RetainIDs time.Duration
	// MaxAccounts limits the number of accounts, all of which are in memory. Zero means
	// [ledger.DefaultMaxAccounts].
	MaxAccounts int64
	// MaxHolds limits the number of open holds, all of which are in memory. Zero means [ledger.DefaultMaxHolds].
	// Like RetainIDs, it must be zero before cluster version 5.
	MaxHolds int64
	// Revoked lists the certificates that replicas refuse.
	Revoked Revocations
	// Directory says where the replicas are that operators have added or moved.
	Directory Directory
	// Predecessor is zero unless this log was begun on the history of another. It never changes.
	Predecessor Predecessor
	// earlier encodes the rest of [Settings.Forks]: see [Settings.earlierLogs].
	earlier string
	// ForkedAt is the time, in Unix nanoseconds, of the predecessor's state on which this log began.
	// It is zero before [legacy.Rules.KeepsPredecessors], and if that state had records that the predecessor may lack.
	ForkedAt int64
	// Archive must be zero before cluster version 5.
	Archive Archive
	// Fronts says for which writers each front may speak. It must be empty before cluster version 7.
	Fronts delegation.Table
	// hold is set by execution, whatever a change proposes.
	hold legacy.ExpiryHold

	// Version is 1 when the cluster is founded, and each change adds 1.
	Version uint64
	// changes names the changes that made the latest versions, newest first.
	changes [rememberedChanges]ChangeID
}

// MinRetainIDs is the least [Settings.RetainIDs] that an operator may set. The simulator, whose runs last seconds, sets less.
const MinRetainIDs = 24 * time.Hour

// settingsFormat is the first byte of encoded settings.
const settingsFormat = 3

// AccountLimit returns how many accounts may be opened.
func (s Settings) AccountLimit() int64 { return accountLimit(s.MaxAccounts) }

func accountLimit(setting int64) int64 { return cmp.Or(setting, ledger.DefaultMaxAccounts) }

// HoldLimit returns how many holds may be open.
func (s Settings) HoldLimit() int64 { return holdLimit(s.MaxHolds) }

func holdLimit(setting int64) int64 { return cmp.Or(setting, ledger.DefaultMaxHolds) }

// DefaultSettings keep everything for ever.
func DefaultSettings() Settings {
	return Settings{SegmentBytes: 64 << 20, CheckpointBytes: 256 << 20, ChunkBytes: 256 << 10}
}

// Validate reports the first setting that is out of range.
func (s Settings) Validate() error {
	if s.MaxAccounts < 0 || s.MaxAccounts > math.MaxUint32 {
		return fmt.Errorf("the limit of %d accounts is out of range: choose one from 1 to %d", s.MaxAccounts, uint32(math.MaxUint32))
	}
	if s.MaxHolds < 0 || s.MaxHolds > math.MaxUint32 {
		return fmt.Errorf("the limit of %d open holds is out of range: choose one from 1 to %d", s.MaxHolds, uint32(math.MaxUint32))
	}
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
	if s.RetainIDs < 0 {
		return fmt.Errorf("ids would be retained for %v: choose at least %v, or 0 to keep them for ever", s.RetainIDs, MinRetainIDs)
	}
	return nil
}

// Encode returns the body of an entry that sets s.
func (s Settings) Encode() []byte {
	b := []byte{settingsFormat}
	for _, field := range [...]int64{s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes, s.RetainBytes, int64(s.RetainAge), s.MaxAccounts} {
		b = binary.AppendVarint(b, field)
	}
	b = wire.AppendBytes(b, []byte(s.Revoked.encoded))
	b = wire.AppendBytes(b, []byte(s.Directory.encoded))
	b = binary.AppendUvarint(b, s.Version)
	for _, id := range s.changes[:s.changeCount()] {
		b = binary.AppendUvarint(b, uint64(id))
	}
	// The remaining fields were added later. Each is left out if it and all that follow it are zero.
	hasFronts := s.Fronts != delegation.Table{}
	hasMemory := hasFronts || s.Archive.Memory != ArchiveMemory{}
	hasForkedAt := hasMemory || s.ForkedAt != 0
	hasEarlier := hasForkedAt || s.earlier != ""
	hasArchive := hasEarlier || s.Archive != Archive{}
	hasMaxHolds := hasArchive || s.MaxHolds != 0
	hasRetainIDs := hasMaxHolds || s.RetainIDs != 0
	hasHold := hasRetainIDs || s.hold != legacy.ExpiryHold{}
	if hasHold || s.Predecessor != (Predecessor{}) {
		b = s.Predecessor.append(b)
	}
	if hasHold {
		b = s.hold.Append(b)
	}
	if hasRetainIDs {
		b = binary.AppendVarint(b, int64(s.RetainIDs))
	}
	if hasMaxHolds {
		b = binary.AppendVarint(b, s.MaxHolds)
	}
	if hasArchive {
		b = s.Archive.append(b)
	}
	if hasEarlier {
		b = wire.AppendBytes(b, []byte(s.earlier))
	}
	if hasForkedAt {
		b = binary.AppendVarint(b, s.ForkedAt)
	}
	if hasMemory {
		b = s.Archive.Memory.append(b)
	}
	if hasFronts {
		b = wire.AppendBytes(b, []byte(s.Fronts.Encoded()))
	}
	return b
}

// DecodeSettings decodes and validates what [Settings.Encode] wrote.
func DecodeSettings(b []byte) (Settings, error) {
	r := wire.NewReader(b)
	if format := r.Byte(); r.Err() == nil && format != settingsFormat {
		return Settings{}, fmt.Errorf("settings have format version %d, not %d: %w", format, settingsFormat, wire.ErrUnknownFormat)
	}
	s := Settings{
		SegmentBytes: r.Varint(), CheckpointBytes: r.Varint(), ChunkBytes: r.Varint(),
		RetainBytes: r.Varint(), RetainAge: time.Duration(r.Varint()), MaxAccounts: r.Varint(),
		Revoked: readRevocations(r), Directory: readDirectory(r), Version: r.Uvarint(),
	}
	for i := range s.changeCount() {
		s.changes[i] = ChangeID(r.Uvarint())
	}
	if r.Len() > 0 {
		s.Predecessor = readPredecessor(r)
	}
	if r.Len() > 0 {
		s.hold = legacy.ReadExpiryHold(r)
	}
	if r.Len() > 0 {
		s.RetainIDs = time.Duration(r.Varint())
	}
	if r.Len() > 0 {
		s.MaxHolds = r.Varint()
	}
	if r.Len() > 0 {
		s.Archive = readArchive(r)
	}
	if r.Len() > 0 {
		s.earlier = string(r.Bytes())
	}
	if r.Len() > 0 {
		s.ForkedAt = r.Varint()
	}
	if r.Len() > 0 {
		s.Archive.Memory = readArchiveMemory(r)
	}
	if r.Len() > 0 {
		fronts, err := delegation.Decode(string(r.Bytes()))
		r.Require(err == nil)
		s.Fronts = fronts
	}
	if err := r.Finish(); err != nil {
		return Settings{}, fmt.Errorf("settings: %w", err)
	}
	return s, s.Validate()
}
