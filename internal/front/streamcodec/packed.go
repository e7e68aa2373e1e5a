package streamcodec

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// The first byte of an element in a packed list.
const (
	absent       = 0x00 // no such account or record, or a refused operation
	present      = 0x01 // an account follows
	amended      = 0x02 // an account follows, with its held money, version and flags
	assigned     = 0x03 // an account follows, with all that, and its party
	ofParty      = 0xfe // before an operation: its party follows
	expired      = 0x00 // in place of an operation: only its id follows
	additions    = 0xff // before an operation: the fields that cluster version 7 has added to a record follow
	duplicateBit = 0x80 // is added to a receipt's outcome
	writerBit    = 0x80 // is added to a record's outcome if the writer changes
	declinedBit  = 0x40 // is added to either outcome if an account is named
	frontBit     = 0x80 // is added to the length of a writer's name if a front's name follows
)

// PaymentsVersion is the value of "understands" from which a client can read transactions, holds, amendments and cuts.
const PaymentsVersion = 5

// FrontsVersion is the value of "understands" from which a client can read which front relayed a record, and a list of fronts.
const FrontsVersion = 7

// AdjustVersion is the value of "understands" from which a client can read adjustments, guarded transactions, and the references and remainders of holds.
const AdjustVersion = 7

// PartiesVersion is the value of "understands" from which a client can read assignments, and the records and accounts of parties.
const PartiesVersion = 7

// PartialVersion is the value of "understands" from which a client can read a partial remainder.
const PartialVersion = 8

// ForksVersion is the value of "understands" from which a client can read a list of earlier logs.
const ForksVersion = 8

// NewestVersion is the value of "understands" that covers everything.
const NewestVersion = PartialVersion

// A Packer writes one packed list of receipts, records or accounts. Positions and times are
// delta-encoded: each is written as its difference from the one before.
type Packer struct {
	Bytes []byte // the list so far
	// Understands is as in the request. The list leaves out the fields that the client could not read.
	Understands uint32

	last   ledger.Receipt // the base for the next differences
	writer ledger.Writer  // of the last record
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
	if r.DeclinedAccount != (ledger.ID{}) && p.Understands >= PaymentsVersion {
		head |= declinedBit
	}
	b := binary.AppendVarint(append(p.Bytes, head), int64(r.Position-p.last.Position))
	p.Bytes = binary.AppendVarint(b, r.Time-p.last.Time)
	if head&declinedBit != 0 {
		p.Bytes = append(p.Bytes, r.DeclinedAccount[:]...)
	}
	p.last = r
}

// Record appends a record, which is nil if absent.
func (p *Packer) Record(r *ledger.Record) {
	if r == nil {
		p.Bytes = append(p.Bytes, absent)
		return
	}
	head := len(p.Bytes)
	p.Receipt(ledger.Receipt{Position: r.Position, Time: r.Time, Outcome: r.Outcome, DeclinedAccount: r.DeclinedAccount})
	writer := ledger.Writer{Name: r.Writer.Name}
	if p.Understands >= FrontsVersion {
		writer.Front = r.Writer.Front
	}
	if writer != p.writer && p.Understands >= PaymentsVersion {
		p.Bytes[head] |= writerBit
		p.changeWriter(writer)
	}
	if (r.HoldReference != "" || r.Remainder != nil || r.Swept != 0) && p.Understands >= AdjustVersion {
		p.additions(r)
	}
	if r.Op.Party != 0 { // whatever the client understands, so that an earlier one fails, and confuses no two parties' ids
		p.Bytes = binary.AppendUvarint(append(p.Bytes, ofParty), uint64(r.Op.Party))
	}
	if r.Expired() {
		p.Bytes = append(append(p.Bytes, expired), r.Op.ID[:]...)
	} else {
		p.Bytes = r.Op.Append(p.Bytes)
	}
	if hasHoldLegs(r.Op.Kind) {
		p.Bytes = ledger.AppendLegs(p.Bytes, r.HoldLegs)
	}
}

func (p *Packer) additions(r *ledger.Record) {
	b := append(append(p.Bytes, additions, byte(len(r.HoldReference))), r.HoldReference...)
	p.Bytes = wire.AppendBool(binary.AppendVarint(b, r.Swept), r.Remainder != nil)
	if r.Remainder != nil {
		m := *r.Remainder
		m.Partial = m.Partial && (p.Understands >= PartialVersion || r.Op.Kind == ledger.Adjust) // an earlier client must fail on such an adjustment
		p.Bytes = m.Append(p.Bytes)
	}
}

func (p *Packer) changeWriter(w ledger.Writer) {
	length := len(p.Bytes)
	p.Bytes, p.writer = append(append(p.Bytes, byte(len(w.Name))), w.Name...), w
	if w.Front != "" {
		p.Bytes[length] |= frontBit
		p.Bytes = append(append(p.Bytes, byte(len(w.Front))), w.Front...)
	}
}

func hasHoldLegs(kind ledger.Kind) bool { return kind.NamesHold() || kind == ledger.Expiry }

// flagsOf lists an account's flags, from the lowest bit of their byte.
func flagsOf(a *ledger.Account) [3]*bool {
	return [...]*bool{&a.DebitsBlocked, &a.CreditsBlocked, &a.Closed}
}

