package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// A Request is a client's batch of operations in long form, parsed once. Later stages find an operation
// by its offset, and do not decode it again.
//
// Checksum covers Ops. Starts needs no check word: see [Directory.ShortenRequest].
type Request struct {
	Ops      []byte
	Checksum Checksum
	Starts   Starts
	Party    Party // of the writer
}

// Starts are the offsets of a request's operations, without the first. So a request of one operation allocates nothing.
type Starts []uint32

var (
	// ErrNeedsAdmin reports an operation that only an admin may send.
	ErrNeedsAdmin = errors.New("an amendment or an assignment needs a certificate with the admin role, and yours has the write role")
	// ErrNotForParties reports an operation that no party may send.
	ErrNotForParties = errors.New("a party may only pay, and make, adjust or end holds: ask the ledger's operator for anything else")
)

// ParseRequest fails if an operation is malformed, or is one that the writer may not send.
func ParseRequest(ops []byte, sum Checksum, writer Writer) (Request, error) {
	return parseRequest(ops, sum, &writer)
}

// RequestOf is [ParseRequest] for operations that are known to be well formed. It applies none of the rules for clients.
func RequestOf(ops []byte, sum Checksum) Request {
	r, err := parseRequest(ops, sum, nil)
	if err != nil {
		panic("ledger: asked to shorten operations that were not checked")
	}
	return r
}

func parseRequest(ops []byte, sum Checksum, client *Writer) (Request, error) {
	var op Op
	starts := make(Starts, 0, 256) // on the stack, unless there are more
	for rest := ops; len(rest) > 0; {
		var err error
		if rest, err = DecodeOp(rest, &op); err != nil {
			return Request{}, fmt.Errorf("operation %d: %w: see stream.proto for the format", len(starts), err)
		}
		switch {
		case client == nil:
		case op.Kind.EndsHold():
			err = op.Validate()
		case client.Party != 0 && !op.Kind.openToParties():
			return Request{}, ErrNotForParties
		case (op.Kind == Amend || op.Kind == Assign) && !client.Admin:
			return Request{}, ErrNeedsAdmin
		default:
			err = op.CheckAccounts()
		}
		if err != nil {
			return Request{}, fmt.Errorf("operation %d: %w", len(starts), err)
		}
		if len(rest) == 0 {
			break
		}
		if len(starts) == cap(starts) { // guess the number from the sizes so far
			starts = slices.Grow(starts, len(starts)*len(rest)/(len(ops)-len(rest))*9/8+1)
		}
		starts = append(starts, uint32(len(ops)-len(rest)))
	}
	return Request{Ops: ops, Checksum: sum, Starts: append(Starts(nil), starts...)}, nil
}

// Len returns the number of operations.
func (r *Request) Len() int {
	if len(r.Ops) == 0 {
		return 0
	}
	return len(r.Starts) + 1
}

// Op returns the encoding of the operation at a place. If Starts is corrupt, it returns other bytes of Ops, and at least [MinOpBytes].
func (r *Request) Op(place int) []byte {
	start, end := 0, len(r.Ops)
	if place > 0 {
		start = min(int(r.Starts[place-1]), end-MinOpBytes)
	}
	if place < len(r.Starts) {
		end = min(max(int(r.Starts[place]), start+MinOpBytes), end)
	}
	return r.Ops[start:end]
}

// AppendKeys appends [ScopedID.Key] for each operation.
func (r *Request) AppendKeys(ids [][16]byte) [][16]byte {
	for place := range r.Len() {
		ids = append(ids, ScopedID{IDOf(r.Op(place)), r.Party}.Key())
	}
	return ids
}

// Resolves yields the place and the hold of each resolve and adjustment.
func (r *Request) Resolves(yield func(place int, hold ScopedID) bool) {
	for place := range r.Len() {
		op := r.Op(place)
		if Kind(op[0]).NamesHold() && len(op) > opHeaderBytes+idBytes && !yield(place, holdOf(op[opHeaderBytes:], r.Party).scoped()) {
			return
		}
	}
}
