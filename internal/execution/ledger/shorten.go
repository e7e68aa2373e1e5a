package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// This file is how a gateway makes the short form, which short.go describes. It decodes nothing to do so. It copies a
// request's bytes, with two ordinals in place of each pair of accounts' ids. Then it decodes the result, as every replica will,
// and checks that against the client's checksum. So no flipped bit, and no mistake here, changes what the request says.

const pairBytes = 2 * idBytes

// A Shortened is a request as the log holds it.
type Shortened struct {
	Ops      []byte
	Checksum Checksum // does not match Ops if the request was corrupt, or Ops says something else than the request
	HasPost  bool     // one of the operations posts a hold
}

// A shortener is the memory that shortening one request needs.
type shortener struct {
	directory Directory // set only while accounts are being found
	ids       []ID      // the debit and credit account of each transfer and leg
	hashes    []uint64  // of the ids
	ordinals  []Ordinal // of the ids; zero if the directory lacks the account
	short     []byte    // the result, before it is copied to memory of its own size
	long      []byte    // a chunk of the long form, as it is computed back
}

var shorteners = sync.Pool{New: func() any { return new(shortener) }}

// Shorten is [Directory.ShortenRequest] for well-formed operations that have no checksum.
func (d Directory) Shorten(ops []byte, writer WriterRef) []byte {
	return d.ShortenRequest(RequestOf(ops, 0), writer).Ops
}

// ShortenRequest encodes a writer's request for the log. Each transfer or transaction whose accounts this directory
// can find gets the short form. The request's checksum is carried over to the result.
func (d Directory) ShortenRequest(r Request, writer WriterRef) Shortened {
	if len(r.Ops) == 0 {
		return Shortened{}
	}
	if r.Checksum == 0 {
		r.Checksum = ChecksumOf(r.Ops)
	}
	s := shorteners.Get().(*shortener)
	defer shorteners.Put(s)
	s.directory = d
	s.findAccounts(&r)
	s.directory = Directory{} // the pool must not keep the accounts of a state that has been replaced
	s.splice(&d, &r, writer)
	short := slices.Clone(s.short)
	shortSum := ChecksumOf(short)
	longSum, hasPost := s.checksumOfLongForm(&d, short, writer)
	syndrome := r.Checksum ^ longSum
	return Shortened{short, shortSum ^ syndrome, hasPost}
}

// pairsOf returns how many pairs of accounts an operation in long form names, and the operation's bytes from the first pair on.
func pairsOf(op []byte) (count int, pairs []byte) {
	switch Kind(op[0]) {
	case Transfer:
		return 1, op[opHeaderBytes:]
	case Transaction, Guarded:
		legs, rest, _ := uvarint(op[opHeaderBytes:])
		return int(min(legs, MaxLegs)), rest
	default:
		return 0, nil
	}
}

// cutPair returns a pair of ids, the encoded amount that follows the pair, and the rest. If b is corrupt, the ids may be zero.
func cutPair(b []byte) (pair *[pairBytes]byte, amount, rest []byte) {
	if len(b) < pairBytes {
		return &noPair, nil, nil
	}
	end := pairBytes
	for end < len(b)-1 && b[end] >= 0x80 {
		end++
	}
	end = min(end+1, len(b))
	return (*[pairBytes]byte)(b), b[pairBytes:end], b[end:]
}

var noPair [pairBytes]byte

func (s *shortener) findAccounts(r *Request) {
	ids := s.ids[:0]
	for place := range r.Len() {
		count, rest := pairsOf(r.Op(place))
		if count == 1 && len(rest) >= pairBytes {
			ids = append(ids, ID(rest), ID(rest[idBytes:]))
			continue
		}
		for range count {
			var pair *[pairBytes]byte
			pair, _, rest = cutPair(rest)
			ids = append(ids, ID(pair[:]), ID(pair[idBytes:]))
		}
	}
	s.ids = ids
	s.hashes, s.ordinals = slices.Grow(s.hashes[:0], len(ids))[:len(ids)], slices.Grow(s.ordinals[:0], len(ids))[:len(ids)]
	// Among millions of accounts, finding one costs two cache misses: its cell in the table, and its attributes.
	// So this is a software pipeline, in which each stage loads what the next will read a step later.
	part := func(step int) (from, to int) {
		return min(max(step, 0)*pipelineStep, len(ids)), min(max(step+1, 0)*pipelineStep, len(ids))
	}
	for step := 0; (step-2)*pipelineStep < len(ids); step++ {
		s.hash(part(step))
		s.guess(part(step - 1))
		s.confirm(part(step - 2))
	}
}

// pipelineStep is how many accounts each stage of the search takes at once.
const pipelineStep = 16

func (s *shortener) hash(from, to int) {
	d := &s.directory
	for i := from; i < to; i++ {
		s.hashes[i] = d.table.hash(&s.ids[i])
	}
	d.table.warmCells(s.hashes[from:to])
}

