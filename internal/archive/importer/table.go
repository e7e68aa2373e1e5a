package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/archive/importer/csvfile"
)

// A File is a CSV file whose first row names its columns.
type File struct {
	Name string // for errors
	io.Reader
}

// A LineError is the fault of one line of a file.
type LineError struct {
	File string
	Line int // counted from 1
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("%s, line %d: %v", e.File, e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// A column is a field that a table may have, with the headings that stand for it. The first is its name.
type column struct {
	headings []string
	required bool
	kind     columnKind
}

// A columnKind says how a column's values can be told from the pieces of a sum that a comma has split.
type columnKind uint8

const (
	anyText      columnKind = iota
	wholeNumber             // is never written with a leading zero
	crossChecked            // is a whole number that other rows must bear out
	identifier              // has no comma
)

// isNeededAs reports whether the column is required, and the heading is its name. Such a heading cannot be ignored,
// so that ignoring the payments' id or currency leaves the accounts theirs.
func (c column) isNeededAs(heading string) bool {
	return c.required && strings.EqualFold(heading, c.headings[0])
}

func (o *Options) ignores(heading string) bool {
	return slices.ContainsFunc(o.Ignore, func(ignored string) bool { return strings.EqualFold(strings.TrimSpace(ignored), heading) })
}

// A table reads the rows of a file, one at a time.
type table struct {
	name      string
	separator string
	reader    *csvfile.Reader
	columns   []column
	indexes   []int // of each wanted column in a row, or -1
	unnamed   []int // the indexes of the columns with no heading
	width     int   // the number of fields in the header, once that has been read
	row       csvfile.Row
}

// openTable reads the header.
func (o *Options) openTable(file File, columns []column) (*table, error) {
	t := &table{name: file.Name, separator: string(o.Separator), reader: csvfile.NewReader(csvfile.Decode(file), o.Separator, false), columns: columns}
	t.row.Line = 1
	if found, err := t.next(); err != nil {
		return nil, err
	} else if !found {
		return nil, t.fault(errors.New("the file is empty: its first line must name the columns"))
	}
	t.indexes, t.width = slices.Repeat([]int{-1}, len(columns)), len(t.row.Fields)
	var unknown []string
	for at, heading := range t.row.Fields {
		heading = strings.TrimSpace(heading)
		switch i := slices.IndexFunc(columns, func(c column) bool { return slices.Contains(c.headings, strings.ToLower(heading)) }); {
		case strings.Contains(heading, "\r"):
			return nil, t.fault(errors.New(`the lines end with a carriage return alone: save the file as "CSV UTF-8"`))
		case o.ignores(heading) && (i < 0 || !columns[i].isNeededAs(heading)):
		case i >= 0 && t.indexes[i] >= 0:
			return nil, t.fault(fmt.Errorf("%q and %q are both the column %q: remove or rename one", t.row.Fields[t.indexes[i]], heading, columns[i].headings[0]))
		case i >= 0:
			t.indexes[i] = at
		case heading == "":
			t.unnamed = append(t.unnamed, at)
		default:
			unknown = append(unknown, heading)
		}
	}
	for i, c := range columns {
		if c.required && t.indexes[i] < 0 {
			return nil, t.fault(fmt.Errorf("there is no column %q among %.80q: the first line must name the columns, and --separator must say what is between them", c.headings[0], t.row.Fields))
		}
	}
	if err := t.checkHiddenRows(t.fillsARow); err != nil {
		return nil, t.fault(err)
	}
	if unknown != nil { // such a column may say that a payment failed, or is in another currency
		return nil, t.fault(fmt.Errorf("the columns %.80q are not known: give each a name from --help or, if it changes no payment, name it in --ignore", unknown))
	}
	return t, nil
}

// next moves to the next row, and reports whether there is one.
func (t *table) next() (found bool, _ error) {
	row, err := t.reader.Read()
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	t.row = row
	switch malformed, isMalformed := errors.AsType[*csv.ParseError](err); {
	case isMalformed && t.width == 0:
		return false, t.fault(fmt.Errorf(`%w: check --separator, and if the lines end with a carriage return alone, save the file as "CSV UTF-8"`, malformed.Err))
	case isMalformed:
		return false, t.fault(fmt.Errorf("%w: put the whole field in quotation marks and double those within it, or check --separator", malformed.Err))
	case err != nil:
		return false, fmt.Errorf("read %s: %w", t.name, err)
	case t.width != 0 && len(row.Fields) != t.width:
		return false, t.fault(fmt.Errorf("there are %d fields, and the header has %d: write amounts in digits alone, and put a field with a '%s' in quotation marks",
			len(row.Fields), t.width, t.separator))
	case slices.ContainsFunc(t.unnamed, func(at int) bool { return strings.TrimSpace(row.Fields[at]) != "" }):
		return false, t.fault(errors.New("a column without a heading has a value: give that column a heading"))
	case slices.ContainsFunc(row.Fields, func(field string) bool { return !utf8.ValidString(field) }):
		return false, t.fault(errors.New(`the text is not UTF-8: save the file as "CSV UTF-8"`))
	}
	return true, nil
}

// text returns a column of the row as it is, or nothing if the file lacks the column.
func (t *table) text(column int) string {
	if t.indexes[column] < 0 {
		return ""
	}
	return t.row.Fields[t.indexes[column]]
}

// word is text without the space around it.
func (t *table) word(column int) string { return strings.TrimSpace(t.text(column)) }

func (t *table) fault(err error) error { return &LineError{t.name, t.row.Line, err} }
