package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A directory of credentials holds NAME.crt and NAME.key for each holder, and
// for the authority. A machine needs only its own pair and ca.crt.
const (
	authorityName = "ca"
	certSuffix    = ".crt"
	keySuffix     = ".key"

	authorityYears = 20
	holderYears    = 5

	authorityCommonName = "ledgerlog authority"
)

// A Host is the machine of one replica or front.
type Host struct {
	// Names are the host names and IP addresses by which ordinary TLS clients reach it.
	// A port is ignored. The loopback names are always added.
	Names []string
}

// Generate makes a cluster's authority, a certificate for each replica by slot,
// and one client for each role, named after it. If the directory already has an
// authority it changes nothing, and the error matches [fs.ErrExist].
func Generate(dir, cluster string, replicas []Host) error {
	if cluster == "" || len(replicas) > MaxSlots {
		return fmt.Errorf("a cluster needs a name and at most %d replicas", MaxSlots)
	}
	if _, err := os.Stat(filepath.Join(dir, authorityName+certSuffix)); err == nil {
		return fmt.Errorf("%s holds a certificate authority, and a new one would lock out every certificate that it signed; use an empty directory: %w", dir, fs.ErrExist)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	root, err := sign(nil, authorityYears, &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{cluster}, CommonName: authorityCommonName},
		NotBefore: time.Now().Add(-clockSkew),
		KeyUsage:  x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	})
	if err != nil {
		return err
	}
	ca := authority{dir: dir, cluster: cluster, root: root}
	for slot, host := range replicas {
		if err := ca.issueReplica(slot, host); err != nil {
			return err
		}
	}
	for _, role := range []Role{RoleRead, RoleWrite, RoleAdmin} {
		if err := ca.issueClient(string(role), role); err != nil {
			return err
		}
	}
	// The authority is saved last, so that an interrupted call can be repeated.
	return save(dir, authorityName, root)
}

