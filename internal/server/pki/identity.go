// Package pki issues, loads, verifies and revokes the certificates for mutual TLS. Start with
// [Identity], and then [Credentials].
//
// A cluster has one certificate authority. Each certificate that it signs holds
// a URI that is the whole of the holder's identity:
//
//	ledgerlog://identity/CLUSTER/replica/SLOT
//	ledgerlog://identity/CLUSTER/read|write|admin/NAME
//	ledgerlog://identity/CLUSTER/party-NUMBER/NAME
//	ledgerlog://identity/CLUSTER/front/NAME
//
// We trust that URI and not the host name, so a replica may move, or be reached through a proxy.
// A replica's certificate also lists its host names, for ordinary TLS clients that check them.
// A front is trusted less, so every client checks that its certificate names the host that was dialled.
// Once a name has been revoked, its new certificates hold a token in a further URI (token.go).
// This package includes a small authority, but any authority that can put a URI in a certificate
// can replace it.
package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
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
	// RoleFront may read, serve clients, and relay the writes of those for whom the log lets it speak. It may not write as itself.
	RoleFront Role = "front"
)

const partyPrefix = "party-"

// PartyRole returns the role of a party, whose number is not zero. That role allows no other: a party may make only
// the calls that have been opened to parties, and sees only its own part of the ledger.
func PartyRole(number uint16) Role { return Role(partyPrefix + strconv.Itoa(int(number))) }

// Party returns the number in a party's role, and zero for any other role.
func (r Role) Party() uint16 {
	digits, isParty := strings.CutPrefix(string(r), partyPrefix)
	if !isParty {
		return 0
	}
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || digits[0] == '0' {
		return 0
	}
	return uint16(number)
}

// SharesIDsWith reports whether two roles write in one space of ids, so that either can retry the other's operations.
func (r Role) SharesIDsWith(other Role) bool { return r.Party() == other.Party() }

// Allows reports whether a holder of role r may do something that requires the role needed.
func (r Role) Allows(needed Role) bool {
	switch r {
	case RoleAdmin:
		return needed == RoleRead || needed == RoleWrite || needed == RoleAdmin
	case RoleWrite, RoleFront:
		return needed == r || needed == RoleRead
	default:
		return r == needed && (r == RoleRead || r == RoleReplica)
	}
}

func (r Role) isServer() bool { return r == RoleReplica || r == RoleFront }

func (r Role) isClient() bool {
	return r == RoleRead || r == RoleWrite || r == RoleAdmin || r.Party() != 0
}

// An Identity is what a certificate says of its holder.
type Identity struct {
	Cluster string
	Role    Role
	Slot    int    // set only for a replica
	Name    string // a client's or a front's name, or [ReplicaName] for a replica
}

// ReplicaName returns the name of a replica's credentials, for [Load].
func ReplicaName(slot int) string { return fmt.Sprintf("replica-%d", slot) }

var frontName = regexp.MustCompile(`^front-[a-z0-9-]{1,57}$`)

// CheckFrontName returns an error unless a front may have a name. The name is recorded with each write that the front relays.
func CheckFrontName(name string) error {
	if !frontName.MatchString(name) {
		return fmt.Errorf(`%q cannot name a front; use "front-" and then up to 57 lower-case letters, digits and hyphens`, name)
	}
	return nil
}

func (id Identity) String() string {
	switch id.Role {
	case RoleReplica:
		return fmt.Sprintf("replica %d of cluster %q", id.Slot, id.Cluster)
	case RoleFront:
		return fmt.Sprintf("front %q of cluster %q", id.Name, id.Cluster)
	default:
		return fmt.Sprintf("%s client %q of cluster %q", id.Role, id.Name, id.Cluster)
	}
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
	validRole := id.Role == RoleReplica || id.Role.isClient() || id.Role == RoleFront && CheckFrontName(id.Name) == nil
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
