package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// judge returns the package whose tests must catch the mutant.
func (m mutant) judge() string {
	if m.tests == nil {
		return simulator
	}
	return m.tests[0]
}

// promises returns the pattern of the promises whose violation catches the mutant.
func (m mutant) promises() string {
	if m.stalls {
		return "P5"
	}
	return "P[1-4]|exactly once|true time"
}

// flags returns the flags of the test binary that run all the mutant's tests, or else all the scripts.
func (m mutant) flags() (flags []string) {
	if m.tests == nil {
		return []string{"-test.run=^TestScripts$"}
	}
	for _, argument := range m.tests[1:] {
		if name, isFlag := strings.CutPrefix(argument, "-"); isFlag {
			argument = "-test." + name
		}
		flags = append(flags, argument)
	}
	return append(flags, "-test.timeout=10m")
}

// suspects returns whatever seems to have caught the mutant, given the output of its tests.
func (m mutant) suspects(output string) (suspects []killer) {
	if m.tests != nil {
		for _, found := range regexp.MustCompile(`--- FAIL: (\S+)`).FindAllStringSubmatch(output, -1) {
			if bySubtest := strings.Contains(output, found[0]+"/"); !bySubtest {
				suspects = append(suspects, killer(found[1]))
			}
		}
		return suspects
	}
	violation := `violation of (` + m.promises() + `)`
	for _, failure := range strings.Split(output, "--- FAIL: TestScripts/")[1:] {
		if regexp.MustCompile(violation).MatchString(failure) {
			suspects = append(suspects, killer("TestScripts/"+strings.Fields(failure)[0]))
		}
	}
	if found := regexp.MustCompile(`(seed \d+): ` + violation).FindStringSubmatch(output); found != nil {
		suspects = append(suspects, killer(found[1]))
	}
	return suspects
}

var errSurvived = errors.New("it SURVIVED")

// A trial is the hunt for one mutant.
type trial struct {
	mutant
	bench  *bench
	binary string // the judge's tests, with the mutant
}

// try returns what caught the mutant. The caller holds a place in b.cores.
func (b *bench) try(ctx context.Context, m mutant, recorded killer) (killer, error) {
	dir, err := os.MkdirTemp(b.dir, "mutant")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary, err := b.build(ctx, m, dir)
	if err != nil {
		return "", err
	}
	t := trial{m, b, binary}
	if recorded != "" && !*both {
		if found, err := t.attempt(ctx, recorded.flags()...); err == nil {
			return found, nil
		}
	}
	found, err := t.attempt(ctx)
	if m.tests != nil || err == nil && !*both {
		return found, err
	}
	seed, seedErr := t.searchSeeds(ctx)
	switch {
	case seedErr == nil:
		return seed, nil
	case err == nil:
		return found, nil
	default:
		return "", fmt.Errorf("the scripts: %w; %d seeds: %w", err, *seeds, seedErr)
	}
}

// searchSeeds tries the seeds in rounds, and queues again for each round. It also gives up the
// trial's core. So a mutant that survives every seed holds up no other mutant.
func (t *trial) searchSeeds(ctx context.Context) (found killer, err error) {
	const round = 500 // seeds
	<-t.bench.cores
	defer func() { t.bench.cores <- struct{}{} }()
	err = errSurvived
	for tried := 0; tried < *seeds && errors.Is(err, errSurvived) && ctx.Err() == nil; tried += round {
		if tried > 0 && tried%(10*round) == 0 {
			fmt.Printf("%s has survived %d seeds so far\n", t.name, tried)
		}
		t.bench.searches <- struct{}{}
		found, err = t.attempt(ctx, "-test.run=^TestSeeds$", "-test.cpu="+strconv.Itoa(cap(t.bench.cores)), "-hunt="+t.promises(),
			"-first-seed="+strconv.Itoa(tried+1), "-seeds="+strconv.Itoa(min(round, *seeds-tried)))
		<-t.bench.searches
	}
	return found, err
}

// attempt runs tests, and returns one that fails with the mutant and passes without it.
// What fails without a mutant would seem to catch them all.
func (t *trial) attempt(ctx context.Context, flags ...string) (killer, error) {
	output, _ := t.test(ctx, t.binary, flags) // failure is the hope, and the output tells which kind
	err := errSurvived
	if t.tests != nil {
		err = fmt.Errorf("it SURVIVED its tests:\n%s", output)
	}
	for _, suspect := range t.suspects(output) {
		output, failure := t.test(ctx, t.bench.original(t.mutant), suspect.flags())
		if failure == nil {
			return suspect, nil
		}
		err = fmt.Errorf("%s fails without the mutant too:\n%s", suspect, output)
	}
	return "", err
}

// test runs a binary with the mutant's flags, and then with more, which override those.
func (t *trial) test(ctx context.Context, binary string, more []string) (string, error) {
	command := exec.CommandContext(ctx, binary, slices.Concat(t.flags(), more)...)
	command.Dir = filepath.Join(t.bench.root, t.judge())
	if t.judge() == simulator {
		command.Env = append(command.Environ(), "GOMAXPROCS=2") // each of its tests at once takes a gibibyte
	}
	output, err := command.CombinedOutput()
	return string(output), err
}