// IssueClient makes or renews a client's certificate, with the authority in dir.
func IssueClient(dir, name string, role Role) error {
	switch {
	case !role.isClient():
		return fmt.Errorf("%q is not a client's role; use read, write, admin, or party-N with a number from 1 to 65535", role)
	case name == "" || strings.ContainsAny(name, `/\`):
		return fmt.Errorf("%q cannot name a client; use a plain word", name)
	case strings.EqualFold(name, authorityName) || strings.HasPrefix(strings.ToLower(name), "replica-"):
		return fmt.Errorf("the name %q is kept for the cluster's own files; choose another", name)
	}
	ca, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	switch old := holderOfFile(dir, name).Role; {
	case old == RoleFront:
		return fmt.Errorf("%s%s is a front's certificate; choose another name", name, certSuffix)
	case old.isClient() && !old.SharesIDsWith(role):
		return fmt.Errorf("%s%s has the %s role, and the %s role has other ids, so a payment that is retried with the renewal would be made twice; "+
			"choose another name, and see \"Moving a writer\" in docs/parties.md", name, certSuffix, old, role)
	}
	return ca.issueClient(name, role)
}

// IssueFront makes or renews a front's certificate, with the authority in dir.
func IssueFront(dir, name string, host Host) error {
	if err := CheckFrontName(name); err != nil {
		return err
	}
	ca, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	if holderOfFile(dir, name).Role.isClient() {
		return fmt.Errorf("%s%s is a client's certificate; give the front another name", name, certSuffix)
	}
	return ca.issue(Identity{Cluster: ca.cluster, Role: RoleFront, Name: name}, serverTemplate(host))
}

// holderOfFile returns whose certificate NAME.crt in dir is, or zero if there is no such certificate.
func holderOfFile(dir, name string) (id Identity) {
	if cert, err := ReadCertificate(dir, name); err == nil {
		id, _ = Identify(cert)
	}
	return id
}

// IssueReplica makes or renews a replica's certificate, with the authority in dir.
func IssueReplica(dir string, slot int, host Host) error {
	if slot < 0 || slot >= MaxSlots {
		return fmt.Errorf("there is no slot %d; the last is at most %d", slot, MaxSlots-1)
	}
	ca, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	return ca.issueReplica(slot, host)
}

type authority struct {
	dir, cluster string
	root         *tls.Certificate
	trusted      []*x509.Certificate // every authority in ca.crt
}

func loadAuthority(dir string) (authority, error) {
	stem := filepath.Join(dir, authorityName)
	root, err := loadMatchingPair(stem)
	if err != nil {
		return authority{}, fmt.Errorf("signing needs the directory that holds the cluster's ca.crt and ca.key: %w", err)
	}
	if len(root.Leaf.Subject.Organization) != 1 {
		return authority{}, fmt.Errorf("%s%s was not made by `ledgerlog certs`; sign with the tool that made it", stem, certSuffix)
	}
	trusted, err := readCertificates(stem + certSuffix)
	return authority{dir: dir, cluster: root.Leaf.Subject.Organization[0], root: &root, trusted: trusted}, err
}

// loadMatchingPair loads a key, and the certificate that belongs to it. While an authority is being
// replaced, ca.crt holds the certificates of both the old and the new authority.
func loadMatchingPair(stem string) (pair tls.Certificate, err error) {
	certificates, err := readPEM(stem + certSuffix)
	if err != nil {
		return pair, err
	}
	key, err := readPEM(stem + keySuffix)
	if err != nil {
		return pair, err
	}
	for {
		pair, err = tls.X509KeyPair(certificates, key) // tries only the first certificate
		_, certificates = pem.Decode(certificates)
		if next, _ := pem.Decode(certificates); err == nil || next == nil {
			return pair, err
		}
	}
}

func (a authority) issueClient(name string, role Role) error {
	return a.issue(Identity{Cluster: a.cluster, Role: role, Name: name},
		&x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

func (a authority) issueReplica(slot int, host Host) error {
	return a.issue(Identity{Cluster: a.cluster, Role: RoleReplica, Slot: slot, Name: ReplicaName(slot)}, serverTemplate(host))
}

func serverTemplate(host Host) *x509.Certificate {
	template := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	names := []string{"localhost", "127.0.0.1", "::1"}
	for _, name := range host.Names {
		if bare, _, err := net.SplitHostPort(name); err == nil {
			name = bare
		}
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return template
}

func (a authority) issue(id Identity, template *x509.Certificate) error {
	token, err := savedToken(a.dir, id.Name)
	if err != nil {
		return err
	}
	uris := []string{id.uri()}
	for part := range slices.Chunk([]byte(token), tokenLength) { // each part was a whole token before cluster version 6
		uris = append(uris, TokenURI(string(part)))
	}
	for _, text := range uris {
		uri, err := url.Parse(text)
		if err != nil {
			return err
		}
		template.URIs = append(template.URIs, uri)
	}
	template.Subject = pkix.Name{Organization: []string{id.Cluster}, CommonName: id.Name}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	replaced, _ := ReadCertificate(a.dir, id.Name) // nil if there is none
	if replaced != nil {
		template.Subject.OrganizationalUnit = []string{renewalUnit}
	}
	template.NotBefore = validFrom(time.Now(), replaced, a.trusted)
	if now := time.Now(); token != "" && template.NotBefore.After(now) {
		template.NotBefore = now // the token sets it apart from the one that it replaces
	}
	pair, err := sign(a.root, holderYears, template)
	if err != nil {
		return fmt.Errorf("signing the certificate of %v: %w", id, err)
	}
	return save(a.dir, id.Name, pair)
}

// renewalUnit is the organizational unit of a certificate that has replaced another, and so another key, in its directory.
const renewalUnit = "renewal"

// IsFreshRenewal reports whether this package has made a certificate within the last day, in place of an earlier one.
func IsFreshRenewal(cert *x509.Certificate) bool {
	made := cert.NotAfter.AddDate(-holderYears, 0, 0) // its start may be backdated
	return IsOwn(cert) && slices.Contains(cert.Subject.OrganizationalUnit, renewalUnit) && time.Since(made) < 24*time.Hour
}

// sign makes a key and its certificate, which is self-signed if issuer is nil.
func sign(issuer *tls.Certificate, years int, template *x509.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotAfter = time.Now().AddDate(years, 0, 0)
	template.BasicConstraintsValid = true
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func save(dir, name string, pair *tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	stem := filepath.Join(dir, name)
	if err := writeFile(stem+keySuffix, 0o600, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})); err != nil {
		return err
	}
	return writeFile(stem+certSuffix, 0o644, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw}))
}

// writeFile replaces a file atomically, because a running process may reload it at any time.
func writeFile(path string, mode os.FileMode, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}
