//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab"
)

type compareVerb struct {
	Sources  []string `arg:"" name:"commit" help:"Commits, or directories with a source tree. Ratios are against the first."`
	Scenario []string `type:"existingfile" placeholder:"FILE" help:"A scenario to run. The default is all of scenarios/targets/."`
	Runs     uint8    `default:"3" help:"How many times each server runs each scenario."`
	runFlags
}

func (v *compareVerb) Run(ctx context.Context) error {
	paths, err := v.scenarios()
	if err != nil {
		return err
	}
	options, err := v.options("compare")
	if err != nil {
		return err
	}
	programs, err := os.MkdirTemp("", "ledgerlab-servers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	servers, err := v.build(ctx, programs)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.OutDir, 0o755); err != nil {
		return err
	}
	saved, err := os.Create(filepath.Join(options.OutDir, "comparison.txt"))
	if err != nil {
		return err
	}
	defer saved.Close()

	var all []*lab.Comparison
	for _, path := range paths {
		comparison, err := lab.Compare(ctx, func() (*lab.Scenario, error) { return v.read(path) }, servers, int(v.Runs), options)
		if err != nil {
			return err
		}
		comparison.Print(io.MultiWriter(os.Stdout, saved))
		all = append(all, comparison)
	}
	fmt.Println("\nA star marks ranges that do not overlap. Each run's report is in", options.OutDir)
	if v.JSON {
		err = json.NewEncoder(os.Stdout).Encode(all)
	}
	if slices.ContainsFunc(all, func(c *lab.Comparison) bool { return len(c.Problems) > 0 }) {
		err = errors.Join(err, errors.New("some runs failed"))
	}
	return err
}

// scenarios returns the files to run, once it has found no mistake in them.
func (v *compareVerb) scenarios() ([]string, error) {
	paths := v.Scenario
	if len(paths) == 0 {
		paths, _ = filepath.Glob("scenarios/targets/*.toml")
		paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "profile.toml" })
	}
	switch {
	case len(paths) == 0:
		return nil, errors.New("found no scenarios/targets/: run in the root of the source tree, or give --scenario")
	case v.Runs == 0:
		return nil, errors.New("--runs must be at least 1")
	}
	for _, path := range paths {
		scenario, err := v.read(path)
		if err != nil {
			return nil, err
		}
		if len(scenario.Baseline) > 0 {
			return nil, fmt.Errorf("%s has a baseline run of its own: add --set 'baseline=[]'", path)
		}
	}
	return paths, nil
}

func (v *compareVerb) build(ctx context.Context, dir string) (servers []*lab.Server, err error) {
	for i, source := range v.Sources {
		if !v.Quiet {
			fmt.Fprintln(os.Stderr, "building", source)
		}
		server, err := lab.BuildServer(ctx, source, filepath.Join(dir, strconv.Itoa(i)))
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	return servers, nil
}
