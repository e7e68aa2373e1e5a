package checkpoint

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A Table is a named list of rows, stored in parts. A manifest lists only tables that have rows.
type Table struct {
	Name string
	// AppendOnly says that a row never changes or goes away, so later checkpoints share the table's full parts.
	AppendOnly bool
	// Frozen says that the table never changes, and is read from the disk when it is needed. A [Loader] passes over it.
	Frozen bool
	// Keyed says that the table is log-structured, and may have rows that are no longer live. See keyed.go.
	Keyed bool
	Parts []Part // in the order of their rows
	// Deltas change some of the rows in Parts, and apply in this order. The parts of one delta change different rows. See [Rotation].
	Deltas [][]Part
}

// A Part is a range of a table's rows, in one blob. Each row takes at least one byte.
type Part struct {
	Rows    int
	Ref     blob.Ref
	Behind  int    // how many of the table's deltas are newer than the part; in a keyed table, how many checkpoints are
	LastKey uint64 // of the part's last row, in a keyed table
}

// The two tables that a manifest from before [namedTablesVersion] has. Their parts have equal numbers of rows.
const (
	AttributesTable = "attributes"
	BalancesTable   = "balances"
)

// namedTablesVersion is the first cluster version whose manifests name their tables.
const namedTablesVersion = 5

// Table returns the table with a name, which is empty if the manifest does not list it.
func (m *Manifest) Table(name string) Table {
	if i := slices.IndexFunc(m.Tables, func(t Table) bool { return t.Name == name }); i >= 0 {
		return m.Tables[i]
	}
	return Table{Name: name}
}

// Rows returns the number of rows in the table.
func (t Table) Rows() int { return countRows(t.Parts) }

// SharedRows returns the number of rows that later checkpoints need not write again.
func (t Table) SharedRows() int { return countRows(t.shared()) }

// shared returns the parts that later checkpoints will also have. The last part may still gain rows, unless the table is frozen.
func (t Table) shared() []Part {
	if t.Frozen {
		return t.Parts
	}
	if !t.AppendOnly || len(t.Parts) == 0 {
		return nil
	}
	return t.Parts[:len(t.Parts)-1]
}

func countRows(parts []Part) (count int) {
	for _, part := range parts {
		count += part.Rows
	}
	return count
}

// A manifest stores one of these for each table.
const (
	mutableTable = iota
	appendOnlyTable
	frozenTable
	incrementalTable // a mutable table with deltas
	keyedTable
)

func (t Table) class() byte {
	switch {
	case t.Frozen:
		return frozenTable
	case t.AppendOnly:
		return appendOnlyTable
	case t.Keyed:
		return keyedTable
	case len(t.Deltas) > 0:
		return incrementalTable
	}
	return mutableTable
}

func (m *Manifest) appendTables(b []byte) []byte {
	if m.Base.Roster.Version < namedTablesVersion {
		return m.appendPairedTables(b)
	}
	b = binary.AppendUvarint(b, uint64(len(m.Tables)))
	for _, t := range m.Tables {
		b = append(wire.AppendBytes(b, []byte(t.Name)), t.class())
		b = appendParts(b, t.Parts)
		if t.class() == incrementalTable {
			b = t.appendDeltas(b)
		}
		for i := 0; t.Keyed && i < len(t.Parts); i++ {
			b = binary.AppendUvarint(append(b, byte(t.Parts[i].Behind)), t.Parts[i].LastKey)
		}
	}
	return b
}

func appendParts(b []byte, parts []Part) []byte {
	b = binary.AppendUvarint(b, uint64(len(parts)))
	for _, part := range parts {
		b = binary.AppendUvarint(part.Ref.Append(b), uint64(part.Rows))
	}
	return b
}

func readParts(r *wire.Reader) (parts []Part) {
	for range r.Count(len(blob.Hash{})) {
		parts = append(parts, readPart(r, blob.ReadRef(r)))
	}
	return parts
}

func (t Table) appendDeltas(b []byte) []byte {
	for _, part := range t.Parts {
		b = append(b, byte(part.Behind))
	}
	for _, delta := range t.Deltas {
		b = appendParts(b, delta)
	}
	return b
}

// readDeltas also sets how far behind each part is.
func readDeltas(r *wire.Reader, parts []Part) (deltas [][]Part) {
	for i := range parts {
		parts[i].Behind = int(r.Byte())
	}
	for range deltasNeeded(parts) {
		deltas = append(deltas, readParts(r))
	}
	r.Require(len(deltas) > 0)
	return deltas
}

func (m *Manifest) readTables(r *wire.Reader) {
	if m.Base.Roster.Version < namedTablesVersion {
		m.readPairedTables(r)
		return
	}
	for range r.Count(len(blob.Hash{})) {
		name, class := string(r.Bytes()), r.Byte()
		t := Table{Name: name, AppendOnly: class == appendOnlyTable, Frozen: class == frozenTable, Keyed: class == keyedTable}
		r.Require(class <= keyedTable)
		t.Parts = readParts(r)
		if class == incrementalTable {
			t.Deltas = readDeltas(r, t.Parts)
		}
		for i := 0; t.Keyed && i < len(t.Parts); i++ {
			t.Parts[i].Behind, t.Parts[i].LastKey = int(r.Byte()), r.Uvarint()
		}
		r.Require(len(t.Parts) > 0 && len(m.Table(t.Name).Parts) == 0)
		m.Tables = append(m.Tables, t)
	}
}

// readPart reads the number of rows in a blob.
func readPart(r *wire.Reader, ref blob.Ref) Part {
	part := Part{Ref: ref, Rows: int(r.Uvarint())}
	r.Require(part.Rows > 0 && int64(part.Rows) <= ref.Size)
	return part
}

// appendPairedTables encodes the tables as manifests did before [namedTablesVersion].
func (m *Manifest) appendPairedTables(b []byte) []byte {
	attributes, balances := m.Table(AttributesTable).Parts, m.Table(BalancesTable).Parts
	b = binary.AppendUvarint(b, uint64(len(balances)))
	for i, part := range balances {
		b = binary.AppendUvarint(part.Ref.Append(attributes[i].Ref.Append(b)), uint64(part.Rows))
	}
	return b
}

func (m *Manifest) readPairedTables(r *wire.Reader) {
	attributes, balances := Table{Name: AttributesTable, AppendOnly: true}, Table{Name: BalancesTable}
	for range r.Count(2 * len(blob.Hash{})) {
		first := blob.ReadRef(r)
		second := readPart(r, blob.ReadRef(r))
		attributes.Parts = append(attributes.Parts, Part{Rows: second.Rows, Ref: first})
		balances.Parts = append(balances.Parts, second)
	}
	if len(balances.Parts) > 0 {
		m.Tables = []Table{attributes, balances}
	}
}
