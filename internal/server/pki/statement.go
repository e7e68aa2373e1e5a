package pki

import (
	"crypto/tls"
	"encoding/asn1"
	"maps"
	"slices"
	"strings"
	"time"
)

// AskForStatement is the ALPN protocol by which a dialler asks a replica for its [Statement]. It is
// never selected. The replica staples the statement to its certificate in the place of an OCSP response,
// and does so only on request, because other TLS libraries would try to parse it as one.
const AskForStatement = "ledgerlog-revocations"

// maxStatementBytes leaves room for framing in a TLS extension, whose length has 16 bits.
const maxStatementBytes = 65000

// A Statement is the revocation list that a replica has from the log, as the replica tells it to others.
type Statement struct {
	List Revocations
	// Index is an entry of the log after which the list was in force. It says which of two lists is
	// newer, and is zero if the replica knows no list.
	Index uint64
	// Serving says that the replica is ready for clients, and so is in touch with a quorum.
	Serving bool
}

func (s Statement) supersedes(other Statement) bool {
	return s.Index > other.Index && !maps.Equal(s.List, other.List)
}

type encodedStatement struct {
	Index   int64
	Serving bool
	Entries []asn1.RawValue // each is an encodedRevocation
}

type encodedRevocation struct {
	Name, Exemptions []byte
	Cutoff           int64
}

// isServerName reports whether a name may be that of a replica or a front.
func isServerName(name string) bool {
	return strings.HasPrefix(name, "replica-") || CheckFrontName(name) == nil
}

// encode returns the statement with only the names of replicas and fronts, and also with as many clients' names as fit.
func (s Statement) encode() (ofReplicas, whole []byte) {
	encoded, size := encodedStatement{Index: int64(s.Index), Serving: s.Serving}, 0
	names := slices.Sorted(maps.Keys(s.List))
	extend := func(withReplicas bool) []byte {
		for _, name := range names {
			if isServerName(name) != withReplicas {
				continue
			}
			r := s.List[name]
			entry, _ := asn1.Marshal(encodedRevocation{[]byte(name), []byte(r.Encode()), r.Cutoff.Unix()}) // only a type can be wrong
			size += len(entry)
			if size <= maxStatementBytes {
				encoded.Entries = append(encoded.Entries, asn1.RawValue{FullBytes: entry})
			}
		}
		b, _ := asn1.Marshal(encoded)
		return b
	}
	return extend(true), extend(false)
}

func decodeStatement(b []byte) (Statement, error) {
	var encoded struct {
		Index   int64
		Serving bool
		Entries []encodedRevocation
	}
	if _, err := asn1.Unmarshal(b, &encoded); err != nil {
		return Statement{}, err
	}
	s := Statement{List: Revocations{}, Index: uint64(encoded.Index), Serving: encoded.Serving}
	for _, e := range encoded.Entries {
		s.List[string(e.Name)] = Revocation{time.Unix(e.Cutoff, 0).UTC(), decodeExemptions(string(e.Exemptions))}
	}
	return s, nil
}

// certificateWith returns a listener's [tls.Config.GetCertificate], which staples a statement on request.
func (c *Credentials) certificateWith(statement func() []byte) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair := c.current().pair
		if slices.Contains(hello.SupportedProtos, AskForStatement) {
			pair.OCSPStaple = statement()
		}
		return &pair, nil
	}
}
