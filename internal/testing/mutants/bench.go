package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

const simulator = "./internal/testing/sim"

// fewMutants is how many mutants may use Go's own build cache, to which each adds up to 100 MB.
// More get a temporary cache, which takes two minutes of one core to fill.
const fewMutants = 10

// A bench is what the trials of one run share.
type bench struct {
	root, dir string
	cache     string        // the temporary build cache, which holds no mutant; or "" for Go's own
	cores     chan struct{} // a semaphore, with a place for each core
	searches  chan struct{} // a semaphore for searches of the seeds, each of which uses every core
}

// newBench builds the chosen mutants' judges without any mutant, in dir.
func newBench(ctx context.Context, root, dir string, chosen []mutant) (*bench, error) {
	b := &bench{root: root, dir: dir, cores: make(chan struct{}, runtime.GOMAXPROCS(0)), searches: make(chan struct{}, 2)}
	if len(chosen) > fewMutants {
		b.cache = filepath.Join(dir, "cache")
	}
	var judges []string
	for _, m := range chosen {
		judges = append(judges, m.judge())
	}
	slices.Sort(judges)
	return b, compile(ctx, b.cache, nil, append([]string{"-o", dir + "/"}, slices.Compact(judges)...)...)
}

// original returns the test binary of a mutant's judge, without the mutant.
func (b *bench) original(m mutant) string {
	return filepath.Join(b.dir, filepath.Base(m.judge())+".test")
}

// build compiles the tests of a mutant's judge, with the mutated copies laid over the source.
func (b *bench) build(ctx context.Context, m mutant, dir string) (binary string, err error) {
	overlay, err := m.writeOverlay(b.root, dir)
	if err != nil {
		return "", err
	}
	var cache string
	if b.cache != "" {
		cache = filepath.Join(dir, "cache")
		defer func() { err = errors.Join(err, os.RemoveAll(cache)) }()
		if err := linkTree(b.cache, cache); err != nil {
			return "", err
		}
	}
	binary = filepath.Join(dir, "mutant.test")
	// With GOGC=400, the compiler takes an eighth less time.
	return binary, compile(ctx, cache, []string{"GOMAXPROCS=2", "GOGC=400"}, "-overlay", overlay, "-o", binary, m.judge())
}

func compile(ctx context.Context, cache string, environment []string, arguments ...string) error {
	command := exec.CommandContext(ctx, "go", append([]string{"test", "-c", "-vet=off", "-ldflags=-s -w"}, arguments...)...)
	command.Env = append(os.Environ(), environment...)
	if cache != "" {
		command.Env = append(command.Env, "GOCACHE="+cache)
	}
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the tests do not compile: %w\n%s", err, out)
	}
	return nil
}

// linkTree copies a directory as hard links.
func linkTree(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		link := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(link, 0o700)
		default:
			return os.Link(path, link)
		}
	})
}
