package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type benchVerb struct {
	Rate        float64       `placeholder:"N" help:"Transfers to offer each second, whether or not they are answered. The default is 20000."`
	Duration    time.Duration `placeholder:"TIME" help:"How long to go on. The default is 10s."`
	Accounts    uint64        `placeholder:"N" help:"How many accounts to open first. The default is 100000."`
	Connections int           `placeholder:"N" help:"The default is 40."`
	Site        string        `placeholder:"NAME" help:"Prefer this site's replicas, as its clients would. By default connections spread over all."`
	Seed        uint64        `placeholder:"N" help:"Fixes every draw. By default a new one is picked."`
	Workload    string        `type:"existingfile" placeholder:"FILE" help:"Further settings in TOML, with the keys of a scenario's [load] table."`
	Fronts      bool          `help:"Send the load through the fronts in the cluster's description. Each connection picks its own at random."`
	// History makes a recording of the run.
	// Gain: `ledgerlab check` can then hold the run against the promises. The gain was not measured.
	// Off because it needs a directory for the recording, which a run for figures alone does not use.
	// Turn it on whenever you inject faults.
	// Journal: journal/check-histories-by-position.md explains the check; docs/testing.md covers the flag.
	History string `placeholder:"DIR" help:"Record every call, and each replica's final log, for 'ledgerlab check'."`
	// Shared overrides the refusal of a ledger that already holds operations.
	// Gain: several runs can use one cluster. The gain was not measured.
	// Off because the benchmark's writes stay in the ledger.
	// Turn it on on a test cluster, for a second run or for one run in each site.
	// No journal entry covers it; see docs/testing.md.
	Shared bool `help:"Go ahead though others have used the ledger. What the benchmark writes stays in it."`
	Child  bool `hidden:"" help:"Be one of the processes that share a large load."`
	format
	target
}

func (v *benchVerb) Run(ctx context.Context) error {
	if v.Child {
		return load.Child(os.Stdin, os.Stdout)
	}
	workload, err := v.workload()
	if err != nil {
		return err
	}
	// connect validates the flags for addresses and plain text, and fills in their defaults.
	c, err := v.connect(pki.RoleWrite)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err = errors.Join(err, c.Close()); err != nil {
		return err
	}
	fronts, err := v.fronts()
	if err != nil {
		return err
	}
	result, err := load.Bench{
		Plan:      load.Plan{Workload: workload, Fronts: fronts, LogID: v.LogID, Certificates: v.Certs, CertificateName: v.As, RecordingDir: v.History},
		Addresses: v.Address,
		Shared:    v.Shared,
		Timeout:   v.Timeout,
		Command:   []string{self, "bench", "--child"},
		Progress:  os.Stderr,
	}.Run(ctx)
	if result != nil {
		err = errors.Join(err, v.print(os.Stdout, result))
	}
	return err
}

// fronts lists the fronts to use, which are none without --fronts.
func (v *benchVerb) fronts() (fronts []load.Front, _ error) {
	if !v.Fronts {
		return nil, nil
	}
	cluster, err := findCluster(v.Config)
	if err != nil {
		return nil, err
	}
	if len(cluster.Fronts) == 0 {
		return nil, errors.New("--fronts needs [[front]] tables in the cluster's description")
	}
	for _, f := range cluster.Fronts {
		fronts = append(fronts, load.Front{Site: f.Site, Address: f.Client})
	}
	return fronts, nil
}

// workload starts from the reference load, scaled down. The file overrides that,
// and flags override the file.
func (v *benchVerb) workload() (load.Workload, error) {
	w := load.Harborline()
	w.Rate, w.Duration.Duration, w.Accounts = 20_000, 10*time.Second, 100_000
	w.Seed = rand.Uint64N(1 << 53) //nolint:gosec // no secret
	if v.Workload != "" {
		file, err := os.Open(v.Workload)
		if err != nil {
			return w, err
		}
		defer file.Close()
		err = toml.NewDecoder(file).DisallowUnknownFields().Decode(&w)
		if detailed, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			return w, fmt.Errorf("%s has a key that is not known:\n%s", v.Workload, detailed.String())
		} else if err != nil {
			return w, fmt.Errorf("%s: %w", v.Workload, err)
		}
	}
	w.Rate, w.Duration.Duration = cmp.Or(v.Rate, w.Rate), cmp.Or(v.Duration, w.Duration.Duration)
	w.Seed, w.Accounts, w.Connections = cmp.Or(v.Seed, w.Seed), cmp.Or(v.Accounts, w.Accounts), cmp.Or(v.Connections, w.Connections)
	if v.Site != "" {
		w.Sites = map[string]float64{v.Site: 1}
	}
	w.DateIDsFrom(time.Now())
	return w, w.Validate()
}
