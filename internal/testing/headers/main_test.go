package main

import (
	"go/parser"
	"go/token"
	"testing"
)

func TestSideEffects(t *testing.T) {
	for statement, want := range map[string]int{
		"if ready {}":                      0,
		"if v, ok := m[k]; ok {}":          0,
		"if n, err = f(); err != nil {}":   0,
		"switch v := f(); v {}":            0,
		"if n++; n > 1 {}":                 1,
		"if s.n += 2; s.n > 1 {}":          1,
		"if a {} else if f(); b {}":        1,
		"switch n = f(); {}":               1,
		"switch f(); v.(type) {}":          1,
		"if n = 1; a { if m = 2; b {} }":   2,
		"if err, n = f(); n > 0 || err {}": 1,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; func _() {"+statement+"}", 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(sideEffects(file)); got != want {
			t.Errorf("%q has %d side effects in headers, want %d", statement, got, want)
		}
	}
}
