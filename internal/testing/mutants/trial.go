package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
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
	switch {
	case m.tests != nil:
		return "." // as for any other test, every failure counts
	case m.stalls:
		return "P5"
	default:
		return "P[1-4]|exactly once|true time"
	}
}

// needsPayments reports whether the mutant's test is TestPaymentSeeds. That test has few seeds, so a
// search of those seeds and the later ones takes its place.
func (m mutant) needsPayments() bool {
	return m.judge() == simulator && len(m.tests) == 2 && slices.Contains([]string{"-run=PaymentSeeds", "-run=TestPaymentSeeds"}, m.tests[1])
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

// suspects returns the tests that seem to have caught the mutant, given their output.
func (m mutant) suspects(output string) (suspects []killer) {
	if m.tests != nil {
		for _, found := range regexp.MustCompile(`--- FAIL: (\S+)`).FindAllStringSubmatch(output, -1) {
			if bySubtest := strings.Contains(output, found[0]+"/"); !bySubtest {
				suspects = append(suspects, killer(found[1]))
			}
		}
		return suspects
	}
	for _, failure := range strings.Split(output, "--- FAIL: TestScripts/")[1:] {
		if regexp.MustCompile(m.violation()).MatchString(failure) {
			suspects = append(suspects, killer("TestScripts/"+strings.Fields(failure)[0]))
		}
	}
	return suspects
}

// violation returns the pattern of the simulator's report that catches the mutant.
func (m mutant) violation() string { return `violation of (` + m.promises() + `)` }

var errSurvived = errors.New("it SURVIVED")

// A trial is the hunt for one mutant.
type trial struct {
	mutant
	bench   *bench
	binary  string       // the judge's tests, with the mutant
	control *program     // where a killer must pass, with no mutant switched on
	used    atomic.Int64 // the processor time of its tests, in nanoseconds
	seed    int          // the seed that ended its search, or 0
}

// run builds the mutant unless the schemata hold it, and returns what caught it.
func (t *trial) run(ctx context.Context, recorded killer) (killer, error) {
	b := t.bench
	mutated := b.shared
	t.control = b.shared
	if b.isApart(t.mutant) {
		texts, err := t.apply(b.root)
		if err != nil {
			return "", err
		}
		if mutated, err = newProgram(b.dir, texts); err != nil {
			return "", err
		}
		defer func() { _ = os.RemoveAll(mutated.dir) }()
		t.control = b.original
	}
	release := b.takeCore()
	binary, err := mutated.binary(ctx, t.judge())
	release()
	if err != nil {
		return "", err
	}
	t.binary = binary
	return t.hunt(ctx, recorded)
}

// hunt tries the recorded killer, then all the mutant's tests or all the scripts, and then any seeds.
func (t *trial) hunt(ctx context.Context, recorded killer) (killer, error) {
	if t.needsPayments() {
		return paymentSeeds, t.search(ctx, paymentSeeds)
	}
	var searchErr error
	if recorded.isSearch() && t.tests == nil {
		searchErr = t.search(ctx, recorded)
		if !errors.Is(searchErr, errSurvived) {
			return recorded, searchErr
		}
	} else if recorded != "" {
		if found, err := t.attempt(ctx, recorded.flags()...); err == nil {
			return found, nil
		}
	}
	found, err := t.attempt(ctx)
	if t.tests != nil || err == nil {
		return found, err
	}
	if recorded != anySeeds {
		searchErr = t.search(ctx, anySeeds)
	}
	if searchErr != nil {
		return "", fmt.Errorf("the scripts: %w; %d seeds: %w", err, *seeds, searchErr)
	}
	return anySeeds, nil
}

// attempt runs tests, and returns one that fails with the mutant and passes without it.
// What fails without a mutant would seem to catch them all.
func (t *trial) attempt(ctx context.Context, flags ...string) (killer, error) {
	defer t.bench.takeCore()()
	output, _ := t.test(ctx, t.binary, t.name, flags) // failure is the hope, and the output tells which kind
	err := errSurvived
	if t.tests != nil {
		err = fmt.Errorf("it SURVIVED its tests:\n%s", output)
	}
	for _, suspect := range t.suspects(output) {
		if err = t.passesWithout(ctx, suspect.flags()); err == nil {
			return suspect, nil
		}
	}
	return "", err
}

// passesWithout returns nil if tests pass without the mutant. Mutants with the same killer share one run.
func (t *trial) passesWithout(ctx context.Context, flags []string) error {
	key := fmt.Sprint(t.control.dir, t.judge(), t.flags(), flags)
	passes, _ := t.bench.passes.LoadOrStore(key, sync.OnceValue(func() error {
		binary, err := t.control.binary(ctx, t.judge())
		if err != nil {
			return err
		}
		if output, err := t.test(ctx, binary, "", flags); err != nil {
			return fmt.Errorf("%q fails without the mutant too:\n%s", flags, output)
		}
		return nil
	}))
	return cmp.Or(ctx.Err(), passes.(func() error)())
}

// test runs a binary with the mutant's flags, and then with more, which override those.
func (t *trial) test(ctx context.Context, binary, active string, more []string) (string, error) {
	command := exec.CommandContext(ctx, binary, slices.Concat(t.flags(), more)...)
	command.Dir = filepath.Join(t.bench.root, t.judge())
	command.Env = append(command.Environ(), switchVariable+"="+active)
	// A test may build the server, which must then have the mutant too.
	command.Env = append(command.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+filepath.Join(filepath.Dir(binary), "overlay.json"))
	if t.judge() == simulator {
		command.Env = append(command.Env, "GOMAXPROCS=1") // each of its tests at once takes a core and a gibibyte
	}
	output, err := command.CombinedOutput()
	if state := command.ProcessState; state != nil {
		t.used.Add(int64(state.UserTime() + state.SystemTime()))
	}
	return string(output), err
}

// report describes a trial that has caught its mutant.
func (t *trial) report(found killer) string {
	line := fmt.Sprintf("%-44s %6.1f core-s  %s", t.name, time.Duration(t.used.Load()).Seconds(), found)
	if found.isSearch() {
		line += fmt.Sprintf(" (seed %d)", t.seed)
	}
	if t.bench.isApart(t.mutant) {
		line += " (built alone)"
	}
	return line
}
