package ledger

import (
	"testing"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// memoryOf returns every part of memory that belongs to one account.
func memoryOf(a *Accounts, o Ordinal) map[string][]byte {
	t := a.directory.attributes(o)
	parts := map[string][]byte{
		"id": t.id[:], "currency": t.currency[:],
		"overdraft": bytesOf(unsafe.Slice(&t.overdraft, 1)), "balance": bytesOf(unsafe.Slice(a.writable(o), 1)),
	}
	cells := *a.directory.table.shards[a.directory.table.hash(&t.id)%shardCount].Load()
	for at := range cells {
		if cell(cells[at].Load()).ordinal() == o {
			parts["cell"] = bytesOf(cells[at : at+1])
		}
	}
	return parts
}

func TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse(t *testing.T) {
	const flipped = Ordinal(600)
	a := openedAccounts(1001)
	id, other := a.directory.ID(flipped), a.directory.ID(1)
	decide := func(debit, credit ID, named Parties) {
		ops, resolved := []Op{{Kind: Transfer, Debit: debit, Credit: credit, Amount: 1}}, make([]Resolved, 1)
		a.Directory().Resolve(ops, []Parties{named}, resolved)
		a.Decide(&ops[0], &resolved[0], NoAccountLimit)
	}
	for use, read := range map[string]func(){
		"read":       func() { a.Get(id) },
		"debit":      func() { decide(id, other, Parties{}) },
		"credit":     func() { decide(other, id, Parties{}) },
		"short form": func() { decide(ID{}, ID{1}, Parties{flipped, 1}) },
	} {
		for name, bytes := range memoryOf(a, flipped) {
			for bit := range 8 * len(bytes) {
				bytes[bit/8] ^= 1 << (bit % 8)
				read()
				unused := name == "cell" && use == "short form"
				if found := a.directory.table.corrupt.Swap(false); found == unused {
					t.Errorf("a %s with bit %d of the %s flipped: found is %t", use, bit, name, found)
				}
				bytes[bit/8] ^= 1 << (bit % 8)
			}
		}
		read()
		if a.directory.Corruption() != nil {
			t.Errorf("a %s of sound memory fails its check", use)
		}
	}
}

func TestAFlippedTagIsFoundAfterTheTableHasGrown(t *testing.T) {
	a := openedAccounts(10)
	id := a.directory.ID(5)
	flipped := (*cell)(unsafe.Pointer(&memoryOf(a, 5)["cell"][0]))
	*flipped ^= 1 << 63
	for i := range 20_000 {
		a.Execute(&Op{Kind: OpenAccount, ID: ID{0xff, byte(i), byte(i >> 8)}}, new(Resolved), NoAccountLimit)
	}
	if a.Get(id) == nil && a.directory.Corruption() == nil {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestTwoFlippedBitsInACellHideNoAccount(t *testing.T) {
	knownbug.Open(t, "protocol-flipped-bit-gives-wrong-receipt")
	a := openedAccounts(10)
	id := a.directory.ID(5)
	*(*cell)(unsafe.Pointer(&memoryOf(a, 5)["cell"][0])) ^= 3 << 62
	if a.Get(id) == nil && a.directory.Corruption() == nil {
		t.Error("the account is gone, and no check has failed")
	}
}
