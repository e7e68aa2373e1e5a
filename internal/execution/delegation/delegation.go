// Package delegation says for which writers each front may speak. An admin keeps a [Table] in the log's settings.
// A replica refuses a relayed write that the table does not allow, so a stolen front's key can write only as
// the writers that the front already served. No delegation includes an admin's rights.
package delegation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// Lease is for how long a front may serve after it asked for the revocations and the table that it has.
const Lease = 3 * time.Second

const (
	// MaxTableBytes bounds the encoded table, which every checkpoint and every change of settings repeats.
	MaxTableBytes = 64 << 10
	// maxTextBytes bounds a front's name, site and address, and each pattern.
	maxTextBytes = 255
)

// A Grant is one front's row of the table.
type Grant struct {
	Front string // the name in the front's certificate
	Site  string // tells clients which fronts are near each other
	// Address is the host:port that is announced to the front's writers. If it is empty, the front is not announced.
	Address string
	// Writers are names of clients' certificates. One that ends with * stands for every name that begins with the rest.
	// A party goes by its number, and not by its certificate's name: see [Subject].
	Writers []string
}

func (g Grant) validate() error {
	if g.Front == "" || max(len(g.Front), len(g.Site), len(g.Address)) > maxTextBytes {
		return fmt.Errorf("a front needs a name, and its name, site and address may have at most %d bytes each", maxTextBytes)
	}
	if len(g.Writers) == 0 {
		return fmt.Errorf(`name the writers for whom %s may speak, or give "*" for all`, g.Front)
	}
	for _, pattern := range g.Writers {
		if pattern == "" || len(pattern) > maxTextBytes || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return fmt.Errorf("%.64q names no writer: give a certificate's name of at most %d bytes, or the start of such names followed by *", pattern, maxTextBytes)
		}
	}
	return nil
}

// A Table has a grant for each front, in order of name. It is kept encoded, so that it is an immutable value
// that == compares. The zero value lets no front speak for anybody.
type Table struct{ encoded string }

// Decode checks and takes in what [Table.Encoded] returned.
func Decode(encoded string) (Table, error) {
	r := wire.NewReader([]byte(encoded))
	r.Require(len(encoded) <= MaxTableBytes)
	readGrants(r)
	if err := r.Finish(); err != nil {
		return Table{}, fmt.Errorf("the table of fronts: %w", err)
	}
	return Table{encoded}, nil
}

// Encoded returns the table's bytes, which are none if it is empty. The format is part of the log's.
func (t Table) Encoded() string { return t.encoded }

// Grants lists the table's rows.
func (t Table) Grants() []Grant { return readGrants(wire.NewReader([]byte(t.encoded))) }

func readGrants(r *wire.Reader) (grants []Grant) {
	for previous := ""; r.Len() > 0 && r.Err() == nil; {
		g := Grant{Front: string(r.Bytes()), Site: string(r.Bytes()), Address: string(r.Bytes())}
		for count := r.Uvarint(); count > 0 && r.Err() == nil; count-- {
			g.Writers = append(g.Writers, string(r.Bytes()))
		}
		r.Require(g.Front > previous && g.validate() == nil)
		grants, previous = append(grants, g), g.Front
	}
	return grants
}

func encode(grants []Grant) Table {
	var b []byte
	for _, g := range grants {
		for _, text := range [...]string{g.Front, g.Site, g.Address} {
			b = wire.AppendBytes(b, []byte(text))
		}
		b = wire.AppendUvarints(b, uint64(len(g.Writers)))
		for _, pattern := range g.Writers {
			b = wire.AppendBytes(b, []byte(pattern))
		}
	}
	return Table{string(b)}
}

// With returns a table in which a grant has replaced any earlier one for the same front.
func (t Table) With(g Grant) (Table, error) {
	if err := g.validate(); err != nil {
		return t, err
	}
	g.Writers = slices.Compact(slices.Sorted(slices.Values(g.Writers)))
	grants := append(t.Without(g.Front).Grants(), g)
	slices.SortFunc(grants, func(a, b Grant) int { return strings.Compare(a.Front, b.Front) })
	next := encode(grants)
	if len(next.encoded) > MaxTableBytes {
		return t, fmt.Errorf("the table of fronts would have over %d bytes: name writers by a common start, such as bank-*, or remove unused fronts", MaxTableBytes)
	}
	return next, nil
}

// Without returns a table that has no grant for a front.
func (t Table) Without(front string) Table {
	return encode(slices.DeleteFunc(t.Grants(), func(g Grant) bool { return g.Front == front }))
}

// An Index is a [Table] that has been decoded for look-ups. It is immutable. The zero value indexes the empty table.
type Index struct {
	table    Table
	grants   []Grant
	matchers map[string]matcher // by front
}

// A matcher is one grant's set of writers.
type matcher struct {
	names    map[string]bool
	prefixes []string
}

// Index decodes the table.
func (t Table) Index() *Index {
	x := &Index{table: t, grants: t.Grants(), matchers: map[string]matcher{}}
	for _, g := range x.grants {
		m := matcher{names: map[string]bool{}}
		for _, pattern := range g.Writers {
			if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
				m.prefixes = append(m.prefixes, prefix)
			} else {
				m.names[pattern] = true
			}
		}
		x.matchers[g.Front] = m
	}
	return x
}

// Table returns the table that was indexed.
func (x *Index) Table() Table { return x.table }

// Has reports whether a front may speak for anybody.
func (x *Index) Has(front string) bool {
	_, listed := x.matchers[front]
	return listed
}

// Subject returns the name by which grants know a writer. That is "party/N" for a party, so a front that may speak for one party
// can speak neither for another nor for the write role. No front speaks for any other writer whose name begins in that way.
func Subject(name string, party uint16) string {
	switch {
	case party != 0:
		return partyPrefix + strconv.Itoa(int(party))
	case strings.HasPrefix(name, partyPrefix):
		return ""
	}
	return name
}

const partyPrefix = "party/"

// Allows reports whether a front may speak for a writer, which is given as a [Subject]. No front speaks for a writer without a name.
func (x *Index) Allows(front, writer string) bool {
	m := x.matchers[front]
	return m.names[writer] || writer != "" && slices.ContainsFunc(m.prefixes, func(prefix string) bool { return strings.HasPrefix(writer, prefix) })
}

// Announced lists the fronts that have an address, and may speak for a writer. The caller must not modify their lists of writers.
func (x *Index) Announced(writer string) (grants []Grant) {
	for _, g := range x.grants {
		if g.Address != "" && x.Allows(g.Front, writer) {
			grants = append(grants, g)
		}
	}
	return grants
}
