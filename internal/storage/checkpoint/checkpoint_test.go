package checkpoint

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs/memfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestUnchangedPartsAreNotWrittenAgain(t *testing.T) {
	fs, accounts := memfs.New(), ledger.NewAccounts()
	blobs := must(blob.Open(fs))
	for n := range 200 {
		op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1, byte(n)}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 9}
		accounts.Execute(&op, new(ledger.Route))
	}
	write := func(earlier []Part) *Manifest {
		w := Writer{Manifest: Manifest{Oldest: 1}, Accounts: accounts.Snapshot(), ChunkBytes: 64}
		for w.More() {
			if err := w.WritePart(blobs, earlier); err != nil {
				t.Fatal(err)
			}
		}
		return must(Read(blobs, must(w.Finish(blobs))))
	}
	before := write(nil)
	accounts.Execute(&ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1, 70}, Credit: ledger.ID{1, 71}, Amount: 5}, new(ledger.Route))
	after := write(before.Parts)
	fresh := slices.DeleteFunc(after.State(), func(ref blob.Ref) bool { return slices.Contains(before.State(), ref) })
	if len(after.Parts) != 4 || !slices.Equal(fresh, []blob.Ref{after.Parts[1].Balances}) {
		t.Errorf("%d parts, of which %v are new", len(after.Parts), fresh)
	}

	calls := fs.Calls()
	write(after.Parts)
	if used := fs.Calls() - calls; used > 2 {
		t.Errorf("an unchanged checkpoint took %d calls, which is more than reading its manifest", used)
	}

	blobs.MarkDamaged(after.Parts[0].Terms)
	if restored := must(write(after.Parts).ReadAccounts(blobs)); !blobs.Has(after.Parts[0].Terms) || restored.Get(ledger.ID{1, 71}).Balance != 5 {
		t.Error("a damaged part was not written again")
	}
}

func FuzzDecode(f *testing.F) {
	ref := blob.Sum(make([]byte, 100), 64)
	m := Manifest{
		Oldest: 5, Settings: []byte{1}, Parts: []Part{{Accounts: 3, Terms: ref, Balances: ref}},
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
