package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/dev"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

const devDir = ".ledgerlog-dev"

// A target holds the flags by which a command finds its cluster.
type target struct {
	Config string `group:"Which cluster:" short:"c" env:"LEDGERLOG_CONFIG" placeholder:"FILE" help:"The cluster's description. By default ./cluster.toml, or else that of the dev cluster in ./${dev_dir}."`
	access

	fronts []config.Front // those of the description, unless other addresses were given
}

// access holds a target's flags other than --config, for commands whose parent already has that
// flag.
type access struct {
	Address []string `group:"Which cluster:" short:"a" env:"LEDGERLOG_ADDRESS" placeholder:"HOST:PORT" help:"Replicas or fronts to use in place of those in the description."`
	Certs   string   `group:"Which cluster:" env:"LEDGERLOG_CERTS" placeholder:"DIR" help:"The directory of certificates, in place of that in the description."`
	As      string   `group:"Which cluster:" env:"LEDGERLOG_AS" placeholder:"NAME" help:"The certificate to use. By default the least of read, write and admin that is there and will do."`
	// AllowPlaintext and LogID are off by default: see [client.Options].
	AllowPlaintext bool          `group:"Which cluster:" help:"Use no TLS, even beyond this machine."`
	LogID          string        `group:"Which cluster:" name:"log-id" env:"LEDGERLOG_LOG_ID" placeholder:"ID" help:"Refuse a cluster that holds any other log."`
	Timeout        time.Duration `group:"Which cluster:" default:"10s" help:"How long to keep trying."`
}

// AfterApply refuses a variable that would lead the command to other replicas than a typed --config lists.
func (a *access) AfterApply(ctx *kong.Context) error {
	file := typedFlag(ctx, "config")
	if file == nil || len(a.Address) == 0 || typedFlag(ctx, "address") != nil {
		return nil
	}
	path := file.Target.String()
	cluster, err := findCluster(path)
	if err != nil {
		return err
	}
	for _, address := range a.Address {
		isFront := slices.ContainsFunc(cluster.Fronts, func(f config.Front) bool { return f.Client == address })
		if !isFront && !slices.Contains(cluster.ClientAddresses(), address) {
			return fmt.Errorf("LEDGERLOG_ADDRESS names %s, which %s does not list: unset the variable, or give that address with --address", address, path)
		}
	}
	return nil
}

// connect returns a client whose certificate has at least the given role.
func (t *target) connect(role pki.Role) (*client.Client, error) {
	options, err := t.options(role)
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// connectSibling connects to other addresses of a client's cluster.
func connectSibling(t target, c *client.Client, role pki.Role, addresses ...string) (*client.Client, error) {
	t.Address = addresses
	options, err := t.options(role)
	if err != nil {
		return nil, err
	}
	return c.Sibling(options)
}

func (t *target) options(role pki.Role) (options client.Options, err error) {
	if err := t.resolve(role); err != nil {
		return options, err
	}
	options = client.Options{Addresses: t.Address, AllowPlaintext: t.AllowPlaintext, LogID: t.LogID, Timeout: t.Timeout}
	if t.Certs != "" {
		options.TLS, err = client.LoadTLS(t.Certs, t.As)
	}
	return options, err
}

// resolve fills in the addresses and the certificate, where the flags did not give them.
func (t *target) resolve(role pki.Role) error {
	if t.Config != "" || len(t.Address) == 0 {
		cluster, err := findCluster(t.Config)
		if err != nil {
			return err
		}
		t.Certs = cmp.Or(t.Certs, cluster.Certs)
		if len(t.Address) == 0 {
			t.Address, t.fronts = cluster.ClientAddresses(), cluster.Fronts
		}
	}
	switch {
	case t.AllowPlaintext && t.As != "":
		return errors.New("plain text presents no certificate: leave out --allow-plaintext, or --as and LEDGERLOG_AS")
	case t.AllowPlaintext:
		t.Certs = ""
	case t.Certs != "":
		t.As = cmp.Or(t.As, leastCertificate(t.Certs, role))
	case t.As != "": // plain text would make the caller an admin, with other rights and another space of ids
		cluster, err := findCluster("")
		if err != nil {
			return fmt.Errorf("--as names a certificate, so give its directory with --certs: %w", err)
		}
		t.Certs = cluster.Certs
	}
	return nil
}

func findCluster(path string) (*config.Cluster, error) {
	if path != "" {
		return config.Load(path)
	}
	for _, dir := range []string{".", devDir} {
		if path := filepath.Join(dir, dev.ConfigName); exists(path) {
			return config.Load(path)
		}
	}
	return nil, errors.New("no cluster is named: give --config FILE, or start one here with `ledgerlog dev`")
}

// leastCertificate returns the name of the least privileged standard certificate in dir that
// allows the needed role.
func leastCertificate(dir string, needed pki.Role) string {
	for _, role := range []pki.Role{pki.RoleRead, pki.RoleWrite, pki.RoleAdmin} {
		if role.Allows(needed) && exists(filepath.Join(dir, string(role)+".key")) {
			return string(role)
		}
	}
	return string(needed)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
