package importer

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// Two stray quotation marks join several rows into one that is valid CSV. This file tells that from a field of several lines.
// A file with stray marks may have other faults, so a hidden row need not be valid, and a comma may have shifted its columns.

// A rowSign reports whether the fields of a line have something that each row has once, and that free text seldom has.
type rowSign func(fields []string) bool

// checkHiddenRows refuses a row if two of its lines show the same sign.
func (t *table) checkHiddenRows(signs ...rowSign) error {
	lines := t.row.Lines()
	for _, sign := range signs {
		rows := 0
		for _, line := range lines {
			fields := strings.Split(line, t.separator)
			for i := range fields {
				fields[i] = strings.TrimSpace(fields[i])
			}
			if sign(fields) {
				rows++
			}
		}
		if rows > 1 {
			return errors.New("a quotation mark makes the next line a part of a field, although that line could be a row: remove the mark, or the field's line break")
		}
	}
	return nil
}

func (t *table) fillsARow(fields []string) bool { return len(fields) >= t.width }

// anyDate matches a field that begins with a date in any order, such as 2024-03-31, 31.3.24 or 31 Mar 2024.
var anyDate = regexp.MustCompile(`^\d{1,4}[-/.]\d{1,2}[-/.]\d{1,4}|^\d{1,2}[-. ]+\pL{3,}[-. ]+\d{2}`)

func (t *table) hasADate(fields []string) bool {
	return t.fillsARow(fields) && slices.ContainsFunc(fields, anyDate.MatchString)
}

// hasALeg reports whether a line has two of the accounts and something like an amount, as far apart as their columns are.
func (h *history) hasALeg(fields []string) bool {
	debit, credit, amount := h.indexes[paymentDebit], h.indexes[paymentCredit], h.indexes[paymentAmount]
	isAccount := func(text string) bool {
		id, err := streamcodec.ParseID(text)
		_, known := h.currencies()[id]
		return err == nil && known
	}
	for shift := -min(debit, credit, amount); shift+max(debit, credit, amount) < len(fields); shift++ {
		if strings.ContainsAny(fields[amount+shift], "0123456789") && isAccount(fields[debit+shift]) && isAccount(fields[credit+shift]) {
			return true
		}
	}
	return false
}

// hasAnAccount reports whether a line of the accounts has an id and three letters in their columns.
func (t *table) hasAnAccount(fields []string) bool {
	if !t.fillsARow(fields) {
		return false
	}
	_, err := streamcodec.ParseID(fields[t.indexes[accountID]])
	return err == nil && len(fields[t.indexes[accountCurrency]]) == len(ledger.Currency{})
}

// hasACurrency reports whether a line of the accounts has, in any column, its row's currency or one of ISO 4217.
func (t *table) hasACurrency(fields []string) bool {
	return t.fillsARow(fields) && slices.ContainsFunc(fields, func(field string) bool {
		_, err := currency.ParseISO(field)
		return err == nil || field != "" && strings.EqualFold(field, t.word(accountCurrency))
	})
}
