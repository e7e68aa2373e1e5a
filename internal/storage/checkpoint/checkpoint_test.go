package checkpoint

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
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

func TestALoaderReadsTermsOnceAcrossCheckpoints(t *testing.T) {
	blobs, accounts := must(blob.Open(memfs.New())), ledger.NewAccounts()
	write := func(more, chunkBytes int) *Manifest {
		for range more {
			n := accounts.Directory().Len()
			op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1, byte(n), byte(n >> 8)}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 9}
			accounts.Execute(&op, new(ledger.Route))
		}
		accounts.Execute(&ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1, 1}, Credit: ledger.ID{1, 2}, Amount: 1}, new(ledger.Route))
		w := Writer{Manifest: Manifest{Oldest: 1}, Accounts: accounts.Snapshot(), ChunkBytes: chunkBytes}
		for w.More() {
			if err := w.WritePart(blobs, nil); err != nil {
				t.Fatal(err)
			}
		}
		return must(Read(blobs, must(w.Finish(blobs))))
	}
	for _, laterChunkBytes := range []int{64, 100} {
		var loader Loader
		early := write(200, 64)
		for must(loader.Advance(early, blobs)) {
		}
		late := write(150, laterChunkBytes)
		if laterChunkBytes == 64 {
			err := blobs.Collect(func(hash blob.Hash) bool { return hash != early.Parts[0].Terms.Hash })
			if err != nil || !slices.Equal(loader.loaded, early.Lasting()) {
				t.Fatalf("%d parts were loaded early (%v)", len(loader.loaded), err)
			}
		}
		restored := must(loader.Finish(late, blobs))
		for o := range accounts.Directory().Len() {
			id := accounts.Directory().ID(ledger.Ordinal(o + 1))
			if got := restored.Get(id); got == nil || *got != *accounts.Get(id) {
				t.Fatalf("with parts of %d, account %d is %+v", laterChunkBytes, o+1, got)
			}
		}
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
