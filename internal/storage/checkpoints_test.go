package storage

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

func FuzzReadCheckpoint(f *testing.F) {
	f.Add(Checkpoint{}.Append(nil))
	f.Add(Checkpoint{Manifest: blob.Sum([]byte("x"), 64), Bytes: 9}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		if c := ReadCheckpoint(r); r.Finish() == nil && ReadCheckpoint(wire.NewReader(c.Append(nil))) != c {
			t.Fatalf("accepted %+v", c)
		}
	})
}
