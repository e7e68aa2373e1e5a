package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")
	status     = regexp.MustCompile(`\A# .*\n\n\*\*Status: (fixed|partly fixed|open|limit)\.\*\*`)
)

// An open bug has a marked test and is among the known issues. A fixed bug has no mark. Nor has a bug of
// which only a limit remains: its page links to that limit in the guarantees, and it is no known issue.
func TestMarksPagesAndKnownIssuesAgree(t *testing.T) {
	marks, err := Find(repository)
	if err != nil {
		t.Fatal(err)
	}
	_, knownIssues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	index := read(t, "journal/bugs/README.md")
	pages, _ := fs.Glob(repository, "journal/bugs/*-*.md")
	for _, mark := range marks {
		if !slices.Contains(pages, "journal/bugs/"+mark.Bug+".md") {
			t.Errorf("%s in %s is marked with %s, which has no page", mark.Run, mark.Dir, mark.Bug)
		}
	}
	for _, page := range pages {
		bug := strings.TrimSuffix(path.Base(page), ".md")
		marked := slices.ContainsFunc(marks, func(m Mark) bool { return m.Bug == bug })
		text := read(t, page)
		match := status.FindStringSubmatch(text)
		switch {
		case match == nil:
			t.Errorf("%s needs a line such as **Status: open.** under its title", page)
		case !strings.Contains(index, "("+bug+".md) | "+match[1]+" |"):
			t.Errorf("journal/bugs/README.md does not list %s as %s", bug, match[1])
		case (match[1] == "fixed" || match[1] == "limit") && marked:
			t.Errorf("%s has the status %q, but a test is still marked with it", bug, match[1])
		case match[1] == "limit" && !strings.Contains(text, "(../../docs/guarantees.md#"):
			t.Errorf("%s does not link to its limit in docs/guarantees.md", page)
		case match[1] == "limit" && strings.Contains(knownIssues, page):
			t.Errorf("%s is a limit, but the known issues in README.md list it", bug)
		case match[1] == "open" && !marked:
			t.Errorf("%s is open, but no test is marked with it", bug)
		case match[1] != "fixed" && match[1] != "limit" && !strings.Contains(knownIssues, page):
			t.Errorf("the known issues in README.md do not link to %s", page)
		}
	}
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
