// Package knownbug marks the tests that show a bug which is still open.
//
// A marked test is expected to fail. "go test" skips it, so that it can never fail a
// run, and scripts/known-bugs runs it and reports whether it has begun to pass.
package knownbug

import (
	"fmt"
	"os"
)

// Variable names the environment variable that makes marked tests run. It holds the name of one bug.
//
// Gain: the tests of that open bug run, and show whether the bug is still there. The gain was not measured.
// Off because those tests are expected to fail.
// Turn it on to work on that bug. scripts/known-bugs sets it for each bug in turn.
// Journal: journal/bugs/README.md, and each bug's own page.
const Variable = "LEDGERLOG_KNOWN_BUG"

// A Test is the part of testing.TB that the mark needs.
type Test interface {
	Skip(args ...any)
}

// Open marks a test as expected to fail, and must come before anything else in the test.
// The bug's name is that of its page in journal/bugs.
func Open(t Test, bug string) {
	if !Selected(bug) {
		t.Skip(fmt.Sprintf("expected to fail: see journal/bugs/%s.md, or set %s=%s", bug, Variable, bug))
	}
}

// Selected reports whether the tests of an open bug are to be run.
func Selected(bug string) bool { return os.Getenv(Variable) == bug }
