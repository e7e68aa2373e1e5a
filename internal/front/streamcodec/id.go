package streamcodec

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// ParseID reads a UUID, with or without its hyphens, or a short name, which
// stands for its own bytes padded with zeros. No standard UUID is also a name,
// since its ninth byte is not ASCII.
func ParseID(text string) (id ledger.ID, err error) {
	if len(text) <= len(id) && isName(text) {
		copy(id[:], text)
		return id, nil
	}
	digits := make([]byte, 0, 2*len(id)) // on the stack
	switch {
	case len(text) == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-':
		for _, group := range [...]string{text[:8], text[9:13], text[14:18], text[19:23], text[24:]} {
			digits = append(digits, group...)
		}
	case len(text) == 2*len(id):
		digits = append(digits, text...)
	}
	if n, err := hex.Decode(id[:], digits); err == nil && n == len(id) {
		return id, nil
	}
	return ledger.ID{}, fmt.Errorf(`%.64q is not an id: give a UUID, or a name of 1 to 16 letters, digits and ".:_-"`, text)
}

// FormatID writes an id as a name if it is one, and otherwise as a UUID.
func FormatID(id ledger.ID) string { return string(AppendID(make([]byte, 0, ledger.IDTextBytes), id)) }

// AppendID appends what [FormatID] returns.
func AppendID(b []byte, id ledger.ID) []byte {
	if name := bytes.TrimRight(id[:], "\x00"); isName(name) {
		return append(b, name...)
	}
	return id.AppendUUID(b)
}

func isName[Text string | []byte](text Text) bool {
	for _, c := range []byte(text) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9':
		case c == '.', c == ':', c == '_', c == '-':
		default:
			return false
		}
	}
	return len(text) > 0
}
