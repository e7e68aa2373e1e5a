package ledger

import (
	"bytes"
	"math"
	"strings"
	"testing"
)

var euro = Currency{'E', 'U', 'R'}

var validOps = []Op{
	{Kind: OpenAccount, ID: ID{1}, Currency: euro},
	{Kind: OpenAccount, ID: ID{1}, Currency: euro, Overdraft: Unlimited},
	{Kind: OpenAccount, ID: ID{1}, Currency: euro, Overdraft: math.MaxInt64},
	{Kind: Transfer, ID: ID{1}, Debit: ID{2}, Credit: ID{3}, Amount: 1},
	{Kind: Transfer, ID: ID{1}, Amount: math.MaxInt64, Memo: make([]byte, MaxMemoBytes)},
}

func TestOpsSurviveEncoding(t *testing.T) {
	var batch []byte
	for _, op := range validOps {
		b := op.Append(nil)
		var decoded Op
		if rest, err := DecodeOp(b, &decoded); err != nil || len(rest) > 0 || !decoded.Equal(&op) || op.Validate() != nil {
			t.Errorf("%+v came back as %+v, %v", op, decoded, err)
		}
		if len(b) < MinOpBytes || len(b) > MaxOpBytes {
			t.Errorf("%+v takes %d bytes", op, len(b))
		}
		for cut := range len(b) {
			if _, err := DecodeOp(b[:cut], &decoded); err == nil {
				t.Errorf("%d of %d bytes were accepted", cut, len(b))
			}
		}
		batch = append(batch, b...)
	}
	if count, _, err := CountLogged(batch); count != len(validOps) || err != nil {
		t.Errorf("counted %d, %v", count, err)
	}
}

func TestValidateSaysWhatIsWrong(t *testing.T) {
	for want, op := range map[string]Op{
		"all zeros":            {Kind: Transfer, Amount: 1},
		"must open an account": {ID: ID{1}},
		"such as USD":          {Kind: OpenAccount, ID: ID{1}, Currency: Currency{'e', 'u', 'r'}},
		"is negative":          {Kind: OpenAccount, ID: ID{1}, Currency: euro, Overdraft: -2},
		"takes no debit":       {Kind: OpenAccount, ID: ID{1}, Currency: euro, Amount: 1},
		"not positive":         {Kind: Transfer, ID: ID{1}},
		"shorten":              {Kind: Transfer, ID: ID{1}, Amount: 1, Memo: make([]byte, MaxMemoBytes+1)},
		"no currency":          {Kind: Transfer, ID: ID{1}, Amount: 1, Currency: euro},
	} {
		if err := op.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", op, err, want)
		}
	}
}

// FuzzDecodeOp demands that whatever is accepted is valid and has no other encoding.
func FuzzDecodeOp(f *testing.F) {
	for _, op := range validOps {
		f.Add(op.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		op := validOps[len(b)%len(validOps)] // nothing of it may remain
		rest, err := DecodeOp(b, &op)
		if err == nil && (op.Validate() != nil || !bytes.Equal(op.Append(nil), b[:len(b)-len(rest)])) {
			t.Fatalf("accepted %+v", op)
		}
	})
}
