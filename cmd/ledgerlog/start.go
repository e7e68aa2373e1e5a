package main

import (
	"context"
	"io"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/config"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

type startVerb struct {
	Config         string   `short:"c" env:"LEDGERLOG_CONFIG" default:"cluster.toml" placeholder:"FILE" help:"The cluster's description."`
	Slot           vsr.Slot `required:"" env:"LEDGERLOG_SLOT" placeholder:"N" help:"Which [[replica]] this is, from 0."`
	Dir            string   `required:"" env:"LEDGERLOG_DIR" placeholder:"DIR" help:"The data directory. A blank one is rebuilt from the other replicas."`
	ListenPeer     string   `placeholder:"HOST:PORT" help:"Where to listen for replicas, if not at the address by which they know this one."`
	ListenClient   string   `placeholder:"HOST:PORT" help:"Likewise for clients."`
	AllowPlaintext bool     `help:"Let any client that reaches the port do anything, with no TLS."`
	StopWithStdin  bool     `hidden:"" help:"Stop when standard input ends, so as never to outlive a parent."`
}

func (v *startVerb) Run(ctx context.Context) error {
	cluster, err := config.Load(v.Config)
	if err != nil {
		return err
	}
	if v.AllowPlaintext {
		cluster.Clients.Plaintext = config.PlaintextAnywhere
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if v.StopWithStdin {
		go func() {
			defer stop()
			io.Copy(io.Discard, os.Stdin) //nolint:errcheck // any end will do
		}()
	}
	return server.Run(ctx, server.Options{
		Config: cluster, Slot: v.Slot, Dir: v.Dir, ListenPeer: v.ListenPeer, ListenClient: v.ListenClient,
	})
}
