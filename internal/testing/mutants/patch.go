package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A mutant is one bug.
type mutant struct {
	name    string
	stalls  bool // it breaks only P5, so only for this one does a stall count
	patches []patch
	tests   []string // arguments of go test, for a bug outside the simulated code
	alone   bool     // it needs a build of its own, because its tests would notice the other mutants' switches, as counts of allocations do
}

// A patch replaces text that occurs exactly once in a file under internal.
type patch struct{ file, old, new string }

// apply returns the mutated text of each file that changes, by path.
func (m mutant) apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, p := range m.patches {
		path := filepath.Join(root, "internal", p.file)
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		text := cmp.Or(files[path], string(original))
		if n := strings.Count(text, p.old); n != 1 {
			return nil, fmt.Errorf("the patch no longer applies: %s has %q %d times; update it in internal/testing/mutants", p.file, p.old, n)
		}
		files[path] = strings.Replace(text, p.old, p.new, 1)
	}
	return files, nil
}

// writeOverlay writes changed copies of files to a directory, with the file that lays them over the source.
func writeOverlay(files map[string]string, dir string) (overlay string, err error) {
	copies := map[string]string{}
	for path, text := range files {
		copies[path] = filepath.Join(dir, strconv.Itoa(len(copies))+".go")
		err = errors.Join(err, os.WriteFile(copies[path], []byte(text), 0o600))
	}
	overlay = filepath.Join(dir, "overlay.json")
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": copies})
	return overlay, errors.Join(err, encodeErr, os.WriteFile(overlay, encoded, 0o600))
}
