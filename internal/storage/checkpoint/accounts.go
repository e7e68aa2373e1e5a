package checkpoint

import (
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

const (
	// readAhead is how many parts are read and verified while one is decoded.
	readAhead = 3
	// minReadAhead keeps the reads of tiny parts, the simulator's, in a fixed order.
	minReadAhead = 1 << 16
)

// A reading is a part on its way from the disk.
type reading struct {
	terms, balances []byte
	err             error
	done            sync.WaitGroup
}

func (r *reading) start(blobs *blob.Store, part Part) {
	read := func() {
		if r.terms, r.err = blobs.ReadAll(part.Terms); r.err == nil {
			r.balances, r.err = blobs.ReadAll(part.Balances)
		}
	}
	if part.Accounts < minReadAhead {
		read()
	} else {
		r.done.Go(read)
	}
}

// ReadAccounts loads and verifies the manifest's accounts.
func (m *Manifest) ReadAccounts(blobs *blob.Store) (*ledger.Accounts, error) {
	restorer, readings, started := ledger.NewRestorer(m.Accounts()), make([]reading, len(m.Parts)), 0
	defer func() {
		for i := range started {
			readings[i].done.Wait()
		}
	}()
	for i := range readings {
		for ; started < min(i+1+readAhead, len(readings)); started++ {
			readings[started].start(blobs, m.Parts[started])
		}
		r := &readings[i]
		if r.done.Wait(); r.err != nil {
			return nil, r.err
		}
		if err := restorer.Add(r.terms, r.balances); err != nil {
			return nil, err
		}
		r.terms, r.balances = nil, nil
	}
	return restorer.Finish()
}
