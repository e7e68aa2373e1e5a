package ledger

import (
	"encoding/binary"
	"math"
)

// A transfer's two account ids are over a third of its bytes, which every link would
// carry and every disk write, and every replica would then look both up. So the replica
// that takes a transfer from its client does that once, and the log gets the ordinals:
//
//	abridged transfer: 3, id, uvarint(debit), uvarint(credit), uvarint(amount), uvarint(len(memo)), memo
//
// An ordinal means the same to all, because that replica has executed the account's
// opening, which is therefore committed, and before any entry that is yet to be made.
// Clients never see this form, and may not send it.
const abridgedTransfer = 3

// ShortFormSavingBytes is about how much shorter that makes a transfer.
const ShortFormSavingBytes = 26

// Shorten returns valid, joined operations as the log should have them. It abridges
// the transfers for which this directory has a route.
func (d Directory) Shorten(b []byte) []byte {
	var (
		ops    [Stride]Op
		routes [Stride]Route
		named  [Stride]Parties
	)
	out := make([]byte, 0, len(b))
	for len(b) > 0 {
		n := 0
		for ; n < Stride && len(b) > 0; n++ {
			var err error
			if b, err = DecodeOp(b, &ops[n]); err != nil {
				panic("ledger: asked to abridge operations that were not checked")
			}
		}
		d.Resolve(ops[:n], named[:n], routes[:n])
		for i := range n {
			out = ops[i].appendLogged(out, routes[i].Parties)
		}
	}
	return out
}

func (op *Op) appendLogged(b []byte, p Parties) []byte {
	if !p.Known() {
		return op.Append(b)
	}
	b = append(append(b, abridgedTransfer), op.ID[:]...)
	return op.appendTail(binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Debit)), uint64(p.Credit)))
}

// DecodeLogged is [DecodeOp] for the log. If the operation is abridged, it returns
// the parties that it names, and leaves their ids zero: see [Directory.Expand].
func DecodeLogged(b []byte, op *Op) (named Parties, rest []byte, err error) {
	if len(b) < MinOpBytes || b[0] != abridgedTransfer {
		rest, err = DecodeOp(b, op)
		return Parties{}, rest, err
	}
	*op = Op{Kind: Transfer, ID: ID(b[1:])}
	debit, rest, _ := uvarint(b[1+idBytes:])
	credit, rest, _ := uvarint(rest)
	rest, ok := op.decodeTail(rest)
	named = Parties{Ordinal(debit), Ordinal(credit)}
	if !ok || max(debit, credit) > math.MaxUint32 || !named.Known() || op.ID == (ID{}) {
		return Parties{}, nil, ErrMalformed
	}
	return named, rest, nil
}

// Holds reports whether the parties, if any are named, are in this directory.
func (d Directory) Holds(p Parties) bool { return int(max(p.Debit, p.Credit)) <= d.count }

// Expand gives an abridged transfer its accounts' ids. Only a broken replica names
// an account that was not open before the entry. That leaves the zero id, which is
// nobody's, so that such an entry moves no money and stops no replica.
func (d Directory) Expand(op *Op, named Parties) {
	if named.Known() && d.Holds(named) {
		op.Debit, op.Credit = d.ID(named.Debit), d.ID(named.Credit)
	}
}
