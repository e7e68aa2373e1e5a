package checkpoint

import (
	"reflect"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func FuzzDecode(f *testing.F) {
	ref := blob.Sum(make([]byte, 100), 64)
	for _, version := range []vsr.Version{0, namedTablesVersion} {
		m := Manifest{
			Base: vsr.Base{Roster: vsr.Roster{Version: version}}, Oldest: 5, Settings: []byte{1},
			Tables:   []Table{{Name: AttributesTable, AppendOnly: true, Parts: []Part{{3, ref, 0, 0}}}, {Name: BalancesTable, Parts: []Part{{3, ref, 0, 0}}}},
			Segments: []Segment{{Span: segment.Span{First: 5, Count: 2, Size: 100}, Ref: ref}},
		}
		if version == namedTablesVersion {
			m.Tables = append(m.Tables, Table{Name: "third", Frozen: true, Parts: []Part{{1, ref, 0, 0}, {2, ref, 0, 0}}},
				Table{Name: "fourth", Parts: []Part{{1, ref, 2, 0}, {2, ref, 0, 0}}, Deltas: [][]Part{{{2, ref, 0, 0}}, nil}},
				Table{Name: "fifth", Keyed: true, Parts: []Part{{1, ref, 2, 7}, {2, ref, 0, 300}}})
		}
		if got := must(Decode(m.Encode())); !reflect.DeepEqual(got, &m) {
			f.Fatalf("a manifest changed in encoding, from\n%+v to\n%+v", &m, got)
		}
		f.Add(m.Encode())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := Decode(b); err == nil && (m.End() < m.Oldest || !reflect.DeepEqual(must(Decode(m.Encode())), m)) {
			t.Fatalf("accepted %+v", m)
		}
	})
}

func FuzzParseMarker(f *testing.F) {
	f.Add(Marker{Index: 7, Manifest: blob.Sum([]byte("x"), 64), Copying: true}.name())
	f.Fuzz(func(t *testing.T, name string) {
		if m, ok := parseMarker(name); ok && m.name() != name {
			t.Fatalf("accepted %+v", m)
		}
	})
}
