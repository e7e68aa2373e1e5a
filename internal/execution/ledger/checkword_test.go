package ledger

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"unsafe"
)

// memoryOf returns every part of memory that belongs to one account.
func memoryOf(a *Accounts, o Ordinal) map[string][]byte {
	t := a.directory.attributes(o)
	parts := map[string][]byte{
		"id": t.id[:], "currency": t.currency[:],
		"overdraft": bytesOf(unsafe.Slice(&t.overdraft, 1)), "row": bytesOf(unsafe.Slice(a.row(o), 1)),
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
	var decided Decision
	decide := func(debit, credit ID, named Parties) {
		op := Op{Kind: Transfer, Debit: debit, Credit: credit, Amount: 1}
		decided = Decision{}
		a.Decide(&decided, &op, new(a.directory.Resolve(&op, named)), Unbounded())
	}
	for use, read := range map[string]func(){
		"read":       func() { a.Get(id) },
		"debit":      func() { decide(id, other, Parties{}) },
		"credit":     func() { decide(other, id, Parties{}) },
		"short form": func() { decide(ID{}, ID{1}, Parties{flipped, 1}) },
	} {
		read()
		sound := decided
		for name, bytes := range memoryOf(a, flipped) {
			for bit := range 8 * len(bytes) {
				bytes[bit/8] ^= 1 << (bit % 8)
				read()
				unused := name != "row" && use == "short form"
				if found := a.directory.table.corrupt.Swap(false); found == unused {
					t.Errorf("a %s with bit %d of the %s flipped: found is %t", use, bit, name, found)
				}
				if unused && !reflect.DeepEqual(decided, sound) {
					t.Errorf("bit %d of the %s goes unnoticed, but changes the decision on a %s", bit, name, use)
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
		a.Execute(&Op{Kind: OpenAccount, ID: ID{0xff, byte(i), byte(i >> 8)}}, new(Resolved), Unbounded())
	}
	if a.Get(id) == nil && a.directory.Corruption() == nil {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestTwoFlippedBitsInACellHideNoAccount(t *testing.T) {
	a := openedAccounts(10)
	id := a.directory.ID(5)
	*(*cell)(unsafe.Pointer(&memoryOf(a, 5)["cell"][0])) ^= 3 << 62
	if a.Get(id) == nil && a.directory.Corruption() == nil {
		t.Error("the account is gone, and no check has failed")
	}
}

// hiddenSilently reports whether a read misses an account, and no check has failed. It forgets any failure.
func hiddenSilently(a *Accounts, id ID) bool {
	hidden := a.Get(id) == nil
	return !a.directory.table.corrupt.Swap(false) && hidden
}

func TestNoChangeToACellHidesItsAccount(t *testing.T) {
	a := openedAccounts(20_000)
	id := a.directory.ID(5)
	changed := (*uint64)(unsafe.Pointer(&memoryOf(a, 5)["cell"][0]))
	masks := []uint64{*changed, ^*changed, 7 << 50} // the first erases the cell
	for high := range 64 {
		for low := range high {
			masks = append(masks, 1<<high|1<<low)
		}
	}
	for _, mask := range masks {
		*changed ^= mask
		if hiddenSilently(a, id) {
			t.Fatalf("the bits %#x hide the account", mask)
		}
		*changed ^= mask
	}
}

func TestAnErasedCellIsFoundAfterTheTableHasGrown(t *testing.T) {
	a := openedAccounts(10)
	id := a.directory.ID(5)
	clear(memoryOf(a, 5)["cell"])
	for i := range 20_000 {
		a.Execute(&Op{Kind: OpenAccount, ID: ID{0xff, byte(i), byte(i >> 8)}}, new(Resolved), Unbounded())
	}
	if hiddenSilently(a, id) {
		t.Error("the account is gone, and no check has failed")
	}
}

// These two bits cancel in the check word, and in the checksum of all attributes too.
func TestTwoFlippedBitsInAnIDHideNoAccount(t *testing.T) {
	a := openedAccounts(10)
	id, wrong := a.directory.ID(5), a.directory.attributes(5)
	wrong.id[7] ^= 0x80
	wrong.id[15] ^= 0x80
	if hiddenSilently(a, id) {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestAWrongHashAtAnInsertionHidesNoAccount(t *testing.T) {
	a, id := openedAccounts(10), ID{0xff}
	a.add(attributes{id: id})
	a.directory.table.insert(a.directory.table.hash(&id)^1, 11, func(Ordinal) bool { return false })
	if hiddenSilently(a, id) {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestNoWrongStepOfAnInsertionHidesAnAccount(t *testing.T) {
	const count = 5000
	id, never := ID{0xff}, func(Ordinal) bool { return false }
	for name, insert := range map[string]func(*table, uint64){
		"no insertion":  func(*table, uint64) {},
		"wrong tag":     func(t *table, hash uint64) { t.insert(hash^3<<40, count+1, never) },
		"wrong ordinal": func(t *table, hash uint64) { t.insert(hash, 1, never) },
		"wrong cell": func(t *table, hash uint64) {
			i := int(hash % shardCount)
			s := t.shards[i].Load().doubled() // so that it has two empty cells
			t.replaceShard(i, s)
			t.fill(i, nextEmpty(s, nextEmpty(s, s.home(hash))+1), uint64(newCell(hash, count+1)))
		},
	} {
		a := openedAccounts(count)
		a.add(attributes{id: id})
		insert(a.directory.table, a.directory.table.hash(&id))
		if hiddenSilently(a, id) {
			t.Errorf("%s: the account is gone, and no check has failed", name)
		}
	}
}

// nextEmpty returns the first empty cell from a given one on.
func nextEmpty(s shard, at int) int {
	for s[at%len(s)].Load() != 0 {
		at++
	}
	return at % len(s)
}

func TestAWrongMoveToALargerShardHidesNoAccount(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		a := openedAccounts(5000)
		id, table := a.directory.ID(5), a.directory.table
		hash := table.hash(&id)
		larger, value := table.shards[hash%shardCount].Load().doubled(), uint64(newCell(hash, 5))
		elsewhere := nextEmpty(larger, larger.home(hash))
		for at := range larger {
			larger[at].CompareAndSwap(value, 0)
		}
		if !dropped {
			larger[elsewhere].Store(value)
		}
		table.replaceShard(int(hash%shardCount), larger)
		if hiddenSilently(a, id) {
			t.Errorf("dropped is %t: the account is gone, and no check has failed", dropped)
		}
	}
}

func TestAWrongHashInARestorationHidesNoAccount(t *testing.T) {
	const count = 1000
	source, r, batch := openedAccounts(count).directory, newRestorer(count), new(tableBatch)
	d := &r.accounts.directory
	for o := Ordinal(1); o <= count; o++ {
		d.setAttributes(o, source.unpack(source.attributes(o)))
		batch.add(d, o)
	}
	entries := batch.entries[d.table.hash(new(d.ID(5)))%shardCount]
	entries[slices.IndexFunc(entries, func(e tableEntry) bool { return e.ordinal == 5 })].hash ^= 1 << 50
	if err := r.insertBatch(batch); err != nil {
		t.Fatal(err)
	}
	if hiddenSilently(r.accounts, d.ID(5)) {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestAFlippedBitInTheSeedHidesNoAccount(t *testing.T) {
	a := openedAccounts(10)
	bytesOf(unsafe.Slice(&a.directory.table.seed, 1))[3] ^= 1
	if hiddenSilently(a, a.directory.ID(5)) {
		t.Error("the account is gone, and no check has failed")
	}
}

func TestASearchThatMissesAnAccountInASoundTableIsFound(t *testing.T) {
	a := openedAccounts(10)
	id := a.directory.ID(5)
	a.directory.checkAbsence(&id)
	if a.directory.Corruption() == nil {
		t.Error("the account passes for absent")
	}
}

func TestNoReadOfAnUnknownAccountFailsInSoundMemory(t *testing.T) {
	const count = 20_000
	grown := populated(count)
	snapshot, restorer := grown.Snapshot(), newRestorer(count)
	err := errors.Join(
		restorer.AddAttributes(snapshot.AppendAttributes(nil, 0, count), 0, count),
		restorer.AddBalances(snapshot.AppendBalances(nil, 0, count), 0, count))
	restored, finishErr := restorer.Finish()
	if err = errors.Join(err, finishErr); err != nil {
		t.Fatal(err)
	}
	for _, a := range []*Accounts{NewAccounts(), restored, grown} {
		for n := range 2 * count {
			id := numbered(2*count + n)
			if a.Get(id) != nil || a.directory.Corruption() != nil {
				t.Fatalf("among %d accounts, a read of an unknown account fails", a.directory.count)
			}
			a.Execute(&Op{Kind: OpenAccount, ID: id}, new(Resolved), Unbounded())
		}
	}
}
