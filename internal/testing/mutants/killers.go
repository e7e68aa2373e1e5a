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

// A killer is what catches a mutant: a test, such as "TestScripts/twin", or a search of the seeds.
// It is never one seed, since any change of timing gives every seed another run.
//
// A search such as "seeds with wipe,power cut" injects only those faults, which the simulator names in
// faults.go and upgrade.go. Write one by hand for a mutant that ordinary seeds are slow to catch.
type killer string

// These are the searches of the seeds as they are drawn.
const (
	anySeeds     killer = "seeds"
	paymentSeeds killer = "seeds of payments"
)

func (k killer) isSearch() bool { return strings.HasPrefix(string(k), string(anySeeds)) }

// focus returns the faults that a search injects, or "" if each seed draws its own.
func (k killer) focus() string {
	_, faults, _ := strings.Cut(string(k), "seeds with ")
	return faults
}

// flags returns the flags of a test binary that run only the killer, which is a test.
func (k killer) flags() []string {
	return []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(string(k)), "/", "$/^") + "$"}
}

// seedFlags returns the flags of the simulator's tests that run a part of the killer, which is a search.
func (k killer) seedFlags(first, count int) []string {
	flags := []string{"-first-seed=" + strconv.Itoa(first), "-seeds=" + strconv.Itoa(count)}
	if k.focus() != "" {
		return append(flags, "-test.run=^TestFocusedSeeds$", "-focus="+k.focus())
	}
	return append(flags, "-test.run=^TestSeeds$")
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
