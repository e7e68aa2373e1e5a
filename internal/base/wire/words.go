package wire

import "math/bits"

// The lengths of varints vary at random, so a loop over their bytes mispredicts about one branch for each.
// These functions code a varint of up to eight bytes as one little-endian word instead (SWAR).

// ContinuationBits has the top bit of each byte of a word.
const ContinuationBits = 0x8080808080808080

// DecodeWord decodes the varint of up to eight bytes that begins a word.
func DecodeWord(word uint64) uint64 {
	ends := ContinuationBits &^ word
	return JoinGroups(word & (ends ^ (ends - 1)))
}

// JoinGroups joins the low seven bits of each of a word's bytes.
func JoinGroups(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28
}

// EncodeWord returns the varint of a value below 2⁵⁶, and its size in bytes.
func EncodeWord(value uint64) (word uint64, size int) {
	word = value&0x0fffffff | value>>28<<32
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	top := bits.Len64(word|1) - 1
	return word | ContinuationBits&(1<<(top&63)-1), top>>3&7 + 1
}
