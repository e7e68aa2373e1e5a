// Package csvfile reads the CSV files that name payments, for `ledgerlog import` and for `--legs`.
//
// It adds two things to encoding/csv. A quoted field keeps its exact bytes. And a row says where
// valid CSV may have been meant otherwise: see [Row.CheckSplitNumbers] and [Row.Lines].
package csvfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode follows a byte order mark, which may say that a file is UTF-8 or UTF-16. It leaves any other file as it is.
func Decode(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

// A Row is a record that has some field which is not blank.
type Row struct {
	Line   int // on which the row begins, counted from 1
	Fields []string

	// afterBareComma has the index of each field that follows a digit and a comma, with no space or quotation mark between.
	afterBareComma []int
	text           string // as in the file, if the row has several lines
}

// Lines returns the lines of a row that has several, without their quotation marks.
// Two stray marks make one row of all the lines from the first mark to the second.
func (r Row) Lines() []string {
	if r.text == "" {
		return nil
	}
	return strings.Split(strings.ReplaceAll(r.text, `"`, ""), "\n")
}

// A Reader reads the rows of decoded text. Rows may differ in their number of fields.
type Reader struct {
	csv      *csv.Reader
	unparsed bytes.Buffer // what csv has read after the last row
}

// NewReader returns a Reader. If trimsSpace is set, space before a field or its quotation mark is no part of the field.
func NewReader(text io.Reader, separator rune, trimsSpace bool) *Reader {
	r := new(Reader)
	r.csv = csv.NewReader(io.TeeReader(text, &r.unparsed))
	r.csv.Comma, r.csv.FieldsPerRecord, r.csv.TrimLeadingSpace = separator, -1, trimsSpace
	return r
}

// Read returns the next row, or [io.EOF]. For a malformed row it returns the row's line, and a [*csv.ParseError].
func (r *Reader) Read() (Row, error) {
	for {
		start := r.csv.InputOffset()
		fields, err := r.csv.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return Row{Line: malformed.StartLine}, err
		} else if err != nil {
			return Row{}, err
		}
		text := r.unparsed.Next(int(r.csv.InputOffset() - start))
		if slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			return r.describe(fields, withoutEmptyLines(text)), nil
		}
	}
}

// withoutEmptyLines drops the empty lines before a row's text, and the line end after it.
func withoutEmptyLines(text []byte) []byte {
	for bytes.HasPrefix(text, []byte("\n")) || bytes.HasPrefix(text, []byte("\r\n")) {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	return bytes.TrimSuffix(text, []byte("\n"))
}

// describe compares the fields that have just been read with their text.
func (r *Reader) describe(fields []string, text []byte) Row {
	row, lines := Row{Fields: fields}, [][]byte{text}
	row.Line, _ = r.csv.FieldPos(0)
	if bytes.IndexByte(text, '\n') >= 0 {
		row.text, lines = string(text), bytes.SplitAfter(text, []byte("\n"))
		restoreLineEnds(fields, lines)
	}
	for i := 1; i < len(fields); i++ {
		line, column := r.csv.FieldPos(i)
		if s, at := lines[line-row.Line], column-1; 2 <= at && at < len(s) && s[at-1] == ',' && isDigit(s[at-2]) && isDigit(s[at]) {
			row.afterBareComma = append(row.afterBareComma, i)
		}
	}
	return row
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// restoreLineEnds puts back each carriage return that encoding/csv has dropped from a quoted field.
func restoreLineEnds(fields []string, lines [][]byte) {
	for i := range fields {
		parts := strings.Split(fields[i], "\n")
		for j := range len(parts) - 1 {
			if bytes.HasSuffix(lines[0], []byte("\r\n")) {
				parts[j] += "\r"
			}
			lines = lines[1:]
		}
		fields[i] = strings.Join(parts, "\n")
	}
}
