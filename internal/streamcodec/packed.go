package streamcodec

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// The first byte of an element in a packed list.
const (
	absent       = 0x00 // no such account or record, or a refused operation
	present      = 0x01 // an account follows
	expired      = 0x00 // in place of an operation: only its id follows
	duplicateBit = 0x80 // is added to a receipt's outcome
)

// A Packer writes one packed list of receipts, records or accounts. Positions and times are
// delta-encoded: each is written as its difference from the one before.
type Packer struct {
	Bytes []byte         // the list so far
	last  ledger.Receipt // the base for the next differences
}

// Receipt appends a receipt. The zero receipt stands for a refused operation. Most receipts have
// the next position and the same time as the one before, and then take three bytes.
func (p *Packer) Receipt(r ledger.Receipt) {
	if r == (ledger.Receipt{}) {
		p.Bytes = append(p.Bytes, absent)
		return
	}
	head := byte(r.Outcome)
	if r.Duplicate {
		head |= duplicateBit
	}
	b := binary.AppendVarint(append(p.Bytes, head), int64(r.Position-p.last.Position))
	p.Bytes = binary.AppendVarint(b, r.Time-p.last.Time)
	p.last = r
}

// Record appends a record, which is nil if absent.
func (p *Packer) Record(r *ledger.Record) {
	if r == nil {
		p.Bytes = append(p.Bytes, absent)
		return
	}
	p.Receipt(ledger.Receipt{Position: r.Position, Time: r.Time, Outcome: r.Outcome})
	if r.Expired() {
		p.Bytes = append(append(p.Bytes, expired), r.Op.ID[:]...)
	} else {
		p.Bytes = r.Op.Append(p.Bytes)
	}
}

// Account appends an account, which is nil if absent.
func (p *Packer) Account(a *ledger.Account) {
	if a == nil {
		p.Bytes = append(p.Bytes, absent)
		return
	}
	b := append(append(append(p.Bytes, present), a.ID[:]...), a.Currency[:]...)
	p.Bytes = binary.AppendVarint(binary.AppendVarint(b, a.Overdraft), a.Balance)
}

// An Unpacker reads what a [Packer] wrote. Its error is sticky: after malformed input,
// [Unpacker.More] returns false and [Unpacker.Finish] returns the error.
type Unpacker struct {
	in   wire.Reader
	last ledger.Receipt
}

// Unpack returns an Unpacker at the start of a list.
func Unpack(list []byte) Unpacker { return Unpacker{in: *wire.NewReader(list)} }

// More reports whether any bytes are left.
func (u *Unpacker) More() bool { return u.in.Len() > 0 }

// Finish returns an error unless the whole list was read and was well formed.
func (u *Unpacker) Finish() error { return u.in.Finish() }

// Receipt reads a receipt, which is zero for a refusal.
func (u *Unpacker) Receipt() ledger.Receipt {
	if head := u.in.Byte(); head != absent {
		return u.receipt(head)
	}
	return ledger.Receipt{}
}

func (u *Unpacker) receipt(head byte) ledger.Receipt {
	u.last.Outcome = ledger.Outcome(head &^ duplicateBit)
	u.last.Duplicate = head&duplicateBit != 0
	u.last.Position += ledger.Position(u.in.Varint())
	u.last.Time += u.in.Varint()
	u.in.Require(u.last.Outcome != 0)
	return u.last
}

// Record reads a record into r, unless it is absent. The memo aliases the list.
func (u *Unpacker) Record(r *ledger.Record) (found bool) {
	head := u.in.Byte()
	if head == absent {
		return false
	}
	receipt := u.receipt(head)
	r.Position, r.Time, r.Outcome = receipt.Position, receipt.Time, receipt.Outcome
	if peek := u.in; peek.Byte() == expired {
		u.in, r.Op = peek, ledger.Op{}
		u.in.Fill(r.Op.ID[:])
		return true
	}
	ahead := u.in
	rest, err := ledger.DecodeOp(ahead.Take(ahead.Len()), &r.Op)
	u.in.Take(u.in.Len() - len(rest))
	u.in.Require(err == nil)
	return true
}

// Account reads an account into a, unless it is absent.
func (u *Unpacker) Account(a *ledger.Account) (found bool) {
	if !u.in.Bool() {
		return false
	}
	u.in.Fill(a.ID[:])
	u.in.Fill(a.Currency[:])
	a.Overdraft, a.Balance = u.in.Varint(), u.in.Varint()
	return true
}
