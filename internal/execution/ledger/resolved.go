package ledger

// Stride is how many operations have their cache misses overlapped in one loop. It is large enough for a core
// to overlap them, and small enough that the data is still in the first-level cache when it is used.
const Stride = 32

// Resolved has the ordinals of an operation's accounts. With the zero value, [Accounts.Decide] finds them itself.
type Resolved struct {
	Parties            // of a transfer
	legs    []shortLeg // of a transaction
	Logged  []byte     // see [Verdict]
}

// Resolve prepares an operation from the log for [Accounts.Decide], given what [DecodeLogged] returned.
// It expands an operation that names an ordinal which this directory lacks, so that the operation moves no money.
func (d *Directory) Resolve(op *Op, named Parties) Resolved {
	return Resolved{Parties: d.resolve(op, named)}
}

func (d *Directory) resolve(op *Op, named Parties) (ofTransfer Parties) {
	switch {
	case int(max(named.Debit, named.Credit)) > d.count:
		d.Expand(op, named)
	case op.Kind == Transfer:
		return named
	}
	return Parties{}
}
