// Command run runs the tests that are marked as expected to fail, and reports each that has begun to pass.
//
//	scripts/known-bugs [-v] [BUG...]
//
// What a test shows does not change the exit status, because some of these bugs depend on timing.
// The status is 1 only if a test could not be run.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

var verbose = flag.Bool("v", false, "print each test's output")

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(bugs []string) error {
	marks, err := knownbug.Find(os.DirFS("."))
	if err != nil {
		return err
	}
	if len(bugs) > 0 {
		marks = slices.DeleteFunc(marks, func(m knownbug.Mark) bool { return !slices.Contains(bugs, m.Bug) })
		if len(marks) == 0 {
			return fmt.Errorf("no test is marked with any of %q", bugs)
		}
	}
	var tests errgroup.Group
	tests.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for _, mark := range marks {
		tests.Go(func() error { return try(mark) })
	}
	return tests.Wait()
}

// try runs one marked test, and prints its outcome.
func try(mark knownbug.Mark) error {
	command := exec.Command("go", "test", "-count=1", "-timeout=5m", "-v", "-run", mark.Run, "./"+mark.Dir)
	command.Env = append(os.Environ(), knownbug.Variable+"="+mark.Bug)
	output, err := command.CombinedOutput()
	if !bytes.Contains(output, []byte("=== RUN")) {
		return fmt.Errorf("the test of %s did not run:\n%s", mark.Bug, output)
	}
	outcome := "still shows"
	if err == nil {
		outcome = "DID NOT SHOW; if it is fixed, remove its mark"
		if bytes.Contains(output, []byte("--- SKIP")) {
			outcome = "was skipped; -v says what it needs"
		}
	}
	if !*verbose {
		output = nil
	}
	fmt.Printf("%s%s: %s (%s %s)\n", output, mark.Bug, outcome, mark.Dir, mark.Run)
	return nil
}
