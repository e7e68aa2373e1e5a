package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive/importer/csvfile"
)

// legFlags are the two ways to give a transaction's legs.
type legFlags struct {
	Leg  []string `sep:"none" xor:"legs" placeholder:"FROM,TO,AMOUNT" help:"One leg, with its amount in minor units. Repeat the flag for each leg."`
	Legs *string  `xor:"legs" placeholder:"FILE" help:"A CSV file with the columns debit, credit and amount; - for standard input."`
}

// maxLegsFileBytes is far more than the largest transaction needs, and keeps a wrong file out of memory.
const maxLegsFileBytes = 4 << 20

// A legTable is a list of legs, with the currencies that its file gives them.
type legTable struct {
	legs       []client.Leg
	currencies []statedCurrency
}

func (f *legFlags) table() (table legTable, err error) {
	if f.Legs != nil {
		return loadLegs(*f.Legs)
	}
	for _, text := range f.Leg {
		leg, err := bareColumns.parse(newRow(strings.Split(text, ",")))
		if err != nil {
			return table, fmt.Errorf("--leg %s: %w", text, err)
		}
		table.legs = append(table.legs, leg)
	}
	return table, nil
}

func loadLegs(path string) (table legTable, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return table, fmt.Errorf("--legs: %w", err)
		}
		defer file.Close()
	}
	if table, err = readLegs(file); err != nil {
		return table, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return table, nil
}

// readLegs reads a table of legs. Its header may follow a title, and may name the columns in any order, among
// others. Without a header, the columns are debit, credit and amount. Every later row is either empty or
// a leg: a row that was passed over would change what the transaction pays.
func readLegs(file io.Reader) (legTable, error) {
	text, err := io.ReadAll(io.LimitReader(csvfile.Decode(file), maxLegsFileBytes))
	if err != nil {
		return legTable{}, err
	}
	if len(text) == maxLegsFileBytes {
		return legTable{}, fmt.Errorf("the file is too large: a transaction has at most %d legs", client.MaxLegs)
	}
	lines := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))
	columns, rows, err := findTable(lines)
	if err != nil {
		return legTable{}, err
	}
	var legs []client.Leg
	for i, row := range rows {
		leg, err := columns.parse(row)
		if err != nil && i == 0 && !columns.named {
			err = fmt.Errorf("%w; or, if the file has a header, name its columns debit, credit and amount", err)
		}
		if err := cmp.Or(err, columns.checkSplitNumbers(row, leg)); err != nil {
			return legTable{}, fmt.Errorf("line %d: %w", row.Line, err)
		}
		legs = append(legs, leg)
	}
	if len(legs) == 0 {
		return legTable{}, errors.New("the file has no legs")
	}
	return legTable{legs, columns.statedCurrencies(rows, legs)}, columns.checkUnreadLines(lines, rows)
}

// separators are those that spreadsheets and databases put between fields.
const separators = ",;\t|"

// A csvRow is a record of a CSV file that is not empty.
type csvRow struct {
	csvfile.Row
	fields []string // without space around them, and without the empty ones at the end
	width  int      // the number of fields, with those
}

// findTable returns the rows that must be legs. The separator is the one that shows a header or,
// failing that, the first that splits the first row into three fields.
func findTable(text string) (legColumns, []csvRow, error) {
	bare, bareErr := splitRows(text, ',')
	for _, separator := range separators {
		rows, err := splitRows(text, separator)
		for i, header := range rows {
			columns, headerErr := columnsOf(header)
			if headerErr != nil {
				return columns, nil, fmt.Errorf("line %d: %w", header.Line, headerErr)
			}
			if !columns.named {
				continue
			}
			return columns, rows[i+1:], err
		}
		if len(rows) > 0 && len(rows[0].fields) == bareColumns.count {
			bare, bareErr = rows, err
		}
	}
	return bareColumns, bare, bareErr
}

// splitRows returns the rows up to the first that is malformed.
func splitRows(text string, separator rune) (rows []csvRow, _ error) {
	reader := csvfile.NewReader(strings.NewReader(text), separator, separator != '\t')
	for {
		read, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		row := newRow(read.Fields)
		row.Row = read
		rows = append(rows, row)
	}
}

func newRow(fields []string) csvRow {
	used := 0
	for i := range fields {
		fields[i] = strings.TrimSpace(fields[i])
		if fields[i] != "" {
			used = i + 1
		}
	}
	return csvRow{fields: fields[:used], width: len(fields)}
}

// legColumns says where a leg's fields are in a row.
type legColumns struct {
	debit, credit, amount int // indexes
	headings              []string
	count                 int  // of columns, up to the last that has a heading
	width                 int  // of the header
	line                  int  // of the header
	named                 bool // by a header
}

var bareColumns = legColumns{debit: 0, credit: 1, amount: 2, count: 3}

// columnNames maps each heading to the field that it stands for.
var columnNames = map[string]string{"debit": "debit", "from": "debit", "credit": "credit", "to": "credit", "amount": "amount"}

// columnsOf reads a header. If the row is none, the result is not named.
func columnsOf(row csvRow) (legColumns, error) {
	at, headings := map[string]int{}, 0
	for i, heading := range row.fields {
		if name, ok := columnNames[strings.ToLower(heading)]; ok {
			at[name] = i
			headings++
		}
	}
	named := len(at) == bareColumns.count
	if named && headings > len(at) {
		return legColumns{}, errors.New("the header has two columns for one of debit, credit and amount: remove or rename one")
	}
	return legColumns{at["debit"], at["credit"], at["amount"], row.fields, len(row.fields), row.width, row.Line, named}, nil
}

func (c legColumns) parse(row csvRow) (leg client.Leg, err error) {
	fields := row.fields
	switch {
	case len(fields) > c.count || c.named && row.width > c.width: // as after "1,000"
		return leg, fmt.Errorf("there are %d fields, not %d: write an amount in minor units and in digits alone", row.width, c.count)
	case len(fields) <= max(c.debit, c.credit, c.amount):
		return leg, errors.New("a leg needs a debit account, a credit account and an amount, as in alice,bob,2500")
	}
	if leg.Debit, err = client.ParseID(fields[c.debit]); err != nil {
		return leg, fmt.Errorf("debit: %w", err)
	}
	if leg.Credit, err = client.ParseID(fields[c.credit]); err != nil {
		return leg, fmt.Errorf("credit: %w", err)
	}
	if err := (*amount)(&leg.Amount).UnmarshalText([]byte(fields[c.amount])); err != nil {
		return leg, fmt.Errorf("amount: %w", err)
	}
	if leg.Amount <= 0 {
		return leg, fmt.Errorf("amount %d is not positive: to move money the other way, swap the accounts", leg.Amount)
	}
	return leg, nil
}
