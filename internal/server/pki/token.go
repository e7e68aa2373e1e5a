package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A certificate does not say when it was issued: an authority may date it in the past or in the
// future. So a revocation makes up a random token, which no earlier certificate can hold, and a
// later certificate of that name holds the token as a second URI. A token is no secret.
//
// A replica that has missed a revocation still demands the token before it. So the next token of a
// name repeats the earlier ones, and then adds a random part. A list demands only its token's last part.
const (
	tokenURIPrefix = "ledgerlog-token://identity/"
	tokenSuffix    = ".token" // NAME.token has the token for the next certificates of NAME
	tokenLength    = 10       // of one part
	// maxTokenParts keeps a token short enough to copy. A replica's certificate may hold more: see [SaveToken].
	maxTokenParts = 8
)

var tokenPattern = regexp.MustCompile(fmt.Sprintf("^([a-z2-7]{%d})+$", tokenLength))

// TokenURI returns the URI by which a certificate holds a token.
func TokenURI(token string) string { return tokenURIPrefix + token }

// Exemptions say which certificates of a revoked name are still accepted, whatever their dates.
// The zero value accepts all.
type Exemptions struct {
	Token  string // a certificate that holds this token is exempt
	Spared string // the fingerprint of one more exempt certificate, or empty
}

// NewExemptions returns exemptions that cover no certificate that exists, except spared, which may be nil.
func NewExemptions(spared *x509.Certificate) Exemptions {
	e := Exemptions{Token: strings.ToLower(rand.Text()[:tokenLength])}
	if spared != nil {
		e.Spared = Fingerprint(spared)
	}
	return e
}

// After returns the exemptions with a token that the earlier exemptions of the same name accept too.
func (e Exemptions) After(earlier Exemptions) Exemptions {
	e.Token = lastParts(earlier.Token+e.Token, maxTokenParts)
	return e
}

func lastParts(token string, count int) string { return token[max(len(token)-count*tokenLength, 0):] }

func (e Exemptions) cover(h Holder) bool {
	hasLastPart := func(token string) bool { return strings.Contains(token, lastParts(e.Token, 1)) }
	return e.Token == "" || slices.ContainsFunc(h.tokens, hasLastPart) || h.fingerprint == e.Spared
}

// Encode returns the form that the log stores.
func (e Exemptions) Encode() string { return e.Token + " " + e.Spared }

func decodeExemptions(encoded string) (e Exemptions) {
	e.Token, e.Spared, _ = strings.Cut(encoded, " ")
	return e
}

// Fingerprint identifies a certificate. It leaves out the signature, which a holder can alter without making it invalid.
func Fingerprint(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.RawTBSCertificate)
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

func tokensOf(cert *x509.Certificate) (tokens []string) {
	for _, uri := range cert.URIs {
		if token, ok := strings.CutPrefix(uri.String(), tokenURIPrefix); ok {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// SaveToken makes every certificate of a name that is issued in dir from now on hold a token.
//
// A replica's or a front's certificates also keep the parts that dir has had before. A peer that has been down
// may demand any of them, and can learn of later revocations only from a replica that it accepts.
func SaveToken(dir, name, token string) error {
	if !tokenPattern.MatchString(token) {
		return fmt.Errorf("%q is not a token; `ledgerlog certs revoked` lists them", token)
	}
	if strings.ContainsAny(name, `/\`) {
		return fmt.Errorf("%q cannot name a file", name)
	}
	if isServerName(name) {
		saved, err := savedToken(dir, name)
		if err != nil {
			return err
		}
		token = partsNotIn(token, saved) + token
	}
	return writeFile(filepath.Join(dir, name+tokenSuffix), 0o644, []byte(token+"\n"))
}

// partsNotIn returns the parts of an earlier token that a token lacks.
func partsNotIn(token, earlier string) string {
	var lacked []byte
	for part := range slices.Chunk([]byte(tokenPattern.FindString(earlier)), tokenLength) {
		if !strings.Contains(token, string(part)) {
			lacked = append(lacked, part...)
		}
	}
	return string(lacked)
}

// savedToken returns the empty string if dir has no token for the name.
func savedToken(dir, name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name+tokenSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(text)), err
}
