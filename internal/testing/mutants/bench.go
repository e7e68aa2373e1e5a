package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
)

const simulator = "./internal/testing/sim"

// A bench is what the trials of one run share.
type bench struct {
	root, dir string
	cores     chan struct{} // a semaphore, with a place for each core
	shared    *program      // the schemata
	original  *program      // the source with no mutant
	apart     []mutant      // the mutants that the schemata lack
	passes    sync.Map      // a func() error for each killer and binary, which runs the killer once with no mutant
}

// newBench prepares the chosen mutants' schemata in dir.
func newBench(ctx context.Context, root, dir string, chosen []mutant) (*bench, error) {
	texts, apart, err := combine(root, chosen)
	if err != nil {
		return nil, err
	}
	b := &bench{root: root, dir: dir, cores: make(chan struct{}, runtime.GOMAXPROCS(0)), apart: apart}
	if b.shared, err = newProgram(dir, texts); err != nil {
		return nil, err
	}
	if b.original, err = newProgram(dir, nil); err != nil {
		return nil, err
	}
	var judges []string
	for _, m := range chosen {
		if !b.isApart(m) && !slices.Contains(judges, m.judge()) {
			judges = append(judges, m.judge())
		}
	}
	if len(judges) > 1 {
		err = b.shared.precompile(ctx, judges)
	}
	return b, err
}

func (b *bench) isApart(m mutant) bool {
	return slices.ContainsFunc(b.apart, func(apart mutant) bool { return apart.name == m.name })
}

// takeCore waits until a core is free.
func (b *bench) takeCore() (release func()) {
	b.cores <- struct{}{}
	return func() { <-b.cores }
}

// A program is the source with some files replaced. It builds each package's tests at most once.
type program struct {
	dir, overlay string
	binaries     sync.Map // a func() (string, error) for each package
}

// newProgram makes a program, in a new directory under parent.
func newProgram(parent string, texts map[string]string) (*program, error) {
	dir, err := os.MkdirTemp(parent, "program")
	if err != nil {
		return nil, err
	}
	overlay, err := writeOverlay(texts, dir)
	return &program{dir: dir, overlay: overlay}, err
}

// binary returns the path of a package's test binary.
func (p *program) binary(ctx context.Context, pkg string) (string, error) {
	build, _ := p.binaries.LoadOrStore(pkg, sync.OnceValues(func() (string, error) {
		binary := filepath.Join(p.dir, identifier(pkg)+".test")
		return binary, p.run(ctx, "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", p.overlay, "-o", binary, pkg)
	}))
	return build.(func() (string, error))()
}

// precompile compiles packages and their imports. Builds that begin together would otherwise each compile the same imports.
func (p *program) precompile(ctx context.Context, packages []string) error {
	return p.run(ctx, append([]string{"list", "-export", "-test", "-overlay", p.overlay}, packages...)...)
}

func (p *program) run(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Env = append(os.Environ(), "GOGC=400") // the compiler takes an eighth less time
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the tests do not compile: %w\n%s", err, out)
	}
	return nil
}
