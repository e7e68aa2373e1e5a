//go:build linux

package lab

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// The second server is no server at all, and must not stop the comparison.
func testAComparisonRunsEachServerInTurn(t *testing.T, options Options) {
	servers := []*Server{{"good", options.Binary, options.Self}, {"broken", "/bin/false", "/bin/false"}}
	read := func() (*Scenario, error) {
		s := mustRead(t, "steady", `step=[{phase="steady"}, {after="1s"}]`)
		s.Shrink()
		return s, nil
	}
	c, err := Compare(t.Context(), read, servers, 2, options)
	if err != nil {
		t.Fatal(err)
	}
	c.Print(t.Output())
	if len(c.Problems) != 2 || !strings.HasPrefix(c.Problems[0], "run 1 of broken") || !strings.HasPrefix(c.Problems[1], "run 2 of broken") {
		t.Errorf("the problems are %q", c.Problems)
	}
	cost := c.row("steady: primary's ns an operation")
	if good := present(cost.Values[0]); len(good) != 2 || good[0] <= 0 || len(present(cost.Values[1])) != 0 {
		t.Errorf("the primary's costs are %v", good)
	}
}

func TestAComparisonShowsEveryRunAndMarksRangesThatAreApart(t *testing.T) {
	c := &Comparison{Scenario: "s", Servers: []string{"old", "new"}, runs: 3}
	for server, runs := range [][][2]float64{{{10, 1}, {30, 5}, {20, 3}}, {{50, 4}, {40, 8}}} {
		for run, figures := range runs {
			c.add(server, run, &Report{Capacity: figures[0], Targets: []Outcome{{Name: "p99", Figure: figures[1]}}}, nil)
		}
	}
	c.add(1, 2, nil, errors.New("it crashed"))
	var text strings.Builder
	c.Print(&text)
	var lines []string
	for line := range strings.Lines(text.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	for _, want := range []string{
		"capacity 20 10..30 10 30 20 45 40..50 50 40 - 2.25 *",
		"p99 3 1..5 1 5 3 6 4..8 4 8 - 2.00",
		"run 3 of new: it crashed",
		"PROMISES NOT CHECKED",
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("there is no line %q in\n%s", want, text.String())
		}
	}
}
