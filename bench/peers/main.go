// Command compare runs five replicas of ledgerlog and of each of its peers, one
// system after another, under the same load. README.md says how their work differs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// A system is one of the things compared.
type system interface {
	// launch starts the replicas' processes.
	launch(c *cluster) error
	// dial connects to one replica.
	dial(c *cluster, replica int) (connection, error)
}

// A connection is a client of one replica. It is safe for concurrent use.
type connection interface {
	// prepare makes a new cluster ready for transfers. It is repeated until it works.
	prepare(ctx context.Context) error
	// submit returns once every transfer is committed on a quorum's disks.
	submit(ctx context.Context, transfers []client.Op) error
	leader(ctx context.Context) (replica int, err error)
	// stored counts the transfers that the cluster holds.
	stored(ctx context.Context) (int64, error)
	close()
}

type entrant struct {
	name string
	system
}

var entrants = []entrant{
	{"ledgerlog", ledgerlog{}},
	{"etcd", etcd{}},
	{"nats", nats{}},
	{"nats-packed", nats{packed: true}},
	{"dragonboat", dragonboat{}},
	{"dragonboat-packed", dragonboat{packed: true}},
}

var (
	only       = flag.String("systems", "", "run only these, separated by commas")
	scratch    = flag.String("dir", os.TempDir(), "where the replicas keep their data; must be on a real disk")
	rate       = flag.Int("rate", 120_000, "transfers a second, for the open loop")
	steadyTime = flag.Duration("steady", 12*time.Second, "how long the open loop is measured")
	peakTime   = flag.Duration("peak", 4*time.Second, "how long each closed loop is measured")
	failover   = flag.Bool("failover", true, "measure the gaps when leaders are killed")
	// -spread connects the driver to all five processes.
	// Gain: the comparison includes requests that arrive at followers. The gain was not measured.
	// Off because the comparison is defined with connections to the leader. No other reason is recorded.
	// Turn it on to model clients that connect to any replica.
	// No journal entry covers it; see bench/peers/README.md.
	spread = flag.Bool("spread", false, "send the load to all replicas, and not just the leader")
)

// peakBatchSizes are the sizes of batch that the closed loop uses in turn.
var peakBatchSizes = []int{32, 128, 512, 2048}

func setBatchSizes(list string) error {
	peakBatchSizes = nil
	for text := range strings.SplitSeq(list, ",") {
		size, err := strconv.Atoi(text)
		if err != nil || size < 1 || size > 1<<16 {
			return fmt.Errorf("%q is not a number from 1 to %d", text, 1<<16)
		}
		peakBatchSizes = append(peakBatchSizes, size)
	}
	return nil
}

func main() {
	flag.Func("batches", "the closed loop's sizes of batch, separated by commas (default 32,128,512,2048)", setBatchSizes)
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var results []result
	var failures []error
	for _, e := range entrants {
		if *only != "" && !slices.Contains(strings.Split(*only, ","), e.name) || ctx.Err() != nil {
			continue
		}
		log.SetPrefix(fmt.Sprintf("%-18s", e.name))
		r := result{name: e.name}
		trials := []func(context.Context, *cluster) error{r.measureLoad}
		if *failover {
			trials = append(trials, r.measureFailover)
		}
		for _, trial := range trials {
			if err := withCluster(ctx, e, filepath.Dir(self), trial); err != nil {
				log.Print(err)
				failures = append(failures, fmt.Errorf("%s failed", e.name))
			}
		}
		results = append(results, r)
	}
	log.SetPrefix("")
	if len(results) == 0 {
		return fmt.Errorf("no system is named in %q", *only)
	}
	limit, err := diskLimit(*scratch)
	printTable(os.Stdout, results, limit)
	return errors.Join(append(failures, err)...)
}
