package ledger

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A transfer in short form has three varints in a row: its two ordinals and its amount. Their lengths vary at random,
// so a loop over their bytes mispredicts about one branch for each. This file codes them a word at a time instead (SWAR).

const (
	continuationBits = 0x8080808080808080
	// numbersWindowBytes is the room that coding by words needs: 16 bytes of varints, and a word that begins in those.
	numbersWindowBytes = 24
)

// varintEnds returns a bit for each of the first 16 bytes that ends a varint.
func varintEnds(b *[numbersWindowBytes]byte) uint32 {
	const gather = 0x0002040810204081 // moves the top bit of each byte to the top byte
	low, high := binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
	return uint32((continuationBits&^low)*gather>>56 | (continuationBits&^high)*gather>>56<<8)
}

// decodeWord decodes the varint of up to eight bytes that begins a word.
func decodeWord(word uint64) uint64 {
	ends := continuationBits &^ word
	word &= (ends ^ (ends - 1)) &^ continuationBits
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28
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
	debit := decodeWord(binary.LittleEndian.Uint64(window[:]))
	credit := decodeWord(binary.LittleEndian.Uint64(window[(debitEnd+1)&15:]))
	amount = int64(decodeWord(binary.LittleEndian.Uint64(window[(creditEnd+1)&15:])))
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

// encodeWord returns the varint of a value below 2⁵⁶, and its size in bytes.
func encodeWord(value uint64) (word uint64, size int) {
	word = value&0x0fffffff | value>>28<<32
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	top := bits.Len64(word|1) - 1
	return word | continuationBits&(1<<(top&63)-1), top>>3&7 + 1
}

// appendNumbers encodes a transfer's ordinals and amount. It may overwrite b's spare capacity beyond the result.
func appendNumbers(b []byte, p Parties, amount int64) []byte {
	if cap(b)-len(b) < numbersWindowBytes || amount>>56 != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Debit)), uint64(p.Credit))
		return binary.AppendUvarint(b, uint64(amount))
	}
	window := (*[numbersWindowBytes]byte)(b[len(b):cap(b)])
	debit, debitSize := encodeWord(uint64(p.Debit))
	credit, creditSize := encodeWord(uint64(p.Credit))
	last, lastSize := encodeWord(uint64(amount))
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
