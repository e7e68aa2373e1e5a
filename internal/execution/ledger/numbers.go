package ledger

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A transfer in short form has three varints in a row: its two ordinals and its amount. This file codes them a word at a time.

// numbersWindowBytes is the room that coding by words needs: 16 bytes of varints, and a word that begins in those.
const numbersWindowBytes = 24

// varintEnds returns a bit for each of the first 16 bytes that ends a varint.
func varintEnds(b *[numbersWindowBytes]byte) uint32 {
	const gather = 0x0002040810204081 // moves the top bit of each byte to the top byte
	low, high := binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
	return uint32((wire.ContinuationBits&^low)*gather>>56 | (wire.ContinuationBits&^high)*gather>>56<<8)
}

// longUvarint is [binary.Uvarint], without a loop for the usual sizes. A time has nine bytes.
func longUvarint(b []byte) (value uint64, size int) {
	if len(b) < 9 {
		return binary.Uvarint(b)
	}
	word := binary.LittleEndian.Uint64(b)
	switch ends := wire.ContinuationBits &^ word; {
	case ends != 0:
		return wire.DecodeWord(word), bits.TrailingZeros64(ends)>>3 + 1
	case b[8] < 0x80:
		return wire.DecodeWord(word) | uint64(b[8])<<56, 9
	}
	return binary.Uvarint(b)
}

// decodeNumbers reads a transfer's ordinals and amount, and returns their size in bytes.
// The size is zero unless all three are valid, and have their shortest form.
func decodeNumbers(b []byte) (p Parties, amount int64, size int) {
	if len(b) < numbersWindowBytes {
		return decodeNumbersBytewise(b)
	}
	window := (*[numbersWindowBytes]byte)(b)
	ends := varintEnds(window)
	debitEnd := bits.TrailingZeros32(ends)
	ends &= ends - 1
	creditEnd := bits.TrailingZeros32(ends)
	amountEnd := bits.TrailingZeros32(ends & (ends - 1))
	if amountEnd >= 16 || max(debitEnd+1, creditEnd-debitEnd, amountEnd-creditEnd) > 8 {
		return decodeNumbersBytewise(b)
	}
	debit := wire.DecodeWord(binary.LittleEndian.Uint64(window[:]))
	credit := wire.DecodeWord(binary.LittleEndian.Uint64(window[(debitEnd+1)&15:]))
	amount = int64(wire.DecodeWord(binary.LittleEndian.Uint64(window[(creditEnd+1)&15:])))
	// A varint that ends in a zero byte is zero, or is longer than it need be.
	endsInZero := window[debitEnd&15] == 0 || window[creditEnd&15] == 0 || window[amountEnd&15] == 0
	if endsInZero || debit|credit > math.MaxUint32 {
		return Parties{}, 0, 0
	}
	return Parties{Ordinal(debit), Ordinal(credit)}, amount, amountEnd + 1
}

func decodeNumbersBytewise(b []byte) (_ Parties, _ int64, size int) {
	debit, rest, _ := uvarint(b)
	credit, rest, _ := uvarint(rest)
	amount, rest, _ := uvarint(rest)
	if min(debit, credit) == 0 || debit|credit > math.MaxUint32 || int64(amount) <= 0 {
		return Parties{}, 0, 0
	}
	return Parties{Ordinal(debit), Ordinal(credit)}, int64(amount), len(b) - len(rest)
}

// appendNumbers encodes a transfer's ordinals and amount. It may overwrite b's spare capacity beyond the result.
func appendNumbers(b []byte, p Parties, amount int64) []byte {
	if cap(b)-len(b) < numbersWindowBytes || amount>>56 != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Debit)), uint64(p.Credit))
		return binary.AppendUvarint(b, uint64(amount))
	}
	window := (*[numbersWindowBytes]byte)(b[len(b):cap(b)])
	debit, debitSize := wire.EncodeWord(uint64(p.Debit))
	credit, creditSize := wire.EncodeWord(uint64(p.Credit))
	last, lastSize := wire.EncodeWord(uint64(amount))
	binary.LittleEndian.PutUint64(window[:], debit)
	binary.LittleEndian.PutUint64(window[debitSize:], credit)
	binary.LittleEndian.PutUint64(window[debitSize+creditSize:], last)
	return b[:len(b)+debitSize+creditSize+lastSize]
}

// appendID is append for an id, without a call to copy it.
func appendID(b []byte, id *ID) []byte {
	if cap(b)-len(b) < idBytes {
		return append(b, id[:]...)
	}
	b = b[:len(b)+idBytes]
	copied := *id // otherwise the compiler allows for an overlap
	*(*ID)(b[len(b)-idBytes:]) = copied
	return b
}
