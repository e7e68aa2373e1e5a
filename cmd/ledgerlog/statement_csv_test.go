package main

import "testing"

func TestNoPartOfACellBeginsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"a;=1+1;":                              "'a;'=1+1;",
		"a\t\t@SUM()":                          "'a\t\t'@SUM()",
		"a\r\n -1":                             "'a\r\n' -1",
		`a;"+1`:                                `'a;'"+1`,
		"a;'b":                                 "'a;''b",
		"mar3":                                 "'mar3",
		"1_000":                                "'1_000",
		"bank07.USD":                           "bank07.USD",
		"pay_17":                               "pay_17",
		"01234567-1234-7123-8123-1234567e1234": "01234567-1234-7123-8123-1234567e1234",
		"a; b":                                 "'a; b",
	} {
		if got := textCell(text); got != want {
			t.Errorf("%q gives the cell %q, want %q", text, got, want)
		}
	}
}
