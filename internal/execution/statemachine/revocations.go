package statemachine

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
)

// MaxRevocationBytes bounds the encoded list, which every checkpoint and every change of
// settings repeats. A name takes its own length and up to 50 bytes more, or 120 if it is revoked often.
const MaxRevocationBytes = 64 << 10

// Revocations are a certificate revocation list. For each holder's name it has a cutoff and, from
// cluster version 5, may have exemptions. Package pki says what both mean.
//
// The list is kept encoded, so that [Settings] stay an immutable value that == compares. It is a
// series of names, each with its cutoff. An empty name announces the exemptions of the next name.
type Revocations struct{ encoded string }

type revocation struct {
	cutoff     int64 // in Unix seconds
	exemptions string
}

// NewRevocations returns the list of these cutoffs, which it rounds down to whole seconds.
func NewRevocations(cutoffs map[string]time.Time) (Revocations, error) {
	byName := map[string]revocation{}
	for name, cutoff := range cutoffs {
		byName[name] = revocation{cutoff: cutoff.Unix()}
	}
	return encodeRevocations(byName)
}

// WithCutoff returns a list in which the name's cutoff is no earlier than the given one.
func (l Revocations) WithCutoff(name string, cutoff time.Time) (Revocations, error) {
	byName := l.decode()
	byName[name] = revocation{max(byName[name].cutoff, cutoff.Unix()), byName[name].exemptions}
	return encodeRevocations(byName)
}

// WithExemptions returns a list in which the name has these exemptions, and the cutoff that it had.
func (l Revocations) WithExemptions(name, exemptions string) (Revocations, error) {
	byName := l.decode()
	byName[name] = revocation{byName[name].cutoff, exemptions}
	return encodeRevocations(byName)
}

// Without returns a list that lacks the name.
func (l Revocations) Without(name string) (Revocations, error) {
	byName := l.decode()
	delete(byName, name)
	return encodeRevocations(byName)
}

// Each calls visit for every name, in order.
func (l Revocations) Each(visit func(name string, cutoff time.Time, exemptions string)) {
	byName := l.decode()
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		visit(name, time.Unix(byName[name].cutoff, 0).UTC(), byName[name].exemptions)
	}
}

// Cutoffs returns a new map from each listed name to its cutoff.
func (l Revocations) Cutoffs() map[string]time.Time {
	cutoffs := map[string]time.Time{}
	l.Each(func(name string, cutoff time.Time, _ string) { cutoffs[name] = cutoff })
	return cutoffs
}

// Hash returns a checksum of the list.
func (l Revocations) Hash() uint64 { return xxh3.HashString(l.encoded) }

func encodeRevocations(byName map[string]revocation) (Revocations, error) {
	var b []byte
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if exemptions := byName[name].exemptions; exemptions != "" {
			b = wire.AppendBytes(wire.AppendBytes(b, nil), []byte(exemptions))
		}
		b = binary.AppendVarint(wire.AppendBytes(b, []byte(name)), byName[name].cutoff)
	}
	if len(b) > MaxRevocationBytes {
		return Revocations{}, fmt.Errorf("the list of revocations is full, at %d names: use `ledgerlog certs unrevoke` on names "+
			"whose revoked certificates have expired, or were signed by an authority that has been replaced", len(byName)-1)
	}
	return Revocations{string(b)}, nil
}

func (l Revocations) decode() map[string]revocation {
	return decodeRevocations(wire.NewReader([]byte(l.encoded)))
}

func decodeRevocations(r *wire.Reader) map[string]revocation {
	byName := map[string]revocation{}
	for r.Len() > 0 && r.Err() == nil {
		name, exemptions := string(r.Bytes()), ""
		if name == "" {
			exemptions = string(r.Bytes())
			name = string(r.Bytes())
		}
		byName[name] = revocation{r.Varint(), exemptions}
	}
	return byName
}

func readRevocations(r *wire.Reader) Revocations {
	encoded := r.Bytes()
	list := wire.NewReader(encoded)
	decodeRevocations(list)
	r.Require(list.Err() == nil && len(encoded) <= MaxRevocationBytes)
	return Revocations{string(encoded)}
}

// KnownRevocations are the list, and the table of fronts, that were in force after one entry.
type KnownRevocations struct {
	List            Revocations
	Fronts          delegation.Table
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
	return KnownRevocations{snap.settings.Revoked, snap.settings.Fronts, snap.settings.Version, snap.applied.Index}
}
