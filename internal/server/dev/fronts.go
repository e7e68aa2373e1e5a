package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// addFronts appends [[front]] tables to a cluster's file, until it has as many as the options ask for.
// The fronts go round the replicas' sites.
func addFronts(cluster *config.Cluster, options Options) error {
	missing := options.Fronts - len(cluster.Fronts)
	if missing <= 0 {
		return nil
	}
	firstPort := options.Port
	if firstPort != 0 {
		firstPort += 2*len(cluster.Replicas) + len(cluster.Fronts)
	}
	addresses, err := reserve(firstPort, missing)
	if err != nil {
		return err
	}
	var added struct {
		Fronts []config.Front `toml:"front"`
	}
	sites := slices.Compact(cluster.Sites())
	for n := 0; len(added.Fronts) < missing; n++ {
		name := fmt.Sprintf("front-%d", n)
		if _, absent := cluster.Front(name); absent != nil {
			added.Fronts = append(added.Fronts, config.Front{Name: name, Site: sites[n%len(sites)], Client: addresses[len(added.Fronts)]})
		}
	}
	for _, f := range added.Fronts {
		if err := pki.IssueFront(cluster.Certs, f.Name, f.Host()); err != nil {
			return err
		}
	}
	tables, err := toml.Marshal(added)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(options.Dir, ConfigName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%s", tables)
	cluster.Fronts = append(cluster.Fronts, added.Fronts...)
	return errors.Join(err, file.Close())
}

// reserve returns loopback addresses from a port on, or with any free ports if one of those is taken.
func reserve(firstPort, count int) ([]string, error) {
	if addresses, err := loopback.Reserve(firstPort, count); err == nil {
		return addresses, nil
	}
	return loopback.Reserve(0, count)
}

// superviseFront keeps one front running until ctx ends.
func (c *Cluster) superviseFront(ctx context.Context, name string) {
	for ctx.Err() == nil {
		err := c.run(ctx, name, func() bool { return false }, "front", "--name", name)
		c.reportExit(ctx, name, name, err)
	}
}

// awaitFronts lets each front that the log lacks speak for every writer, and waits until all serve.
func (c *Cluster) awaitFronts(ctx context.Context, admin *client.Client) error {
	for _, f := range c.Config.Fronts {
		settings, err := admin.Settings(ctx)
		if err == nil && !slices.ContainsFunc(settings.Fronts, func(known client.Front) bool { return known.Name == f.Name }) {
			_, err = admin.AllowFront(ctx, client.Front{Name: f.Name, Site: f.Site, Address: f.Client, Writers: []string{"*"}})
		}
		if err != nil {
			return err
		}
	}
	for _, f := range c.Config.Fronts {
		c.supervisors.Go(func() { c.superviseFront(c.life, f.Name) })
	}
	for _, f := range c.Config.Fronts {
		if err := c.awaitFront(ctx, f); err != nil {
			return fmt.Errorf("%s did not become ready (%w): see the logs in %s", f.Name, err, c.options.Dir)
		}
	}
	return nil
}

func (c *Cluster) awaitFront(ctx context.Context, f config.Front) error {
	credentials, err := client.LoadTLS(c.Config.Certs, string(pki.RoleAdmin))
	if err != nil {
		return err
	}
	probe, err := client.New(client.Options{Addresses: []string{f.Client}, FixedAddresses: true, TLS: credentials})
	if err != nil {
		return err
	}
	return errors.Join(probe.Connect(ctx), probe.Close())
}
