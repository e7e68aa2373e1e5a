package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestUnchangedPartsAreNotWrittenAgain(t *testing.T) {
	fs, accounts := memfs.New(), ledger.NewAccounts()
	blobs := must(blob.Open(fs))
	for n := range 200 {
		op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1, byte(n)}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 9}
		accounts.Execute(&op, new(ledger.Resolved), ledger.Unbounded())
	}
	write := func(earlier *checkpoint.Manifest) *checkpoint.Manifest {
		w := checkpoint.Writer{Manifest: checkpoint.Manifest{Oldest: 1}, State: tablesOf(accounts, new(cuts), checkpoint.Rotation{}, sharedHoldTables), PartRows: defaults.PartRows, ChunkBytes: 64}
		for w.More() {
			if err := w.Step(blobs, earlier, func(err error) { check(t, err) }); err != nil {
				t.Fatal(err)
			}
		}
		return must(checkpoint.Read(blobs, must(w.Finish(blobs, nil))))
	}
	before := write(nil)
	accounts.Execute(&ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1, 70}, Credit: ledger.ID{1, 71}, Amount: 5}, new(ledger.Resolved), ledger.Unbounded())
	after := write(before)
	fresh := slices.DeleteFunc(after.State(), func(ref blob.Ref) bool { return slices.Contains(before.State(), ref) })
	if len(after.Tables[0].Parts) != 4 || !slices.Equal(fresh, []blob.Ref{after.Table(checkpoint.BalancesTable).Parts[1].Ref}) {
		t.Errorf("%d parts, of which %v are new", len(after.Tables[0].Parts), fresh)
	}

	calls := fs.Calls()
	write(after)
	if used := fs.Calls() - calls; used > 2 {
		t.Errorf("an unchanged checkpoint took %d calls, which is more than reading its manifest", used)
	}

	blobs.MarkDamaged(after.Table(checkpoint.AttributesTable).Parts[0].Ref)
	if restored := mustLoad(readAccounts(blobs, write(after), Options{})); !blobs.Has(after.Table(checkpoint.AttributesTable).Parts[0].Ref) || restored.Get(ledger.ID{1, 71}).Balance != 5 {
		t.Error("a damaged part was not written again")
	}
}

func TestALoaderReadsAttributesOnceAcrossCheckpoints(t *testing.T) {
	blobs, accounts := must(blob.Open(memfs.New())), ledger.NewAccounts()
	write := func(more, chunkBytes int) *checkpoint.Manifest {
		for range more {
			n := accounts.Directory().Len()
			op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1, byte(n), byte(n >> 8)}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 9}
			accounts.Execute(&op, new(ledger.Resolved), ledger.Unbounded())
		}
		accounts.Execute(&ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1, 1}, Credit: ledger.ID{1, 2}, Amount: 1}, new(ledger.Resolved), ledger.Unbounded())
		w := checkpoint.Writer{Manifest: checkpoint.Manifest{Oldest: 1}, State: tablesOf(accounts, new(cuts), checkpoint.Rotation{}, sharedHoldTables), PartRows: defaults.PartRows, ChunkBytes: chunkBytes}
		for w.More() {
			if err := w.Step(blobs, nil, func(err error) { check(t, err) }); err != nil {
				t.Fatal(err)
			}
		}
		return must(checkpoint.Read(blobs, must(w.Finish(blobs, nil))))
	}
	for _, laterChunkBytes := range []int{64, 100} {
		loader := checkpoint.NewLoader(blobs, format.NewState, defaults.ParallelRestoreRows, nil)
		early := write(200, 64)
		loaded := must(loader.Advance(early))
		late := write(150, laterChunkBytes)
		if laterChunkBytes == 64 {
			err := blobs.Collect(func(hash blob.Hash) bool { return hash != early.Table(checkpoint.AttributesTable).Parts[0].Ref.Hash })
			if err != nil || loaded != len(early.Shared()) {
				t.Fatalf("%d parts were loaded early (%v)", loaded, err)
			}
		}
		restored := mustLoad(loadAccounts(loader, late, Options{}.WithDefaults()))
		for o := range accounts.Directory().Len() {
			id := accounts.Directory().ID(ledger.Ordinal(o + 1))
			if got := restored.Get(id); got == nil || *got != *accounts.Get(id) {
				t.Fatalf("with parts of %d, account %d is %+v", laterChunkBytes, o+1, got)
			}
		}
	}
}
