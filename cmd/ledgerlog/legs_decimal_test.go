package main

import (
	"strings"
	"testing"
)

func TestNoAmountWithADecimalCommaPassesForTwoFields(t *testing.T) {
	for _, amount := range []string{"25,5", "25,00€", "1234,567", "1,000.50", "25,50.-", "1,5 Mio.", "1,250.00USD inv 7", "25,50EUR rent 05/2027", "25,50€ rent 05/2027", "25,50\u00a0€ rent 05/2027"} {
		if table, err := readLegs(strings.NewReader("debit,credit,amount,note\na,b," + amount)); err == nil {
			t.Errorf("%s pays %d", amount, table.legs[0].Amount)
		}
	}
}

func TestARowIsRefusedOnlyIfACommaInANumberCouldChangeItsLeg(t *testing.T) {
	for text, inDoubt := range map[string]bool{
		"debit,credit,address,amount,note\na,b,\"one\ntwo\",1,000": true,
		"debit,credit,fee,amount,note\na,b,1,50,2500":              true,
		"debit,credit,fee,amount,note\na,b,$1,250,9000":            true,
		"debit,credit,fee,amount,note\na,b,EUR 1,250,9000":         true,
		"debit,credit,fee,amount,note\na,b,1.234,50,9000":          true,
		"debit,credit,fee,amount,note\na,b,1 234,50,9000":          true,
		"debit,credit,invoice,amount,note\na,b,INV-7,250,9000":     false,
		"debit,credit,amount,invoice\na,acc1,250,9000":             false,
		"debit,credit,fee,amount,note\na,b,R$ 12,50,9000":          true,
		"debit,credit,fee,amount,note\na,b,kr 12,50,9000":          true,
		"debit,credit,fee,amount,note\na,b,EUR1,250,9000":          true,
		"debit,credit,invoice,amount,note\na,b,INV7,250,9000":      false,
		"debit,credit,fee,amount,note\na,b,−1,250,9000":            true,
		"amount,debit,credit\n5,101,202":                           false,
		"debit,credit,amount,invoice\n101,202,500,4711":            false,
		"debit,credit,amount,note,x,y\na,b,5,wages,1,50":           false,
	} {
		if legs, err := readLegs(strings.NewReader(text)); (err != nil) != inDoubt {
			t.Errorf("%q gives %v and %v", text, legs, err)
		}
	}
}
