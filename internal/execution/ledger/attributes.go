package ledger

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// attributes are the fields of an account that never change.
type attributes struct {
	id        ID
	overdraft int64
	currency  Currency
}

// An attributeRow stores an account's attributes in 24 bytes.
type attributeRow struct {
	id       ID
	currency Currency
	check    uint8 // of the other fields; see checkword.go
	// overdraft is the overdraft itself if that fits. A value below [Unlimited] names an element of [largeOverdrafts].
	overdraft int32
}

func (t *attributeRow) checkWord() uint8 {
	word := binary.LittleEndian.Uint64(t.id[:8]) ^ binary.LittleEndian.Uint64(t.id[8:]) ^ uint64(uint32(t.overdraft))
	return parity(word) ^ t.currency[0] ^ t.currency[1] ^ t.currency[2]
}

// largeOverdrafts is a dictionary of the overdrafts that need more than 31 bits. It is only appended to, and is read without a lock.
type largeOverdrafts struct {
	adding sync.Mutex // a [Restorer] adds from several goroutines
	list   atomic.Pointer[[]largeOverdraft]
}

type largeOverdraft struct {
	value int64
	check int64 // the complement of value
}

// recentOverdrafts is how many of the newest elements are searched for one to share. A ledger has few kinds of large limit.
const recentOverdrafts = 32

// encode returns [attributeRow.overdraft].
func (l *largeOverdrafts) encode(overdraft int64) int32 {
	if overdraft <= math.MaxInt32 {
		return int32(overdraft)
	}
	l.adding.Lock()
	defer l.adding.Unlock()
	list, wanted := l.all(), largeOverdraft{overdraft, ^overdraft}
	first := max(len(list)-recentOverdrafts, 0)
	if i := slices.Index(list[first:], wanted); i >= 0 {
		return int32(Unlimited - 1 - first - i)
	}
	l.list.Store(new(append(list, wanted)))
	return int32(Unlimited - 1 - len(list))
}

func (l *largeOverdrafts) all() []largeOverdraft {
	if list := l.list.Load(); list != nil {
		return *list
	}
	return nil
}

// overdraft returns the overdraft that an account was opened with.
func (d *Directory) overdraft(t *attributeRow) int64 {
	if t.overdraft >= Unlimited {
		return int64(t.overdraft)
	}
	return d.largeOverdraft(Unlimited - 1 - int(t.overdraft))
}

func (d *Directory) largeOverdraft(i int) int64 {
	if list := d.table.overdrafts.all(); i < len(list) && list[i].check == ^list[i].value {
		return list[i].value
	}
	d.reportCorruption()
	return 0
}

func (d *Directory) attributes(o Ordinal) *attributeRow {
	page, row := o.locate()
	return &present(d.pages[page])[row]
}

// checked returns an account's attributes, after it has verified them.
func (d *Directory) checked(o Ordinal) *attributeRow {
	t := d.attributes(o)
	if t.check != t.checkWord() {
		d.reportCorruption()
	}
	return t
}

func (d *Directory) unpack(t *attributeRow) attributes {
	return attributes{id: t.id, overdraft: d.overdraft(t), currency: t.currency}
}

func (d *Directory) setAttributes(o Ordinal, t attributes) {
	packed := attributeRow{id: t.id, currency: t.currency, overdraft: d.table.overdrafts.encode(t.overdraft)}
	packed.check = packed.checkWord()
	*d.attributes(o) = packed
}

// hash is the attributes' share of their account's leaf in the hash tree.
func (t *attributes) hash(o Ordinal) uint64 {
	return hashAttributes(o, &t.id, t.overdraft, &t.currency)
}

func (d *Directory) attributesHash(o Ordinal) uint64 {
	t := d.attributes(o)
	return hashAttributes(o, &t.id, d.overdraft(t), &t.currency)
}

// hashAttributes weighs the attributes by their ordinal, so that equal errors in two accounts don't cancel. Every factor is odd,
// and so loses no bit. The sum is linear, and is mixed, since small errors in two accounts could otherwise cancel.
func hashAttributes(o Ordinal, id *ID, overdraft int64, currency *Currency) uint64 {
	const factor = 0x9e3779b97f4a7c15
	sum := binary.LittleEndian.Uint64(id[:8])
	sum = sum*factor + binary.LittleEndian.Uint64(id[8:])
	sum = sum*factor + uint64(overdraft)
	sum = sum*factor + uint64(currency[0]) + uint64(currency[1])<<8 + uint64(currency[2])<<16
	return mix(sum * (2*uint64(o) + 1))
}
