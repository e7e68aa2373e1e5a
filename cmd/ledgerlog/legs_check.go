package main

import (
	"fmt"
	"regexp"
	"strings"
)

// This file refuses a table of legs that is valid CSV, but may have been meant to pay something else.

// checkUnreadLines refuses a leg or a header on any line that does not begin a row of the table.
// Such a line would pass for a title, or for a part of a quoted note.
func (c legColumns) checkUnreadLines(text string, rows []csvRow) error {
	read := map[int]bool{c.line: true}
	for _, row := range rows {
		read[row.line] = true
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

var (
	// restOfAmount matches what can follow a comma in a sum of money. A group of digits has at most three, and so have the decimals.
	restOfAmount = regexp.MustCompile(`^\d{1,3}(\D|$)`)
	dateOrTime   = regexp.MustCompile(`^\d{1,2}([-./]\w+[-./]\d|:\d\d)`)
)

// checkSplitAmounts refuses an amount such as 1,000 or 25,00 whose second half would pass for the next column.
func (c legColumns) checkSplitAmounts(text string, rows []csvRow) error {
	lines := strings.Split(text, "\n")
	for _, row := range rows {
		if len(row.fields) <= c.amount+1 {
			continue
		}
		next := row.fields[c.amount+1]
		joined := row.fields[c.amount] + "," + next
		if restOfAmount.MatchString(next) && !dateOrTime.MatchString(next) && strings.Contains(lines[row.line-1], joined) {
			return fmt.Errorf("line %d: %q may be one amount or two fields: write an amount in digits alone, or put the second field in quotation marks", row.line, joined)
		}
	}
	return nil
}
