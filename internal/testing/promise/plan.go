//go:build linux

package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"
)

var (
	//go:embed promises.toml
	promisesFile []byte
	//go:embed cases.toml
	casesFile []byte
)

// A plan is the content of promises.toml and cases.toml, which explain its keys.
type plan struct {
	Promises []promise  `toml:"promise"`
	Cases    []testCase `toml:"case"`

	seedOffset uint64 // from the command line
}

type promise struct {
	ID        string   `toml:"id"`
	Text      string   `toml:"text"`
	Source    string   `toml:"source"`
	Rules     []string `toml:"rules"`
	Elsewhere string   `toml:"elsewhere"`
}

type testCase struct {
	Name     string   `toml:"name"`
	Scenario string   `toml:"scenario"`
	Set      []string `toml:"set"`
	// Small is off by default: see runVerb in cmd/ledgerlab.
	Small    bool   `toml:"small"`
	BlackBox string `toml:"black_box"` // flags

	Replicas []int    `toml:"replicas"`
	Seeds    []uint64 `toml:"seeds"`
	Quick    []int    `toml:"quick"`
	Cores    int      `toml:"cores"`

	Shows  []string `toml:"shows"`
	Open   string   `toml:"open"`
	Mutant string   `toml:"mutant"`
	Breaks string   `toml:"breaks"`
}

const defaultCores = 4

// layouts gives the sites of a cluster of each size.
var layouts = map[int]string{
	3: `["east", "west", "south"]`,
	5: `["east", "east", "west", "west", "south"]`,
	7: `["east", "east", "east", "west", "west", "south", "south"]`,
}

func readPlan() (*plan, error) {
	p := &plan{}
	err := toml.NewDecoder(bytes.NewReader(slices.Concat(casesFile, promisesFile))).DisallowUnknownFields().Decode(p)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, errors.New(unknown.String())
	}
	if err != nil {
		return nil, err
	}
	for _, c := range p.Cases {
		if err := p.validate(c); err != nil {
			return nil, fmt.Errorf("cases.toml: %s: %w", c.name(), err)
		}
	}
	names := map[string]bool{}
	for _, r := range p.runs() {
		if names[r.name] {
			return nil, fmt.Errorf("cases.toml: two runs are called %s; give one case another name", r.name)
		}
		names[r.name] = true
	}
	return p, nil
}

func (p *plan) validate(c testCase) error {
	for _, id := range append([]string{c.Open, c.Breaks}, c.Shows...) {
		if id != "" && !slices.ContainsFunc(p.Promises, func(p promise) bool { return p.ID == id }) {
			return fmt.Errorf("promises.toml has no promise %q", id)
		}
	}
	switch {
	case (c.Scenario == "") == (c.BlackBox == "") || c.name() == "":
		return errors.New("give either a scenario, or a name and black_box")
	case len(c.Replicas) == 0 || slices.ContainsFunc(c.Replicas, func(n int) bool { return layouts[n] == "" }):
		return errors.New("replicas must list some of 3, 5 and 7")
	case slices.ContainsFunc(c.Quick, func(n int) bool { return !slices.Contains(c.Replicas, n) }):
		return errors.New("quick must list only sizes that replicas lists")
	case c.Mutant != "" && c.Breaks == "":
		return errors.New("say which promise the mutant breaks")
	}
	return nil
}

func (c *testCase) name() string { return cmp.Or(c.Name, c.Scenario) }

// A run is one case with one cluster size and one seed.
type run struct {
	*testCase
	name     string
	replicas int
	seed     uint64
	quick    bool

	// These are set once the run has been taken.
	evidence      string // a directory
	outcome       outcome
	processorTime time.Duration // of the run's process and its replicas
}

func (p *plan) runs() (runs []*run) {
	for i := range p.Cases {
		c := &p.Cases[i]
		seeds := c.Seeds
		if len(seeds) == 0 {
			seeds = []uint64{1}
		}
		for _, replicas := range c.Replicas {
			for j, seed := range seeds {
				if c.Breaks == "" { // a planted fault is known to show only with its own seed
					seed += p.seedOffset
				}
				runs = append(runs, &run{
					testCase: c, name: fmt.Sprintf("%s-n%d-seed%d", c.name(), replicas, seed), replicas: replicas, seed: seed,
					quick: j == 0 && slices.Contains(c.Quick, replicas),
				})
			}
		}
	}
	return runs
}

// overrides returns the keys that a run changes in its scenario.
func (r *run) overrides() []string {
	return append([]string{"sites=" + layouts[r.replicas], fmt.Sprint("seed=", r.seed)}, r.Set...)
}

// promiseOf returns the id of the promise that a checker's rule tests, or "" if
// there is none. A rule of the lab that promises.toml does not list goes by the
// lab's own label, P1 to P5, so that a new rule counts from its first run.
func (p *plan) promiseOf(rule, label string) string {
	i := slices.IndexFunc(p.Promises, func(p promise) bool { return slices.Contains(p.Rules, rule) })
	if i < 0 {
		i = slices.IndexFunc(p.Promises, func(p promise) bool { return p.ID == label })
	}
	if i < 0 {
		return ""
	}
	return p.Promises[i].ID
}
