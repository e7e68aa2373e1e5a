// Package dev runs a whole cluster on one machine, for `ledgerlog dev`. Each replica is an
// ordinary `ledgerlog start`, and each front a `ledgerlog front`, in a process of its own. Start with [Start]. One directory holds
// everything:
//
//	cluster.toml  certs/
//	replica-N/       its data
//	replica-N.log    its output
//	replica-N.mark   its watermark
//	replica-N.pid    its process
//	replica-N.wipe   a request to wipe it, removed when that is done
//	front-N.log      a front's output
//	front-N.pid      its process
//	wipe.lock/       locked from the check before a wipe until the wipe is done
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// ConfigName is the name of the configuration file in the directory.
const ConfigName = "cluster.toml"

// Options say where a cluster's directory is, and how to set up a new cluster.
type Options struct {
	Dir      string
	Replicas int // members
	// There are no standbys by default: see [config.Replica.Standby].
	Standbys int
	Fronts   int       // the least number, which may be raised for an old cluster too
	Port     int       // the first of a range of ports; 0 for any free ones
	Out      io.Writer // receives a line when a replica dies or is wiped
}

// A Cluster is a set of supervised processes.
type Cluster struct {
	Config *config.Cluster

	options     Options
	lock        io.Closer
	life        context.Context // of the processes
	stop        context.CancelFunc
	supervisors sync.WaitGroup
	failures    chan error // reports that a process has exited
}

// Start prepares the directory if it is new, and starts every replica.
func Start(options Options) (*Cluster, error) {
	dir, err := vfs.OS(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, failures: make(chan error, 1)}
	if c.lock, err = dir.Lock(); errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("another `ledgerlog dev` is running in %s: use that one, or give another --dir", options.Dir)
	} else if err != nil {
		return nil, err
	}
	if c.Config, err = prepare(options); err != nil {
		return nil, errors.Join(err, c.lock.Close())
	}
	c.life, c.stop = context.WithCancel(context.Background())
	for slot := range c.Config.Membership().Slots().All {
		c.supervisors.Go(func() { c.supervise(c.life, slot) })
	}
	return c, nil
}

// Stop ends every process, and waits for them.
func (c *Cluster) Stop() {
	c.stop()
	c.supervisors.Wait()
	c.lock.Close()
}

// AwaitReady founds the cluster if it is new, and waits until every replica serves. It then starts the fronts, and waits for them too.
func (c *Cluster) AwaitReady(ctx context.Context, admin *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		ready, empty, awaited := 0, 0, c.Config.Membership().Slots()
		for _, report := range admin.Status(ctx) {
			if r := report.Status; r != nil && r.Ready {
				ready++
				awaited = awaited.Where(func(slot vsr.Slot) bool { return !slices.Contains(r.Removed, int(slot)) })
			} else if r != nil && r.Commit == 0 && r.Head <= 1 { // blank, or its init was interrupted
				empty++
			}
		}
		switch awaited.Len() {
		case ready:
			return c.awaitFronts(ctx, admin)
		case empty:
			if _, err := admin.InitNewLedger(ctx, c.Config.Name); err != nil && !errors.Is(err, client.ErrFounded) {
				return err
			}
		}
		select {
		case err := <-c.failures:
			return err
		case <-ctx.Done():
			return fmt.Errorf("only %d replicas became ready: see the logs in %s", ready, c.options.Dir)
		case <-time.After(pollPeriod):
		}
	}
}

// prepare loads the directory's configuration. It first creates the configuration and the
// certificates, if they are missing.
func prepare(options Options) (*config.Cluster, error) {
	path := filepath.Join(options.Dir, ConfigName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		cluster, err := newConfig(options)
		if err != nil {
			return nil, err
		}
		if err := cluster.Save(path); err != nil {
			return nil, err
		}
	}
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if err := cluster.GenerateCertificates(); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return cluster, addFronts(cluster, options)
}

// newConfig returns the configuration of a new cluster, with sizes that suit a laptop.
func newConfig(options Options) (*config.Cluster, error) {
	n := options.Replicas + options.Standbys
	addresses, err := reserve(options.Port, 2*n)
	if err != nil {
		return nil, err
	}
	cluster := &config.Cluster{
		Name: "dev", Certs: "certs",
		Clients: config.Clients{Plaintext: config.PlaintextLoopback},
		Log:     config.Log{SegmentSize: 16 << 20, CheckpointInterval: 64 << 20},
		Storage: config.Storage{Memory: 64 << 20, IndexMemory: 256 << 20, WALFileSize: 16 << 20},
	}
	for slot := range n {
		r := config.Replica{Site: "south", Client: addresses[slot], Peer: addresses[n+slot], Standby: slot >= options.Replicas}
		if !r.Standby {
			r.Site = []string{"east", "west", "north"}[slot*3/options.Replicas]
		}
		cluster.Replicas = append(cluster.Replicas, r)
	}
	return cluster, nil
}
