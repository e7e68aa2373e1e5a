package cacheline

import (
	"slices"
	"testing"
)

func TestAFootprintHasEveryLineOfWhatWasAdded(t *testing.T) {
	type keys struct{ table [300]byte }
	type half struct{ cipher, unused any }
	secret, unused := new(keys), new(keys)
	conn := &struct {
		in     half
		buffer []byte
	}{half{secret, unused}, make([]byte, 0, 4096)}
	var f Footprint
	f.Add(conn, nil, (*keys)(nil))
	f.AddBehind(conn, []string{"in", "cipher"}, []string{"buffer"}, []string{"renamed", "cipher"})
	f.Prefetch()
	has := func(a Address) bool { return slices.Contains(f.Lines(nil), a&^(lineBytes-1)) }
	if !has(Of(conn)) || !has(Of(secret)) || !has(Of(&secret.table[299])) || !has(At(conn.buffer, maxSliceBytes-1)) {
		t.Errorf("a line is missing from %x", f.Lines(nil))
	}
	if has(Of(&unused.table[150])) || has(At(conn.buffer, 2048)) {
		t.Errorf("%x has a line that no work touches", f.Lines(nil))
	}
}
