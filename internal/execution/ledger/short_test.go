package ledger

import (
	"bytes"
	"testing"
)

func TestOnlyTheLogTakesShortTransfers(t *testing.T) {
	d, want := populated(300).Directory(), transfer(2, 299, 5)
	want.ID = ID{1}
	full := want.Append(nil)
	short := d.Shorten(full, WriterRef{})
	var op Op
	named, _, err := DecodeLogged(short, &op)
	d.Expand(&op, named)
	if err != nil || !op.Equal(want) || len(short) > len(full)-ShortFormSavingBytes {
		t.Errorf("%d bytes became %d, and then %+v (%v)", len(full), len(short), op, err)
	}
	if count, _, _ := CountLogged(append(short, full...)); count != 2 {
		t.Errorf("the log would hold %d operations", count)
	}
	if _, err := DecodeOp(short, &op); err == nil {
		t.Error("a client may name accounts by their ordinals")
	}
}

func FuzzDecodeLogged(f *testing.F) {
	for _, op := range validOps {
		f.Add(op.Append(nil))
	}
	f.Add((&Op{ID: ID{1}, Amount: 1, Memo: []byte("rent")}).appendLogged(nil, Parties{1, 300}))
	f.Fuzz(func(t *testing.T, b []byte) {
		op := validOps[len(b)%len(validOps)] // nothing of it may remain
		named, rest, err := DecodeLogged(b, &op)
		if err == nil && (op.Validate() != nil || !bytes.Equal(op.appendLogged(nil, named), b[:len(b)-len(rest)])) {
			t.Fatalf("accepted %+v of %v", op, named)
		}
	})
}
