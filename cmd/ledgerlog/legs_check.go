package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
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

// numberWithComma matches a sum of money with one comma. A group of digits has at most three, and so have the decimals.
var numberWithComma = regexp.MustCompile(`^(?:\pL{1,3}\.?[\p{Sc}\p{Zs}]|([A-Z]{3}))?[-−+\p{Sc}\p{Zs}]*` + // a currency and a sign
	`\d+([.'’\p{Zs}]\d{3})*,\d{1,3}(\.\d*)?` +
	`(\D*$|\pL{0,3}[\p{Sc}\p{Zs}])`) // a unit or a word

// isSum reports whether a text is a sum of money with one comma. Capitals that touch its digits must name a currency, unlike those of INV7.
func isSum(text string) bool {
	match := numberWithComma.FindStringSubmatch(text)
	if match == nil || match[1] == "" {
		return match != nil
	}
	return isISOCurrency(match[1])
}

// checkSplitNumbers refuses a row in which two fields may be one number, such as 1,000 or 25,00, if that would change the leg.
func (c legColumns) checkSplitNumbers(row csvRow, leg client.Leg) error {
	for _, i := range row.afterBareComma {
		number := row.fields[i-1] + "," + row.fields[i]
		if !isSum(number) {
			continue
		}
		joined := slices.Replace(slices.Clone(row.fields), i-1, i+1, number)
		isAmount := i-1 == c.amount
		if isAmount {
			joined[c.amount] = row.fields[c.amount] // so that only the accounts are checked
		}
		if other, err := c.parse(newRow(joined)); err == nil && (isAmount || other != leg) {
			return fmt.Errorf("%q may be one amount or two fields: write an amount in digits alone, or put the second field in quotation marks", number)
		}
	}
	return nil
}
