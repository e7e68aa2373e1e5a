package checkpoint

import (
	"reflect"
	"testing"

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
	m := Manifest{
		Oldest: 5, Settings: []byte{1}, Parts: []Part{{Rows: 3, Immutable: ref, Mutable: ref}},
		Segments: []Segment{{Span: segment.Span{First: 5, Count: 2, Size: 100}, Ref: ref}},
	}
	if !reflect.DeepEqual(must(Decode(m.Encode())), &m) {
		f.Fatal("a manifest did not survive encoding")
	}
	f.Add(m.Encode())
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
