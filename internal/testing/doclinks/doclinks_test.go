// Package doclinks tests that the repository's documents stay short, and refer only to things that exist.
package doclinks

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../../..")

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	journalPath = regexp.MustCompile(`\bjournal/[\w/-]+\.md`)
	status      = regexp.MustCompile(`\A# .*\n\n\*\*Status: (current|partly superseded|superseded)\.\*\*`)
)

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range files(t, ".", ".md") {
		for _, target := range links(read(t, page)) {
			if strings.Contains(target, ":") { // a URL
				continue
			}
			name, anchor, _ := strings.Cut(target, "#")
			file := page
			if name != "" {
				file = path.Join(path.Dir(page), name)
			}
			if !exists(file) {
				t.Errorf("%s links to %s, which does not exist", page, target)
			} else if anchor != "" && path.Ext(file) == ".md" && !slices.Contains(anchors(read(t, file)), anchor) {
				t.Errorf("%s links to %s, but %s has no such heading", page, target, file)
			}
		}
	}
}

func TestCitedJournalEntriesExist(t *testing.T) {
	for _, file := range files(t, ".", ".go", ".proto", ".toml", ".yml", ".txt", ".m", ".md") {
		for _, entry := range journalPath.FindAllString(read(t, file), -1) {
			if !exists(entry) {
				t.Errorf("%s cites %s, which does not exist", file, entry)
			}
		}
	}
}

func TestTheJournalsIndexListsEveryEntryWithItsStatus(t *testing.T) {
	const index = "journal/README.md"
	items := map[string]string{} // the text of each list item, by the file of its first link
	for _, item := range strings.Split(read(t, index), "\n- ")[1:] {
		if targets := links(item); len(targets) > 0 {
			items[path.Join("journal", targets[0])] = strings.ToLower(strings.Join(strings.Fields(item), " "))
		}
	}
	for _, entry := range files(t, "journal", ".md") {
		if entry == index || path.Dir(entry) == "journal/bugs" { // the bugs have an index of their own
			continue
		}
		item, listed := items[entry]
		match := status.FindStringSubmatch(read(t, entry))
		switch {
		case !listed:
			t.Errorf("%s does not list %s", index, entry)
		case match == nil:
			t.Errorf("%s needs a line such as **Status: current.** under its title", entry)
		case !strings.Contains(item, "**"+match[1]+".**"):
			t.Errorf("%s says that it is %s, but %s does not", entry, match[1], index)
		}
	}
}

func TestLinksAndAnchorsAreReadAsGitHubReadsThem(t *testing.T) {
	const page = "# The `init` verb, re-run\n[a](a.md#b) `f[i](x)`\n```\n# comment\n[c](c.md)\n```\n## Left\n## Left\n## [See](d.md) it\n"
	if got, want := links(page), []string{"a.md#b", "d.md"}; !slices.Equal(got, want) {
		t.Errorf("links are %q, want %q", got, want)
	}
	if got, want := anchors(page), []string{"the-init-verb-re-run", "left", "left-1", "see-it"}; !slices.Equal(got, want) {
		t.Errorf("anchors are %q, want %q", got, want)
	}
}

// links returns the targets of a page's inline links and images, leaving out code.
func links(markdown string) []string {
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(markdown, ""), "")
	var targets []string
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

// anchors returns the anchors that GitHub makes for a page's headings.
func anchors(markdown string) []string {
	var all []string
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(markdown, ""), -1) {
		text := punctuation.ReplaceAllString(link.ReplaceAllString(match[1], ""), "")
		anchor := strings.ReplaceAll(strings.ToLower(text), " ", "-")
		if n := seen[anchor]; n > 0 {
			all = append(all, fmt.Sprintf("%s-%d", anchor, n))
		} else {
			all = append(all, anchor)
		}
		seen[anchor]++
	}
	return all
}

// files returns the files under dir that have one of the extensions. It fails the test if there
// are none, so that a test can't pass by looking in the wrong place.
func files(t *testing.T, dir string, extensions ...string) []string {
	t.Helper()
	var found []string
	err := fs.WalkDir(repository, dir, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case entry.Type().IsRegular() && slices.Contains(extensions, path.Ext(name)):
			found = append(found, name)
		}
		return nil
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("found %d files under %s; error: %v", len(found), dir, err)
	}
	return found
}

func exists(name string) bool {
	_, err := fs.Stat(repository, name)
	return err == nil
}

func read(t *testing.T, name string) string {
	t.Helper()
	data, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}
