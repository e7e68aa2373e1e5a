package wire

import "encoding/binary"

// AppendUvarints appends each number as an unsigned varint.
func AppendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}
