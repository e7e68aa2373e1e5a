package importer

import (
	"regexp"
	"slices"
)

// This file refuses a row that is valid CSV and has valid values, but may have been meant otherwise.

// withFields returns the table as if its row had other fields.
func (t *table) withFields(fields []string) *table {
	other := *t
	other.row.Fields = fields
	return &other
}

var (
	thousands   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2},\d{3}$`)
	leadingZero = regexp.MustCompile(`,0\d`)
)

// checkSplitNumbers refuses a row that may have one field too many through a comma in a sum, and one too few at its end.
// It does so if the comma may have split a wanted number, or if the row's other reading is valid and moves a wanted number.
func (t *table) checkSplitNumbers(isValid func(*table) bool) error {
	return t.row.CheckSplitNumbers(func(joined []string, at int) bool {
		switch first := t.kindAt(at); {
		case first == identifier:
			return false
		case first == anyText && !t.hasNumberAfter(at):
			return false
		case first != anyText && !t.kindAt(at+1).mayContinue(joined[at]):
			return false
		case first != anyText:
			joined[at] = t.row.Fields[at] // so that only the other fields are checked
		}
		return isValid(t.withFields(append(joined, "")))
	})
}

// mayContinue reports whether a field of this kind may be the part of a sum that follows its comma.
func (k columnKind) mayContinue(sum string) bool {
	switch k {
	case wholeNumber:
		return leadingZero.MatchString(sum) || thousands.MatchString(sum)
	case crossChecked:
		return leadingZero.MatchString(sum)
	default:
		return true
	}
}

// kindAt returns the kind of a row's field. A column that is ignored may hold any text.
func (t *table) kindAt(field int) columnKind {
	if column := slices.Index(t.indexes, field); column >= 0 {
		return t.columns[column].kind
	}
	return anyText
}

func (t *table) hasNumberAfter(field int) bool {
	for later := field + 1; later < t.width; later++ {
		if t.kindAt(later) == wholeNumber {
			return true
		}
	}
	return false
}
