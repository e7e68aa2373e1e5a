//go:build linux

package lab

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// A Server is the product as some source tree has it, which need not be the lab's own tree. The tree's own
// ledgerlab makes the preloads and runs the instrumented replicas, because formats and cluster versions differ between trees.
type Server struct {
	Name   string
	Binary string // ledgerlog
	Lab    string // ledgerlab
}

// BuildServer builds a source tree into a directory. The source is a directory, or else a commit of the current repository.
func BuildServer(ctx context.Context, source, dir string) (*Server, error) {
	tree := source
	if info, err := os.Stat(source); err != nil || !info.IsDir() {
		tree = filepath.Join(dir, "source")
		defer os.RemoveAll(tree)
		if err := exportCommit(ctx, source, tree); err != nil {
			return nil, fmt.Errorf("%s is neither a directory nor a commit: %w", source, err)
		}
	}
	if _, err := output(ctx, tree, "go", "build", buildTags(), "-trimpath", "-buildvcs=false", "-o", dir+"/", "./cmd/ledgerlog", "./cmd/ledgerlab"); err != nil {
		return nil, fmt.Errorf("building %s: %w", source, err)
	}
	return &Server{Name: source, Binary: filepath.Join(dir, "ledgerlog"), Lab: filepath.Join(dir, "ledgerlab")}, nil
}

func exportCommit(ctx context.Context, commit, dir string) error {
	root, err := output(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	archive := filepath.Join(dir, "source.tar")
	if _, err := output(ctx, root, "git", "archive", "--output", archive, "--end-of-options", commit); err != nil {
		return err
	}
	_, err = output(ctx, dir, "tar", "-xf", archive)
	return err
}

// output runs a program in a directory, and returns what it printed.
func output(ctx context.Context, dir string, argv ...string) (string, error) {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir = dir
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // so that a lab cleans up
	printed, err := command.CombinedOutput()
	text := strings.TrimSpace(string(printed))
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", filepath.Base(argv[0]), err, text)
	}
	return text, nil
}

// fingerprint stands for the formats of the server's preloads.
func (s *Server) fingerprint() (string, error) {
	program, err := os.ReadFile(s.Lab)
	return fmt.Sprintf("%x", sha256.Sum256(program)), err
}

// makePreload has the server's own lab run an empty scenario with the same history, and takes the preload from that lab's cache.
// So it relies only on keys and flags that every release has.
func (s *Server) makePreload(ctx context.Context, scenario *Scenario, dir string) (p Preloaded, err error) {
	work := dir + ".work"
	if err := errors.Join(os.RemoveAll(dir), os.RemoveAll(work), os.MkdirAll(work, 0o755)); err != nil {
		return p, err
	}
	defer os.RemoveAll(work)
	text, err := toml.Marshal(scenario.preloadOnly())
	if err != nil {
		return p, err
	}
	file := filepath.Join(work, "preload.toml")
	if err := os.WriteFile(file, text, 0o644); err != nil {
		return p, err
	}
	_, err = output(ctx, "", s.Lab, "run", file, "--binary", s.Binary, "--work-dir", work, "--out", filepath.Join(work, "out"), "--unchecked", "--quiet")
	if err != nil {
		return p, fmt.Errorf("the lab of %s: %w", s.Name, err)
	}
	made, _ := filepath.Glob(filepath.Join(work, "preloads", "*", preloadDescription))
	if len(made) != 1 {
		return p, fmt.Errorf("the lab of %s left %d preloads, not one", s.Name, len(made))
	}
	if text, err = os.ReadFile(made[0]); err != nil {
		return p, err
	}
	return p, errors.Join(json.Unmarshal(text, &p), os.Rename(filepath.Join(filepath.Dir(made[0]), preloadData), dir))
}

// preloadOnly returns the tables of a scenario that has the same [preloadSpec], and ends at once.
func (s *Scenario) preloadOnly() map[string]any {
	type table = map[string]any
	shape := s.Load.Shape
	return table{
		"seed": s.Seed, "sites": s.Sites[:s.founding().Members.Len()], "standbys": s.Standbys,
		"preload": table{"size": s.Preload.Size, "segment_size": s.Preload.SegmentSize},
		"replica": table{"log": s.Replica.Log, "storage": s.Replica.Storage},
		"load": table{
			"accounts": shape.Accounts, "zipf": shape.Zipf, "hot_accounts": shape.HotAccounts, "hot_share": shape.HotShare,
			"random_ids": shape.RandomIDs, "counter_ids": shape.CounterIDs, "sessions": shape.Sessions, "memo_bytes": shape.MemoBytes,
			"rate": 100, "connections": 1,
		},
		"step": []table{{"after": "1ms"}},
	}
}
