package checkpoint

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A Writer stores a checkpoint one blob at a time, from a snapshot, while
// execution goes on.
type Writer struct {
	// Manifest is the caller's to fill, all but its Parts, before Finish.
	Manifest   Manifest
	Accounts   *ledger.Snapshot
	ChunkBytes int

	written int // accounts
	buffer  []byte
}

// partAccounts weighs the syncs that each part costs against the time for which
// one keeps segments from the disk. Ten million accounts make 39 parts.
func (w *Writer) partAccounts() int { return min(w.ChunkBytes, 1<<18) }

// More reports whether some accounts are still to be written.
func (w *Writer) More() bool { return w.written < w.Accounts.Len() }

// WritePart stores the next part. What the store already holds is not written
// again, and the terms of an earlier checkpoint's parts are not even encoded.
func (w *Writer) WritePart(blobs *blob.Store, earlier []Part) (err error) {
	part := Part{Accounts: min(w.partAccounts(), w.Accounts.Len()-w.written)}
	part.Terms = w.sameTerms(earlier, part.Accounts)
	if !blobs.Has(part.Terms) {
		w.buffer = w.Accounts.AppendTerms(w.buffer[:0], w.written, part.Accounts)
		if part.Terms, err = blobs.Put(w.buffer, w.ChunkBytes); err != nil {
			return err
		}
	}
	w.buffer = w.Accounts.AppendBalances(w.buffer[:0], w.written, part.Accounts)
	if part.Balances, err = blobs.Put(w.buffer, w.ChunkBytes); err != nil {
		return err
	}
	w.Manifest.Parts, w.written = append(w.Manifest.Parts, part), w.written+part.Accounts
	return nil
}

// sameTerms returns the earlier blob that has the next part's terms, if any. An
// equal chunk size means that the accounts were cut at the same places.
func (w *Writer) sameTerms(earlier []Part, accounts int) blob.Ref {
	i := len(w.Manifest.Parts)
	if i < len(earlier) && earlier[i].Accounts == accounts && int(earlier[i].Terms.ChunkBytes) == w.ChunkBytes {
		return earlier[i].Terms
	}
	return blob.Ref{}
}

// Finish releases the snapshot and stores the manifest.
func (w *Writer) Finish(blobs *blob.Store) (blob.Ref, error) {
	w.Accounts.Release()
	b := w.Manifest.Encode()
	return blobs.Put(b, max(w.ChunkBytes, len(b)/blob.MaxChunks+1))
}
