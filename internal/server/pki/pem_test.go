package pki

import (
	"encoding/pem"
	"os"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

func TestNoSpoiltCertificateIsPassedOver(t *testing.T) {
	second := readText(t, generate(t, "c")+"/ca.crt")
	lines := strings.SplitAfter(second, "\n")
	block, _ := pem.Decode([]byte(second))
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(second)
	check(t, err)
	for how, spoilt := range map[string]string{
		"indented":            regexp.MustCompile(`(?m)^(.)`).ReplaceAllString(second, "  $1"),
		"quoted in an e-mail": regexp.MustCompile(`(?m)^(.)`).ReplaceAllString(second, "> $1"),
		"on one line":         strings.ReplaceAll(second, "\n", " ") + "\n",
		"with long dashes":    strings.ReplaceAll(second, "-----", "——-"),
		"without its start":   strings.Join(lines[1:], ""),
		"without its end":     strings.Join(lines[:4], ""),
		"without either":      strings.Join(lines[1:len(lines)-2], ""),
		"without a line":      lines[0] + strings.Join(lines[2:], ""),
		"joined to another":   strings.TrimSpace(second) + second,
		"with trust settings": strings.ReplaceAll(second, "CERTIFICATE", "TRUSTED CERTIFICATE"),
		"in UTF-16":           utf16 + "\n",
		"in binary":           string(block.Bytes) + "\n",
	} {
		for _, name := range []string{"ca.crt", "write.crt"} {
			dir := generate(t, "c")
			credentials, sound := load(t, dir, "write"), readText(t, dir+"/"+name)
			for _, text := range []string{sound + spoilt, spoilt + sound} {
				check(t, os.WriteFile(dir+"/"+name, []byte(text), 0o600))
				_, readErr := ReadCertificate(dir, strings.TrimSuffix(name, certSuffix))
				for _, err := range []error{credentials.Reload(), readErr} {
					if err == nil || !strings.Contains(err.Error(), name+", line ") {
						t.Errorf("%s with a certificate %s gives %v", name, how, err)
					}
				}
			}
		}
	}
}

func TestCommentsAndKeysMayStandBetweenCertificates(t *testing.T) {
	dir := generate(t, "c")
	second := readText(t, generate(t, "c")+"/ca.crt")
	commentedOut := regexp.MustCompile(`(?m)^(.)`).ReplaceAllString(second, "# $1")
	text := "subject=O = c\n" + readText(t, dir+"/ca.crt") + "\nThe new certificate, from May\n" + readText(t, dir+"/write.key") +
		commentedOut + strings.ReplaceAll(second, "\n", "\r\n")
	check(t, os.WriteFile(dir+"/ca.crt", []byte(text), 0o600))
	load(t, dir, "write")
	if authorities, err := ReadAuthorities(dir); len(authorities) != 2 {
		t.Errorf("%d authorities were read: %v", len(authorities), err)
	}
}
