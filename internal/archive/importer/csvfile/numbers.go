package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

// CheckSplitNumbers refuses a row in which two fields may be one sum of money, such as 1,000 or 25,00, if that would matter.
// matters is given the fields with two of them joined, and the index of the joined field.
func (r Row) CheckSplitNumbers(matters func(joined []string, at int) bool) error {
	for _, i := range r.afterBareComma {
		number := strings.TrimSpace(r.Fields[i-1] + "," + r.Fields[i])
		if isSum(number) && matters(slices.Replace(slices.Clone(r.Fields), i-1, i+1, number), i-1) {
			return fmt.Errorf("%q may be one amount or two fields: write an amount in digits alone, or put the second field in quotation marks", number)
		}
	}
	return nil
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
	return IsISOCurrency(match[1])
}

// IsISOCurrency reports whether ISO 4217 has a code.
func IsISOCurrency(code string) bool {
	_, err := currency.ParseISO(code)
	return err == nil
}
