package statemachine

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// MaxRevocationBytes bounds the encoded list, which every checkpoint and every change of
// settings repeats. A name takes its own length and about six bytes more.
const MaxRevocationBytes = 64 << 10

// Revocations are a certificate revocation list. For each holder's name it has a cutoff:
// that holder's certificates are refused if their validity began before the cutoff.
//
// The list is kept encoded, so that [Settings] stay an immutable value that == compares.
type Revocations struct{ encoded string }

// NewRevocations returns the list of these cutoffs, which it rounds down to whole seconds.
func NewRevocations(cutoffs map[string]time.Time) (Revocations, error) {
	var b []byte
	for _, name := range slices.Sorted(maps.Keys(cutoffs)) {
		b = wire.AppendBytes(b, []byte(name))
		b = binary.AppendVarint(b, cutoffs[name].Unix())
	}
	if len(b) > MaxRevocationBytes {
		return Revocations{}, fmt.Errorf("the list of revocations is full, at %d names: use `ledgerlog certs unrevoke` on names "+
			"whose revoked certificates have expired, or were signed by an authority that has been replaced", len(cutoffs)-1)
	}
	return Revocations{string(b)}, nil
}

// Cutoffs returns the list as a new map from name to cutoff.
func (l Revocations) Cutoffs() map[string]time.Time {
	return readCutoffs(wire.NewReader([]byte(l.encoded)))
}

// Hash returns a checksum of the list.
func (l Revocations) Hash() uint64 { return xxh3.HashString(l.encoded) }

func readCutoffs(r *wire.Reader) map[string]time.Time {
	cutoffs := map[string]time.Time{}
	for r.Len() > 0 && r.Err() == nil {
		name := string(r.Bytes())
		cutoffs[name] = time.Unix(r.Varint(), 0).UTC()
	}
	return cutoffs
}

func readRevocations(r *wire.Reader) Revocations {
	encoded := r.Bytes()
	list := wire.NewReader(encoded)
	readCutoffs(list)
	r.Require(list.Err() == nil && len(encoded) <= MaxRevocationBytes)
	return Revocations{string(encoded)}
}

// KnownRevocations are the list that was in force after one entry.
type KnownRevocations struct {
	List            Revocations
	SettingsVersion uint64 // 0 on a blank disk
	// Index is the entry, which says which of two lists is newer. The version must not decide
	// that: a corrupt version may be higher than any that will ever exist.
	Index vsr.Index
}

// Revocations returns the newest list that the machine knows of, which may be an older list again
// after a rollback. It is cheap enough to poll.
//
// A rebuild can take hours. So the list in the checkpoint that is being copied counts
// from the moment that its manifest arrives.
func (m *Machine) Revocations() KnownRevocations {
	snap := m.snapshot.Load()
	if copied := m.copiedRevocations.Load(); copied != nil && copied.Index > snap.applied.Index {
		return *copied
	}
	return KnownRevocations{snap.settings.Revoked, snap.settings.Version, snap.applied.Index}
}
