package main

import (
	"fmt"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
)

// This file refuses a table of legs that is valid CSV, but may have been meant to pay something else.

// checkUnreadLines refuses a leg or a header on any line that does not begin a row of the table.
// Such a line would pass for a title, or for a part of a quoted note.
func (c legColumns) checkUnreadLines(text string, rows []csvRow) error {
	read := map[int]bool{c.line: true}
	for _, row := range rows {
		read[row.Line] = true
	}
	for i, line := range strings.Split(strings.ReplaceAll(text, `"`, ""), "\n") {
		if read[i+1] {
			continue
		}
		place := "a quotation mark on an earlier line makes it part of a field: remove the mark"
		if i+1 < c.line {
			place = fmt.Sprintf("comes before the header on line %d: give the file one header and one separator", c.line)
		}
		for _, separator := range separators {
			row := newRow(strings.Split(line, string(separator)))
			if header, _ := columnsOf(row); header.named {
				return fmt.Errorf("line %d is a header, but %s", i+1, place)
			}
			if c.findsLegIn(row) || bareColumns.findsLegIn(row) {
				return fmt.Errorf("line %d is a leg, but %s", i+1, place)
			}
		}
	}
	return nil
}

// findsLegIn reports whether a row has a leg in these columns, whatever follows the leg.
func (c legColumns) findsLegIn(row csvRow) bool {
	c.count, c.width = row.width, row.width
	_, err := c.parse(row)
	return err == nil
}

// checkSplitNumbers refuses a row in which two fields may be one number, such as 1,000 or 25,00, if that would change the leg.
func (c legColumns) checkSplitNumbers(row csvRow, leg client.Leg) error {
	return row.CheckSplitNumbers(func(joined []string, at int) bool {
		isAmount := at == c.amount
		if isAmount {
			joined[at] = row.fields[at] // so that only the accounts are checked
		}
		other, err := c.parse(newRow(joined))
		return err == nil && (isAmount || other != leg)
	})
}
