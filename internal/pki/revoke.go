package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// RevokedFile lists the certificates that are no longer accepted, beside ca.crt.
//
// It goes by name and date, not by serial number. Whoever deals with a leak knows whose
// key it was, but may not know which of that holder's certificates, nor still have it.
// It is not signed, so it can be written while the authority's key is locked away:
// whoever can put it on a replica could as well replace ca.crt.
const RevokedFile = "revoked.txt"

const revokedHeader = `# Each line is a name and a time. That holder's certificates are refused if their
# validity began before that time. ` + "`ledgerlog certs`" + ` dates them a day early.
`

// revocations give, by holder's name, the earliest start of validity that is accepted.
type revocations map[string]time.Time

func readRevocations(dir string) (revocations, error) {
	path, list := filepath.Join(dir, RevokedFile), revocations{}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		name, badName := url.PathUnescape(fields[0])
		before, badTime := time.Parse(time.RFC3339, fields[len(fields)-1])
		if len(fields) != 2 || badName != nil || badTime != nil {
			return nil, fmt.Errorf("%s, line %d: write a name and a time, such as \"shop 2030-01-31T09:00:00Z\"", path, i+1)
		}
		list.add(name, before)
	}
	return list, nil
}

func (r revocations) add(name string, before time.Time) {
	if before.After(r[name]) {
		r[name] = before.UTC()
	}
}

func (r revocations) check(id Identity, validFrom time.Time) error {
	if validFrom.Before(r[id.Name]) {
		return fmt.Errorf("the certificate of %v is revoked; make a new one with `ledgerlog certs`", id)
	}
	return nil
}

// Revoke adds to the list in dir every certificate that has so far been made for a
// client or a replica. Those that are made afterwards are good.
func Revoke(dir, name string) error {
	text, err := os.ReadFile(filepath.Join(dir, name+certSuffix))
	if err != nil {
		return fmt.Errorf("%w; give the name of a .crt file there, without its ending", err)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return fmt.Errorf("%s%s holds no certificate", name, certSuffix)
	}
	latest, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	id, err := Identify(latest)
	if err != nil {
		return err
	}
	list, err := readRevocations(dir)
	if err != nil {
		return err
	}
	for _, validFrom := range []time.Time{latest.NotBefore, time.Now().Add(-clockSkew).Truncate(time.Second)} {
		list.add(id.Name, validFrom.Add(time.Second))
	}
	return writeFile(filepath.Join(dir, RevokedFile), 0o644, []byte(revokedHeader+strings.Join(list.lines(), "\n")+"\n"))
}

func (r revocations) lines() (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		lines = append(lines, url.PathEscape(name)+" "+r[name].Format(time.RFC3339))
	}
	return lines
}

// A watchlist is the revocations in force, and the open connections that they may come to end.
type watchlist struct {
	mu      sync.Mutex
	revoked revocations
	guards  map[*guard]struct{}
}

type guard struct {
	id        Identity
	validFrom time.Time
	cut       func(why error)
}

// Guard calls cut, once, if a certificate that a handshake accepted is revoked before
// release is called. That may be at once. Cut must not block.
func (c *Credentials) Guard(cert *x509.Certificate, cut func(why error)) (release func()) {
	id, _ := Identify(cert)
	w, g := &c.watchlist, &guard{id, cert.NotBefore, cut}
	w.mu.Lock()
	err := w.revoked.check(id, g.validFrom)
	if err == nil {
		w.guards[g] = struct{}{}
	}
	w.mu.Unlock()
	if err != nil {
		cut(err)
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.guards, g)
	}
}

// Revoked returns the lines of the list that is in force.
func (c *Credentials) Revoked() []string {
	c.watchlist.mu.Lock()
	defer c.watchlist.mu.Unlock()
	return c.watchlist.revoked.lines()
}

func (w *watchlist) check(id Identity, validFrom time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revoked.check(id, validFrom)
}

// reload keeps the old list if the file can't be read.
func (w *watchlist) reload(dir string) error {
	list, err := readRevocations(dir)
	if err != nil {
		return err
	}
	for g, why := range w.enforce(list) {
		g.cut(why)
	}
	return nil
}

func (w *watchlist) enforce(list revocations) map[*guard]error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if maps.EqualFunc(list, w.revoked, time.Time.Equal) {
		return nil
	}
	w.revoked = list
	condemned := map[*guard]error{}
	for g := range w.guards {
		if err := list.check(g.id, g.validFrom); err != nil {
			condemned[g] = err
			delete(w.guards, g)
		}
	}
	return condemned
}