// Account appends an account, which is nil if absent.
func (p *Packer) Account(a *ledger.Account) {
	if a == nil {
		p.Bytes = append(p.Bytes, absent)
		return
	}
	head := len(p.Bytes)
	b := append(append(append(p.Bytes, present), a.ID[:]...), a.Currency[:]...)
	p.Bytes = binary.AppendVarint(binary.AppendVarint(b, a.Overdraft), a.Balance)
	hasParty := a.Party != 0 && p.Understands >= PartiesVersion
	if a.Held == 0 && a.Version == 0 && !hasParty || p.Understands < PaymentsVersion {
		return
	}
	var flags byte
	for bit, set := range flagsOf(a) {
		if *set {
			flags |= 1 << bit
		}
	}
	p.Bytes[head] = amended
	p.Bytes = append(binary.AppendUvarint(binary.AppendVarint(p.Bytes, a.Held), a.Version), flags)
	if hasParty {
		p.Bytes[head] = assigned
		p.Bytes = binary.AppendUvarint(p.Bytes, uint64(a.Party))
	}
}

// Amounts appends sums of money.
func (p *Packer) Amounts(amounts ...int64) {
	for _, amount := range amounts {
		p.Bytes = binary.AppendVarint(p.Bytes, amount)
	}
}

// Message appends a protobuf message, after its length.
func (p *Packer) Message(m proto.Message) error {
	encoded, err := proto.Marshal(m)
	p.Bytes = wire.AppendBytes(p.Bytes, encoded)
	return err
}

// An Unpacker reads what a [Packer] wrote. Its error is sticky: after malformed input,
// [Unpacker.More] returns false and [Unpacker.Finish] returns the error.
type Unpacker struct {
	in     wire.Reader
	last   ledger.Receipt
	writer ledger.Writer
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
	u.last.Outcome = ledger.Outcome(head &^ (duplicateBit | declinedBit))
	u.last.Duplicate = head&duplicateBit != 0
	u.last.Position += ledger.Position(u.in.Varint())
	u.last.Time += u.in.Varint()
	u.last.DeclinedAccount = ledger.ID{}
	if head&declinedBit != 0 {
		u.in.Fill(u.last.DeclinedAccount[:])
	}
	u.in.Require(u.last.Outcome != 0)
	return u.last
}

// Record reads a record into r, unless it is absent. The operation aliases the list.
func (u *Unpacker) Record(r *ledger.Record) (found bool) {
	head := u.in.Byte()
	if head == absent {
		return false
	}
	receipt := u.receipt(head)
	r.Position, r.Time, r.Outcome = receipt.Position, receipt.Time, receipt.Outcome
	if head&writerBit != 0 {
		length := u.in.Byte()
		u.writer = ledger.Writer{Name: string(u.in.Take(int(length &^ frontBit)))}
		if length&frontBit != 0 {
			u.writer.Front = string(u.in.Take(int(u.in.Byte())))
		}
	}
	r.Writer, r.DeclinedAccount, r.HoldLegs = u.writer, receipt.DeclinedAccount, nil
	r.HoldReference, r.Remainder, r.Swept = "", nil, 0
	if peek := u.in; peek.Byte() == additions {
		u.in = peek
		u.additions(r)
	}
	if peek := u.in; peek.Byte() == ofParty {
		u.in = peek
		r.Writer.Party = ledger.Party(u.in.Uvarint())
	}
	if peek := u.in; peek.Byte() == expired {
		u.in, r.Op = peek, ledger.Op{Party: r.Writer.Party}
		u.in.Fill(r.Op.ID[:])
		return true
	}
	ahead := u.in
	rest, err := ledger.DecodeOp(ahead.Take(ahead.Len()), &r.Op)
	ok := err == nil
	r.Op.Party = r.Writer.Party
	if ok && hasHoldLegs(r.Op.Kind) {
		r.HoldLegs, rest, ok = ledger.DecodeLegs(rest)
	}
	u.in.Take(u.in.Len() - len(rest))
	u.in.Require(ok)
	return true
}

func (u *Unpacker) additions(r *ledger.Record) {
	r.HoldReference, r.Swept = string(u.in.Take(int(u.in.Byte()))), u.in.Varint()
	if u.in.Bool() {
		ahead := u.in
		remainder, rest, ok := ledger.DecodeRemainder(ahead.Take(ahead.Len()))
		r.Remainder = remainder
		u.in.Take(u.in.Len() - len(rest))
		u.in.Require(ok)
	}
}

// Account reads an account into a, unless it is absent.
func (u *Unpacker) Account(a *ledger.Account) (found bool) {
	head := u.in.Byte()
	if head == absent {
		return false
	}
	u.in.Require(head == present || head == amended || head == assigned)
	*a = ledger.Account{}
	u.in.Fill(a.ID[:])
	u.in.Fill(a.Currency[:])
	a.Overdraft, a.Balance = u.in.Varint(), u.in.Varint()
	if head != present {
		a.Held, a.Version = u.in.Varint(), u.in.Uvarint()
		flags := u.in.Byte()
		for bit, set := range flagsOf(a) {
			*set = flags&(1<<bit) != 0
		}
	}
	if head == assigned {
		a.Party = ledger.Party(u.in.Uvarint())
	}
	return true
}

// Amount reads a sum of money.
func (u *Unpacker) Amount() int64 { return u.in.Varint() }

// Message reads a protobuf message into m.
func (u *Unpacker) Message(m proto.Message) { u.in.Require(proto.Unmarshal(u.in.Bytes(), m) == nil) }
