package csvfile

import (
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAQuotedFieldKeepsItsBytes(t *testing.T) {
	memos := []string{"a\r\nb", "a\nb\r\n", "\r\n\r\n", "a\r\r\nb\r", " \"1\",2 \n\n3,4"}
	for _, end := range []string{"\n", "\r\n", "\r\n\r\n\n,,\n"} {
		var text strings.Builder
		for _, memo := range memos {
			quoted := `"` + strings.ReplaceAll(memo, `"`, `""`) + `"`
			text.WriteString(quoted + ",7," + quoted + end)
		}
		reader := NewReader(iotest.OneByteReader(strings.NewReader(text.String())), ',', false)
		for _, memo := range memos {
			if row, err := reader.Read(); err != nil || !slices.Equal(row.Fields, []string{memo, "7", memo}) {
				t.Errorf("with %q after each row, the memo %q gives %q and %v", end, memo, row.Fields, err)
			}
		}
	}
}

// A field's place in the file is taken from encoding/csv, and must lie within the row's own text.
func FuzzNoTextPanics(f *testing.F) {
	f.Add("\r\n\r1,2,\"3\r\n\",4\r", true)
	f.Add("a,\"\n\",\n\n1,000,\r", false)
	f.Fuzz(func(t *testing.T, text string, trimsSpace bool) {
		reader := NewReader(strings.NewReader(text), ',', trimsSpace)
		for row, err := reader.Read(); err == nil; row, err = reader.Read() {
			for _, field := range row.Fields {
				if !strings.Contains(text, field) && !strings.Contains(field, `"`) {
					t.Errorf("the field %q is not in %q", field, text)
				}
			}
		}
	})
}
