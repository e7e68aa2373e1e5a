package budget

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

const budgetsFile = "budgets.txt"

// A row is a line of the file: a workload, a count, its budget, and perhaps an aim.
type row struct {
	workload, count string
	budget          float64
	aim             string
}

// A table is the file: the comment at its top, and its rows.
type table struct {
	comment string
	rows    []row
}

func readTable() (*table, error) {
	text, err := os.ReadFile(budgetsFile)
	if err != nil {
		return nil, err
	}
	t := new(table)
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		switch {
		case len(fields) == 0:
		case strings.HasPrefix(line, "#"):
			t.comment += line
		case len(fields) < 3 || len(fields) > 4:
			return nil, fmt.Errorf("%s: %q needs a workload, a count, a budget and perhaps an aim", budgetsFile, line)
		default:
			budget, err := strconv.ParseFloat(fields[2], 64)
			if err != nil {
				return nil, fmt.Errorf("%s: %q: %w", budgetsFile, line, err)
			}
			t.rows = append(t.rows, row{fields[0], fields[1], budget, strings.Join(fields[3:], "")})
		}
	}
	return t, nil
}

// find returns a row, or nil.
func (t *table) find(workload, count string) *row {
	i := slices.IndexFunc(t.rows, func(r row) bool { return r.workload == workload && r.count == count })
	if i < 0 {
		return nil
	}
	return &t.rows[i]
}

func (t *table) write() error {
	text := bytes.NewBufferString(t.comment)
	columns := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	for i, r := range t.rows {
		if i == 0 || r.workload != t.rows[i-1].workload {
			fmt.Fprintln(columns)
		}
		fmt.Fprintln(columns, strings.TrimSpace(r.workload+"\t"+r.count+"\t"+format(r.budget)+"\t"+r.aim))
	}
	if err := columns.Flush(); err != nil {
		return err
	}
	return os.WriteFile(budgetsFile, text.Bytes(), 0o600)
}

// format keeps four digits, which is finer than any slack.
func format(figure float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(figure, 'e', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}
