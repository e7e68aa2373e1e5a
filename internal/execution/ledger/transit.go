package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
)

// This file has the end-to-end checksums of requests and answers. Replicas compare what they compute, but a
// call's bytes also wait in one machine's memory, before the log and after the comparison. An id that flipped
// there would be a valid request for another payment. So a checksum goes with the bytes all the way.

// A Checksum is the CRC-32C of some bytes in transit. Zero means that none was computed.
type Checksum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChecksumOf returns the checksum of b.
func ChecksumOf(b []byte) Checksum { return Checksum(0).Extend(b) }

// Extend returns the checksum of the bytes that c covers, followed by b.
func (c Checksum) Extend(b []byte) Checksum {
	opcount.Checksummed(b)
	return Checksum(crc32.Update(uint32(c), castagnoli, b))
}

// Syndrome returns zero unless b has changed since c was computed.
//
// Code that converts bytes to another form computes the new form's checksum first, and then XORs the old form's
// syndrome into that. So some checksum covers every moment, and one check at the end finds any corruption on the way.
func (c Checksum) Syndrome(b []byte) Checksum {
	if c == 0 {
		return 0
	}
	return c ^ ChecksumOf(b)
}

// A PositionCheck is the check word of a position in transit, such as a call's "after". Zero means that none was computed.
type PositionCheck uint32

// CheckOf returns a longitudinal parity of 30 bits, so every flip of a single bit changes the word. The word of position
// zero is zero. No other is within one flipped bit of zero.
func CheckOf(p Position) PositionCheck {
	if p == 0 {
		return 0
	}
	return PositionCheck(p^p>>30^p>>60) | 3<<30
}

// Syndrome returns zero unless p has changed since c was computed. It is carried on as [Checksum.Syndrome] is.
func (c PositionCheck) Syndrome(p Position) PositionCheck {
	if c == 0 {
		return 0
	}
	return c ^ CheckOf(p)
}

// Seal gives a receipt its check word, which is never zero or one flipped bit away from zero.
func (r *Receipt) Seal() { r.Check = r.checkWord() }

// Intact reports whether a receipt is as it was when it was sealed. A receipt that was never sealed counts as intact.
func (r *Receipt) Intact() bool { return r.Check == 0 || r.Check == r.checkWord() }

// Unsealed returns a receipt without its check word.
func (r Receipt) Unsealed() Receipt {
	r.Check = 0
	return r
}

// checkWord is a longitudinal parity of 30 bits over the position, time, outcome, declined account and mark,
// so every flip of a single bit changes the word.
func (r *Receipt) checkWord() uint32 {
	word := uint64(r.Position) ^ uint64(r.Time) ^ uint64(r.Outcome)<<20
	word ^= binary.LittleEndian.Uint64(r.DeclinedAccount[:8]) ^ binary.LittleEndian.Uint64(r.DeclinedAccount[8:])
	if r.Duplicate {
		word ^= 1 << 29
	}
	return uint32(word^word>>30^word>>60) | 3<<30
}

// digestSeed differs between processes, so a digest never leaves its process.
var digestSeed = maphash.MakeSeed()

// Digest returns a hash of an account, or zero for nil.
func (a *Account) Digest() uint64 {
	if a == nil {
		return 0
	}
	return maphash.Comparable(digestSeed, *a)
}

// Digest returns a hash of a record, or zero for nil.
func (r *Record) Digest() uint64 {
	if r == nil {
		return 0
	}
	body := r.Op.ID[:]
	if !r.Expired() {
		body = r.Op.Append(make([]byte, 0, 128))
		body = append(append(body, r.Writer.Name...), r.Writer.Front...)
		body = AppendLegs(append(body, r.DeclinedAccount[:]...), r.HoldLegs)
		body = binary.AppendVarint(append(body, r.HoldReference...), r.Swept)
		if r.Remainder != nil {
			body = r.Remainder.Append(body)
		}
	}
	return maphash.Comparable(digestSeed, [...]uint64{uint64(r.Position), uint64(r.Time), uint64(r.Op.Party)<<8 | uint64(r.Outcome), maphash.Bytes(digestSeed, body)})
}
