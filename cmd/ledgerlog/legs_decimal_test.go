package main

import (
	"strings"
	"testing"
)

func TestNoAmountWithADecimalCommaPassesForTwoFields(t *testing.T) {
	for _, amount := range []string{"25,5", "25,00€", "1234,567", "1,000.50", "25,50.-", "1,5 Mio."} {
		if legs, err := readLegs(strings.NewReader("debit,credit,amount,note\na,b," + amount)); err == nil {
			t.Errorf("%s pays %d", amount, legs[0].Amount)
		}
	}
}
