//go:build linux

package lab

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/expr-lang/expr"
)

// A Target is a bound on one of the report's figures. Both are expressions over
// the report's JSON form, in which each phase also goes by its bare name.
type Target struct {
	Name    string `toml:"name"`
	Figure  string `toml:"figure"`
	AtMost  string `toml:"at_most"`
	AtLeast string `toml:"at_least"`
	// EachSite evaluates the target once for each site that has clients, with that site's name as
	// `site`.
	EachSite bool `toml:"each_site"`
	// Required makes a miss a failure. It is for what must happen on any machine, such as the event
	// that the scenario exists to test. It is never for speed.
	//
	// Gain: a scenario cannot pass without testing what it is for. The gain was not measured.
	// Off because most figures depend on the machine.
	// Turn it on for a target that must be met on any machine.
	// No journal entry covers it; see scenarios/README.md.
	Required bool `toml:"required"`
}

// An Outcome is the result of evaluating a target.
type Outcome struct {
	Name   string  `json:"name"`
	Figure float64 `json:"figure"`
	Bound  float64 `json:"bound"`
	AtMost bool    `json:"at_most"` // or else at least
	Met    bool    `json:"met"`
	Error  string  `json:"error,omitempty"` // why it could not be worked out
}

func (t Target) check() error {
	if t.Name == "" || t.Figure == "" || (t.AtMost == "") == (t.AtLeast == "") {
		return errors.New("give a name, a figure, and either at_most or at_least")
	}
	_, figure := expr.Compile(t.Figure)
	_, bound := expr.Compile(cmp.Or(t.AtMost, t.AtLeast))
	return errors.Join(figure, bound)
}

func (r *Report) evaluateTargets(targets []Target) {
	figures := map[string]any{}
	encoded, err := json.Marshal(r)
	if err = errors.Join(err, json.Unmarshal(encoded, &figures)); err != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("the report has a figure that is not a number: %v", err))
		return
	}
	sites := map[string]bool{}
	for name, phase := range figures["phases"].(map[string]any) {
		if figures[name] == nil {
			figures[name] = phase
		}
		for site := range r.Phases[name].Sites {
			sites[site] = true
		}
	}
	r.Targets = []Outcome{}
	for _, t := range targets {
		each := []string{""}
		if t.EachSite {
			each = slices.Sorted(maps.Keys(sites))
		}
		for _, site := range each {
			figures["site"] = site
			outcome := t.evaluate(figures, site)
			r.Targets = append(r.Targets, outcome)
			if t.Required && !outcome.Met {
				r.Failures = append(r.Failures, fmt.Sprintf("%s: %s", outcome.Name, outcome.comparison()))
			}
		}
	}
}

func (t Target) evaluate(figures map[string]any, site string) Outcome {
	o := Outcome{Name: t.Name, AtMost: t.AtMost != ""}
	if site != "" {
		o.Name += ", " + site
	}
	var figure, bound error
	o.Figure, figure = evaluate(t.Figure, figures)
	o.Bound, bound = evaluate(cmp.Or(t.AtMost, t.AtLeast), figures)
	if err := cmp.Or(figure, bound); err != nil {
		o.Error = err.Error()
	} else {
		o.Met = o.AtMost && o.Figure <= o.Bound || !o.AtMost && o.Figure >= o.Bound
	}
	return o
}

func evaluate(expression string, figures map[string]any) (float64, error) {
	value, err := expr.Eval("float("+expression+")", figures)
	// A figure that is not finite could not be written as JSON.
	if number, ok := value.(float64); ok && err == nil && number-number == 0 {
		return number, nil
	}
	return 0, fmt.Errorf("the report has no figure for %s", expression)
}

func (o Outcome) comparison() string {
	switch {
	case o.Error != "":
		return o.Error
	case o.AtMost:
		return fmt.Sprintf("%s, at most %s", formatNumber(o.Figure), formatNumber(o.Bound))
	}
	return fmt.Sprintf("%s, at least %s", formatNumber(o.Figure), formatNumber(o.Bound))
}
