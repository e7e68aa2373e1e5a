package knownbug

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// A Mark is one test that is expected to fail.
type Mark struct {
	Bug string
	Dir string // of the test's package, from the repository's root
	Run string // the pattern that selects the test, for go test -run
}

var (
	goMark     = regexp.MustCompile(`(?m)^func (Test\w+)\(|^\s+knownbug\.Open\(\w+, "([\w-]+)"\)`)
	scriptMark = regexp.MustCompile(`(?m)^knownbug ([\w-]+)$`)
)

// Find returns the marks in a repository's Go tests and in the scripts of its command line.
func Find(repository fs.FS) (marks []Mark, err error) {
	err = fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		isScript := strings.HasSuffix(name, ".txtar")
		switch {
		case err != nil:
			return err
		case entry.Name() == ".git" && entry.IsDir() || entry.Name() == "node_modules":
			return fs.SkipDir
		case !isScript && !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		if isScript {
			marks = append(marks, scriptMarks(name, string(text))...)
		} else {
			marks = append(marks, goMarks(name, string(text))...)
		}
		return err
	})
	return marks, err
}

func goMarks(name, text string) (marks []Mark) {
	var test string
	for _, match := range goMark.FindAllStringSubmatch(text, -1) {
		if match[1] != "" {
			test = match[1]
		} else {
			marks = append(marks, Mark{Bug: match[2], Dir: path.Dir(name), Run: "^" + test + "$"})
		}
	}
	return marks
}

func scriptMarks(name, text string) (marks []Mark) {
	script := strings.TrimSuffix(path.Base(name), ".txtar")
	for _, match := range scriptMark.FindAllStringSubmatch(text, -1) {
		marks = append(marks, Mark{Bug: match[1], Dir: path.Dir(path.Dir(name)), Run: "^TestScripts$/^" + script + "$"})
	}
	return marks
}
