package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

var (
	consoleBlock  = regexp.MustCompile("(?s)```console\n(.*?)```")
	writeCommand  = regexp.MustCompile(`^ledgerlog (transfer|transaction|account open) `)
	demonstration = regexp.MustCompile(`dev wipe|cut verify`)
	// What differs from run to run: times of day, durations and random ids.
	incidental = regexp.MustCompile(`\d{4}-[\d-]+T[\d:.]+Z|\d+\.\d s|[0-9a-f]{32}|[0-9a-f]{8}-[0-9a-f-]{27}`)
)

// TestPages runs the commands in the documentation's console blocks, and expects
// each line of output that is shown. This test's binary is also the program that
// `go run ./cmd/ledgerlog` would build.
func TestPages(t *testing.T) {
	var scripts []string
	for _, page := range []string{"../../README.md", "../../docs/tutorial.md", "../../docs/payments.md"} {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		script := filepath.Join(t.TempDir(), filepath.Base(page)+".txtar")
		if err := os.WriteFile(script, []byte(scriptOf(t, string(text))), 0o644); err != nil {
			t.Fatal(err)
		}
		scripts = append(scripts, script)
	}
	params := scriptParams()
	params.Files = scripts
	testscript.Run(t, params)
}

func scriptOf(t *testing.T, page string) string {
	var script strings.Builder
	seen := map[string]bool{}
	for _, block := range consoleBlock.FindAllStringSubmatch(page, -1) {
		for _, step := range strings.Split("\n"+block[1], "\n$ ")[1:] {
			command, output, _ := strings.Cut(step, "\n")
			command = strings.Replace(command, "go run ./cmd/ledgerlog", "ledgerlog", 1)
			switch {
			case command == "ledgerlog dev":
				script.WriteString("exec ledgerlog dev &dev&\nawait '5 of 5 replicas vote' ledgerlog status\n")
			case command == "ledgerlog status": // it counts no spare until the replicas have tested their links
				first, _, _ := strings.Cut(output, "\n")
				fmt.Fprintf(&script, "await '%s' %s\n", regexp.QuoteMeta(first), command)
			case strings.Contains(output, "ledgerlog: error:"):
				fmt.Fprintln(&script, "! exec", command)
			default:
				fmt.Fprintln(&script, "exec", command)
			}
			script.WriteString(expectations(output, writeCommand.MatchString(command) && !seen[command]))
			seen[command] = true
		}
	}
	if !demonstration.MatchString(script.String()) {
		t.Fatalf("the page's demonstration was not found; its script is:\n%s", script.String())
	}
	// Any one new write may be called a duplicate, but not all of them. Each try here has a new id.
	script.WriteString("await 'applied: 1 from bank to alice, id [0-9a-f-]+$' ledgerlog transfer bank alice 1\n")
	return script.String() + "kill -INT dev\nwait dev\n"
}

func expectations(output string, newWrite bool) (script string) {
	ending := "$"
	if newWrite {
		ending = `( \(already committed\))?$` // the client sends a write again if its answer is slow
	}
	for line := range strings.SplitSeq(output, "\n") {
		stream, fixed := "stdout", incidental.Split(line, -1)
		if strings.HasPrefix(line, "ledgerlog: error:") {
			stream = "stderr"
		}
		for i := range fixed {
			fixed[i] = regexp.QuoteMeta(fixed[i])
		}
		if line != "" {
			script += fmt.Sprintf("%s '^%s%s'\n", stream, strings.ReplaceAll(strings.Join(fixed, ".+"), "'", "''"), ending)
		}
	}
	return script
}