// guess compares only the hashes' tags.
func (s *shortener) guess(from, to int) {
	d := &s.directory
	var lines [pipelineStep]cacheline.Address
	count := 0
	for i := from; i < to; i++ {
		s.ordinals[i] = d.table.find(s.hashes[i], d.has)
		if s.ordinals[i] != 0 {
			lines[count] = cacheline.Of(d.attributes(s.ordinals[i]))
			count++
		}
	}
	cacheline.Prefetch(lines[:count])
}

func (s *shortener) confirm(from, to int) {
	d := &s.directory
	for i := from; i < to; i++ {
		if s.ordinals[i] != 0 && d.attributes(s.ordinals[i]).id != s.ids[i] {
			s.ordinals[i] = d.find(&s.ids[i])
		}
	}
}

// splice sets s.short.
func (s *shortener) splice(d *Directory, r *Request, writer WriterRef) {
	out, flag := slices.Grow(s.short[:0], len(r.Ops)+MaxWriterTagBytes+numbersWindowBytes), byte(0)
	if writer != (WriterRef{}) {
		out, flag = writer.append(out), signed
	}
	unused := s.ordinals
	for place := range r.Len() {
		op := r.Op(place)
		count, rest := pairsOf(op)
		ordinals := unused[:min(2*count, len(unused))]
		unused = unused[len(ordinals):]
		switch known := !slices.Contains(ordinals, 0); {
		case known && Kind(op[0]) == Transfer && len(ordinals) == 2 && len(rest) > pairBytes && d.oneCurrency(ordinals[0], ordinals[1]):
			out = appendID(append(out, shortTransfer|flag), (*ID)(op[1:]))
			out = append(appendOrdinal(appendOrdinal(out, ordinals[0]), ordinals[1]), rest[pairBytes:]...)
		case known && Kind(op[0]).HasLegs():
			out = append(append(out, shortFormOf(Kind(op[0]))|flag), op[1:len(op)-len(rest)]...)
			for ; len(ordinals) >= 2; ordinals = ordinals[2:] {
				var amount []byte
				_, amount, rest = cutPair(rest)
				out = append(appendOrdinal(appendOrdinal(out, ordinals[0]), ordinals[1]), amount...)
			}
			out = append(out, rest...)
		default:
			out = append(append(out, op[0]|flag), op[1:]...)
		}
	}
	s.short = out
}

func (d *Directory) oneCurrency(a, b Ordinal) bool {
	return d.attributes(a).currency == d.attributes(b).currency
}

func appendOrdinal(b []byte, o Ordinal) []byte {
	word, size := wire.EncodeWord(uint64(o))
	return binary.LittleEndian.AppendUint64(b, word)[:len(b)+size]
}

// checksumOfLongForm decodes a request in short form, and returns the checksum that its long form has. It stops
// at an operation that is malformed, names an unknown ordinal, or has another writer.
func (s *shortener) checksumOfLongForm(d *Directory, short []byte, writer WriterRef) (sum Checksum, hasPost bool) {
	const chunkBytes = 4096 // enough for the processor's CRC instruction to run at full speed
	var decoder LogDecoder
	var op Op
	long := s.long[:0]
	for len(short) > 0 {
		named, rest, err := decoder.Decode(short, &op)
		if err != nil || !d.Holds(named) || !decoder.Writer().equal(writer) {
			break
		}
		switch {
		case op.shortLegs:
			long = op.appendMemo(append(d.appendLongLegs(appendID(append(long, byte(op.Kind)), &op.ID), op.terms), op.afterLegs()...))
		case named.Known():
			long = appendID(append(long, byte(Transfer)), &op.ID)
			long = op.appendAmountAndMemo(appendID(appendID(long, &d.checked(named.Debit).id), &d.checked(named.Credit).id))
		default:
			long, hasPost = op.Append(long), hasPost || op.IsPost()
		}
		short = rest
		if len(long) >= chunkBytes {
			sum, long = sum.Extend(long), long[:0]
		}
	}
	s.long = long
	if len(short) > 0 {
		long = append(long, 0) // which begins no operation, so that extra bytes at the end do not pass
	}
	return sum.Extend(long), hasPost
}

// appendLongLegs appends the long form of a list of short legs that [skipLegs] has accepted, and whose accounts this directory has.
func (d *Directory) appendLongLegs(long, legs []byte) []byte {
	count, legs, _ := uvarint(legs)
	long = binary.AppendUvarint(long, count)
	for range count {
		p, amount, size := decodeNumbers(legs)
		if !d.has(p.Debit) || !d.has(p.Credit) {
			break
		}
		long = binary.AppendUvarint(appendID(appendID(long, &d.checked(p.Debit).id), &d.checked(p.Credit).id), uint64(amount))
		legs = legs[size:]
	}
	return long
}

func (w WriterRef) equal(other WriterRef) bool {
	return w == other || w.named != nil && other.named != nil && *w.named == *other.named && w.party == other.party
}
