// Package pki issues, loads, verifies and revokes the certificates for mutual TLS. Start with
// [Identity], and then [Credentials].
//
// A cluster has one certificate authority. Each certificate that it signs holds
// a URI that is the whole of the holder's identity:
//
//	ledgerlog://identity/CLUSTER/replica/SLOT
//	ledgerlog://identity/CLUSTER/read|write|admin/NAME
//
// We trust that URI and not the host name, so a replica may move, or be reached through a proxy.
// A replica's certificate also lists its host names, for ordinary TLS clients that check them.
// Once a name has been revoked, its new certificates hold a token in a further URI (token.go).
// This package includes a small authority, but any authority that can put a URI in a certificate
// can replace it.
package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// MaxSlots is the number of replicas in the largest cluster. It repeats vsr.MaxSlots, because the
// client imports this package and must not import the protocol. A test keeps the two equal.
const MaxSlots = 16

// A Role is what a certificate lets its holder do.
type Role string

// Each client role includes the rights of the roles before it. The replica role has no client
// rights.
const (
	RoleRead    Role = "read"
	RoleWrite   Role = "write"
	RoleAdmin   Role = "admin"
	RoleReplica Role = "replica"
)

// Allows reports whether a holder of role r may do something that requires the role needed.
func (r Role) Allows(needed Role) bool {
	switch r {
	case RoleAdmin:
		return needed.isClient()
	case RoleWrite:
		return needed == RoleWrite || needed == RoleRead
	default:
		return r == needed && (r == RoleRead || r == RoleReplica)
	}
}

func (r Role) isClient() bool { return r == RoleRead || r == RoleWrite || r == RoleAdmin }

// An Identity is what a certificate says of its holder.
type Identity struct {
	Cluster string
	Role    Role
	Slot    int    // set only for a replica
	Name    string // the client's name, or [ReplicaName] for a replica
}

// ReplicaName returns the name of a replica's credentials, for [Load].
func ReplicaName(slot int) string { return fmt.Sprintf("replica-%d", slot) }

func (id Identity) String() string {
	if id.Role == RoleReplica {
		return fmt.Sprintf("replica %d of cluster %q", id.Slot, id.Cluster)
	}
	return fmt.Sprintf("%s client %q of cluster %q", id.Role, id.Name, id.Cluster)
}

const (
	uriScheme = "ledgerlog"
	uriPrefix = uriScheme + "://identity/"
)

func (id Identity) uri() string {
	last := id.Name
	if id.Role == RoleReplica {
		last = strconv.Itoa(id.Slot)
	}
	return uriPrefix + url.PathEscape(id.Cluster) + "/" + string(id.Role) + "/" + url.PathEscape(last)
}

// parseIdentity accepts only the exact form that [Identity.uri] writes, so that each identity has
// one URI.
func parseIdentity(uri string) (id Identity, ok bool) {
	fields := strings.Split(strings.TrimPrefix(uri, uriPrefix), "/")
	if len(fields) != 3 {
		return Identity{}, false
	}
	id.Role = Role(fields[1])
	id.Cluster, _ = url.PathUnescape(fields[0]) // empty on failure
	id.Name, _ = url.PathUnescape(fields[2])
	if id.Role == RoleReplica {
		slot, err := strconv.ParseUint(id.Name, 10, 8)
		if err != nil || slot >= MaxSlots {
			return Identity{}, false
		}
		id.Slot = int(slot)
		id.Name = ReplicaName(id.Slot)
	}
	validRole := id.Role == RoleReplica || id.Role.isClient()
	named := id.Cluster != "" && id.Name != ""
	return id, named && validRole && id.uri() == uri
}

// Identify returns the identity that a certificate claims, without verifying it. Trust the result
// only if the certificate came from a handshake that [Credentials] configured.
func Identify(cert *x509.Certificate) (Identity, error) {
	var uris []string
	for _, uri := range cert.URIs {
		if uri.Scheme == uriScheme {
			uris = append(uris, uri.String())
		}
	}
	if len(uris) == 1 {
		if id, ok := parseIdentity(uris[0]); ok {
			return id, nil
		}
	}
	return Identity{}, fmt.Errorf("the certificate of %.64q does not hold exactly one ledgerlog identity; make one with `ledgerlog certs`", cert.Subject.CommonName)
}
