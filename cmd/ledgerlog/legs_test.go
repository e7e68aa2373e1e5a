package main

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestLegsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("debit\tcredit\tamount\r\na\tb\t1\r\nb\tc\t20\r\n")
	must(t, err)
	for _, text := range []string{
		"a,b,1\nb,c,20",
		"a; b; 1\rb; c; 20\r",
		"\ufeff\"Debit\",\"Credit\",\"Amount\",,\r\n\"a\",\"b\",\"1\",,\r\n,,,,\r\n b , c ,20\u00a0,,\r\n\r\n",
		"sep=;\nCycle 1, Monday\n\n;Amount;To;From;Note\n0;1;b;a;\"one;\ntwo\"\n1;20;c;b;caf\xe9\n",
		utf16,
		"debit,credit,amount,note\na,b,1\nb,c,20,wages",
		"debit,credit,amount,invoice\na,b,1,\"999\"\nb,c,20,1000",
		"debit,credit,amount,date\na,b,1,9/1/2027\nb,c,20,09-Jan-27",
		"debit,credit,amount,when\na,b,1,2027-01-09\nb,c,20,9:30",
		"debit,credit,amount,ref\na,b,1,01a2fb5b-0000-7000-8000-00000000000a\nb,c,20,x",
		"debit,credit,fee,amount,note\na,b,0,1,x\nb,c,1,20",
		"debit;credit;amount;count\na;b;1;5\nb;c;20;50",
	} {
		if legs, err := readLegs(strings.NewReader(text)); err != nil || fmt.Sprint(legs.legs) != "[{a b 1} {b c 20}]" {
			t.Errorf("%q gives %v and %v", text, legs, err)
		}
	}
}

func TestNoRowOfLegsIsGuessedOrPassedOver(t *testing.T) {
	for text, want := range map[string]string{
		"":                                           "no legs",
		"debit,credit,amount\n":                      "no legs",
		"payer,payee,value\na,b,1":                   "name its columns",
		"debit,credit,amount,Amount\na,b,1,2":        "line 1: the header has two columns",
		"a,b,1\ndebit,credit,amount\nb,c,2":          "line 1 is a leg",
		"a,b,1\namount,debit,credit\n2,b,c":          "line 1 is a leg",
		"debit,credit,amount\na,b,1,000":             "line 2: there are 4 fields",
		"debit,credit,amount,note\na,b,1,000,":       "line 2: there are 5 fields",
		"debit;credit;amount\n\na;b;1.000":           `line 3: amount: "1.000" is not a whole number`,
		"debit,credit,amount\na,b,1.23457E+11":       "line 2: amount",
		"debit,credit,amount\na,b,-5":                "line 2: amount -5 is not positive",
		"debit,credit,amount\na,b,1\nb,c":            "line 3: a leg needs",
		"debit,credit,amount,note\na,b,1,\"x\nb,c,2": "line 2",

		"debit;credit;amount\na;b;1\ndebit,credit,amount\nb,c,2":  "line 1 is a header",
		"amount;to;from\n1;b;a\ndebit,credit,amount\nb,c,2":       "line 1 is a header",
		"a\tb\t1\ndebit,credit,amount\nb,c,2":                     "line 1 is a leg",
		"debit,credit,amount,note\na,b,1,\"\nb,c,2,\"":            "line 3 is a leg",
		"debit,credit,amount,note\na,b,1,\"x\nb,c,2,y\nc,d,3,z\"": "line 3 is a leg",
		"debit,credit,amount,note\na,b,1,000\nb,c,2,wages":        `line 2: "1,000" may be one amount`,
		"debit,credit,amount,invoice\na,b,5,4711\nb,c,1,000":      `line 3: "1,000" may be one amount`,
		"debit,credit,amount,note\na,b,2500,00":                   `line 2: "2500,00" may be one amount`,
		"debit,credit,amount,note\na,b,1,000 EUR":                 `line 2: "1,000 EUR" may be one amount`,
	} {
		if legs, err := readLegs(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v and %v, want an error with %q", text, legs, err, want)
		}
	}
}

func TestAColumnOfCurrenciesIsKnownByItsHeadingOrItsCodes(t *testing.T) {
	for text, want := range map[string]string{
		"from,to,amount,currency\na,b,1,EUR\nb,c,2,\nc,d,3,PTS": "2 a EUR;4 c PTS;",
		"Debit Ccy;debit;credit;amount\n€;a;b;1":                "2 a €;",
		"from,to,amount,Währung\na,b,1,eur\nb,c,2,JPY":          "2 a eur;3 b JPY;",
		"from,to,amount,note\na,b,1,ALL\nb,c,2,wages":           "",
		"from,to,amount\nEUR,USD,1":                             "",
	} {
		table, err := readLegs(strings.NewReader(text))
		var got strings.Builder
		for _, s := range table.currencies {
			fmt.Fprintf(&got, "%d %v %s;", s.line, s.leg.Debit, s.code)
		}
		if err != nil || got.String() != want {
			t.Errorf("%q gives %q and %v, want %q", text, got.String(), err, want)
		}
	}
}
