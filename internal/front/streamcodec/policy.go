package streamcodec

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A Policy is what a front must know of the log in order to serve. A replica reads it linearizably.
// The request's payload is the version that the front has, as a uvarint.
type Policy struct {
	Version    uint64 // of the settings
	HasArchive bool
	Oldest     uint64 // the first position that the replica retains

	// If the log was salvaged: the id of the log before it, as text, and the last position that the two share.
	Predecessor         string
	PredecessorPosition uint64
	Forks               []status.Predecessor // see [status.Replica.Forks]

	// The rest is left out if the front has this version already.
	Revoked     RevocationList
	Delegations string
}

// A Revocation is one name of a [RevocationList]. Package pki says what its fields mean.
type Revocation struct {
	Name       string
	Cutoff     time.Time
	Exemptions string
}

// A RevocationList is the whole list of revoked certificates.
type RevocationList []Revocation

// Each calls visit for every name.
func (l RevocationList) Each(visit func(name string, cutoff time.Time, exemptions string)) {
	for _, r := range l {
		visit(r.Name, r.Cutoff, r.Exemptions)
	}
}

// Append encodes the policy.
func (p *Policy) Append(b []byte) []byte {
	b = wire.AppendUvarints(wire.AppendBool(b, p.HasArchive), p.Version, p.Oldest, p.PredecessorPosition, uint64(len(p.Revoked)))
	for _, r := range p.Revoked {
		b = binary.AppendVarint(wire.AppendBytes(wire.AppendBytes(b, []byte(r.Name)), []byte(r.Exemptions)), r.Cutoff.Unix())
	}
	b = wire.AppendBytes(wire.AppendBytes(b, []byte(p.Predecessor)), []byte(p.Delegations))
	b = binary.AppendUvarint(b, uint64(len(p.Forks)))
	for _, fork := range p.Forks {
		b = binary.AppendUvarint(wire.AppendBytes(b, []byte(fork.LogID)), fork.Position)
	}
	return b
}

// DecodePolicy reads what [Policy.Append] wrote. It ignores any fields that a later release has added at the end.
func DecodePolicy(b []byte) (*Policy, error) {
	const leastRevocationBytes, leastForkBytes = 3, 2
	in := wire.NewReader(b)
	p := &Policy{HasArchive: in.Bool(), Version: in.Uvarint(), Oldest: in.Uvarint(), PredecessorPosition: in.Uvarint()}
	for range in.Count(leastRevocationBytes) {
		p.Revoked = append(p.Revoked, Revocation{Name: string(in.Bytes()), Exemptions: string(in.Bytes()), Cutoff: time.Unix(in.Varint(), 0).UTC()})
	}
	p.Predecessor, p.Delegations = string(in.Bytes()), string(in.Bytes())
	if in.Len() > 0 {
		for range in.Count(leastForkBytes) {
			p.Forks = append(p.Forks, status.Predecessor{LogID: string(in.Bytes()), Position: in.Uvarint()})
		}
	}
	return p, in.Err()
}
