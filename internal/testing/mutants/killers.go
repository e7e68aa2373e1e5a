package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// killersFile has a line for each mutant: its name, and then its killer.
const killersFile = "internal/testing/mutants/killers.txt"

// A killer is what catches a mutant: a test, such as "TestScripts/twin", or a seed, such as "seed 12".
type killer string

// seed returns the killer's seed, or 0 if the killer is a test.
func (k killer) seed() int {
	seed, _ := strconv.Atoi(strings.TrimPrefix(string(k), "seed "))
	return seed
}

// flags returns the flags of a test binary that run only the killer.
func (k killer) flags() []string {
	if seed := k.seed(); seed > 0 {
		return []string{"-test.run=^TestSeeds$", "-first-seed=" + strconv.Itoa(seed), "-seeds=1"}
	}
	return []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(string(k)), "/", "$/^") + "$"}
}

func readKillers() (map[string]killer, error) {
	text, err := os.ReadFile(killersFile)
	if err != nil {
		return nil, fmt.Errorf("run this from the repository's root: %w", err)
	}
	killers := map[string]killer{}
	for line := range strings.Lines(string(text)) {
		name, k, _ := strings.Cut(strings.TrimSpace(line), " ")
		killers[name] = killer(k)
	}
	return killers, nil
}

// writeKillers stores the killers of the mutants that still exist.
func writeKillers(killers map[string]killer) error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(killers)) {
		if slices.ContainsFunc(mutants, func(m mutant) bool { return m.name == name }) {
			text = fmt.Appendln(text, name, killers[name])
		}
	}
	return os.WriteFile(killersFile, text, 0o600)
}
