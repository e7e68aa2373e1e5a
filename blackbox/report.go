package main

import (
	"encoding/json"
	"maps"
	"os"
	"slices"
)

// A report is a verdict in the form that scripts/promise-check reads.
type report struct {
	Passed       bool        `json:"passed"`
	Acknowledged int         `json:"acknowledged"` // writes
	Violations   []violation `json:"violations"`   // the first few of each rule
	Coverage     []coverage  `json:"coverage"`
}

type violation struct {
	Rule   string `json:"rule"`
	Detail string `json:"detail"`
}

type coverage struct {
	Rule    string `json:"rule"`
	Checked int    `json:"checked"`
}

// examples is how many violations of each rule are shown.
const examples = 4

func (v verdict) writeReport(path string) error {
	r := report{Passed: len(v.violations) == 0, Acknowledged: v.acknowledged}
	for _, rule := range slices.Sorted(maps.Keys(v.violations)) {
		for _, text := range v.violations[rule][:min(len(v.violations[rule]), examples)] {
			r.Violations = append(r.Violations, violation{rule, text})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.tested)) {
		r.Coverage = append(r.Coverage, coverage{name, v.tested[name]})
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
