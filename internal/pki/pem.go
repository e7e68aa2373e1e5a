package pki

import (
	"bytes"
	"os"
)

// readPEM reads a file of certificates or a key, without the byte-order marks that Windows tools add.
// The PEM decoder silently skips a block that follows one, and joining two files leaves one in the middle.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}
