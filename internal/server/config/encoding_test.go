package config

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAFileAsEditorsSaveItIsRead(t *testing.T) {
	want, err := Parse([]byte(minimal))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []encoding.Encoding{
		unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		file, _ := e.NewEncoder().String(strings.ReplaceAll("# Zürich"+minimal, "\n", "\r\n"))
		if got, err := Parse([]byte(file)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v: got %+v, %v", e, got, err)
		}
	}
}

func TestACharacterFromAWebPageIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"certs =\u00a0'a'":  "line 2 has the character U+00A0",
		"certs = “a”":       "line 2 has the character U+201C",
		"\u200bcerts = 'a'": "line 2 has the character U+200B",
		"# Z\xfcrich":       "line 2 is not UTF-8",
		"c\x00e\x00":        "line 2 is not UTF-8",
	} {
		if _, err := Parse([]byte("\n" + line + minimal)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", line, err, want)
		}
	}
}
