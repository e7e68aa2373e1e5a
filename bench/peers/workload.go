package main

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/ledgerlog/ledgerlog/client"
)

// Every system gets the same transfers: time-ordered ids, a million accounts of
// which a few are very hot, and a 32-byte memo that doesn't compress.
const (
	accounts  = 1_000_000
	memoBytes = 32
	// transferBytes is how a peer gets one: id, debit, credit, amount, memo.
	transferBytes = 3*16 + 8 + memoBytes
)

// Draws are made ahead of time, so that the driver is not what is measured.
var picks, noise = func() ([]uint32, []byte) {
	source := rand.NewChaCha8([32]byte{})
	zipf := rand.NewZipf(rand.New(source), 1.1, 1, accounts-1)
	picks, noise := make([]uint32, 1<<22), make([]byte, 64<<20)
	for i := range picks {
		picks[i] = uint32(zipf.Uint64())
	}
	_, _ = source.Read(noise)
	return picks, noise
}()

// accountID looks random, as a real one would.
func accountID(n uint32) (id client.ID) {
	x := (uint64(n) + 1) * 0x9e3779b97f4a7c15
	binary.LittleEndian.PutUint64(id[:], x)
	binary.LittleEndian.PutUint64(id[8:], (x^x>>32)*0xbf58476d1ce4e5b9)
	return id
}

// makeTransfers reuses ops for n new transfers.
func makeTransfers(ops []client.Op, n int) []client.Op {
	ops = ops[:0]
	picks, noise := picks[rand.IntN(len(picks)-2*n):], noise[rand.IntN(len(noise)-n*memoBytes):]
	for i := range n {
		debit, credit := picks[2*i], picks[2*i+1]
		if debit == credit {
			credit = (credit + 1) % accounts
		}
		ops = append(ops, client.Op{
			Kind: client.KindTransfer, ID: client.NewID(), Debit: accountID(debit), Credit: accountID(credit),
			Amount: 1 + rand.Int64N(100_000), Memo: noise[i*memoBytes:][:memoBytes],
		})
	}
	return ops
}

func encode(transfers []client.Op) []byte {
	b := make([]byte, 0, len(transfers)*transferBytes)
	for i := range transfers {
		t := &transfers[i]
		b = append(append(append(b, t.ID[:]...), t.Debit[:]...), t.Credit[:]...)
		b = append(binary.LittleEndian.AppendUint64(b, uint64(t.Amount)), t.Memo...)
	}
	return b
}
