package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
	"strings"
)

// readPEM reads a file of certificates or a key, without the byte-order marks that Windows tools add.
// The PEM decoder silently skips a block that follows one, and joining two files leaves one in the middle.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// readCertificates reads a file of one or more certificates.
func readCertificates(path string) ([]*x509.Certificate, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	return parseCertificates(path, text)
}

// certificateRemnant matches a line with a certificate's boundary, its first bytes in base64, or binary data, unless it is commented out.
var certificateRemnant = regexp.MustCompile(`(?m)^[^#\n]*?(?:(?:BEGIN|END)\PL+[A-Z0-9 ]*CERTIFICATE|\bMII[A-Za-z0-9+/]{40}|\x00)`)

// parseCertificates returns every certificate in a PEM file, and at least one. The standard library passes over
// whatever it cannot read. Here only comments and blocks of other kinds, such as keys, may stand between certificates.
func parseCertificates(name string, text []byte) (certs []*x509.Certificate, _ error) {
	errorAt := func(offset int, problem string) error {
		return fmt.Errorf("%s, line %d: %s", name, 1+bytes.Count(text[:offset], []byte("\n")), problem)
	}
	for next := 0; ; {
		block, rest := pem.Decode(text[next:])
		start, end := len(text), len(text)-len(rest) // of the block
		if block != nil {
			start = bytes.LastIndex(text[:end], []byte("-----BEGIN "+block.Type))
		}
		if found := certificateRemnant.FindIndex(text[next:start]); found != nil {
			return nil, errorAt(next+found[0], "a certificate is malformed: it must be plain text, whole and not indented, with its BEGIN and END on lines of their own")
		}
		switch {
		case block == nil && len(certs) == 0:
			return nil, fmt.Errorf("%s holds no certificate", name)
		case block == nil:
			return certs, nil
		case block.Type == "CERTIFICATE":
			cert, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, errorAt(start, "a certificate is damaged: "+err.Error())
			}
			certs = append(certs, cert)
		case strings.HasSuffix(block.Type, "CERTIFICATE") || block.Type == "PKCS7":
			return nil, errorAt(start, fmt.Sprintf("convert this %s to a plain CERTIFICATE, for example with openssl", block.Type))
		}
		next = end
	}
}
