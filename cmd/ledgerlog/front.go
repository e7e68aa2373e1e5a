package main

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/hugepages"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

type frontVerb struct {
	Config   string   `short:"c" env:"LEDGERLOG_CONFIG" default:"cluster.toml" placeholder:"FILE" help:"The cluster's description."`
	Name     string   `required:"" env:"LEDGERLOG_FRONT" help:"Which [[front]] this is, and the name of its certificate."`
	Listen   string   `placeholder:"HOST:PORT" help:"Where to listen for clients, if not at the address by which they know this front."`
	Replicas []string `placeholder:"HOST:PORT" help:"The replicas' client addresses in order of preference, if not those of the description."`
	Threads  int      `placeholder:"N" help:"How many threads serve small calls. By default half of the processors do, up to three."`
	Pprof    string   `placeholder:"HOST:PORT" help:"Where to serve profiles to anyone, if not at the description's debug.pprof."`
	// StopWithStdin is as in [startVerb].
	StopWithStdin bool `hidden:"" help:"Stop when standard input ends, so as never to outlive a parent."`
}

func (v *frontVerb) Run(ctx context.Context) error {
	ctx, hangups, stop := asDaemon(ctx, v.StopWithStdin)
	defer stop()
	if v.Threads < 0 || v.Threads > 1024 {
		return errors.New("--threads takes 1 to 1024, or 0 for the default")
	}
	cluster, err := config.Load(v.Config)
	if err != nil {
		return err
	}
	if v.Pprof != "" {
		cluster.Debug.Pprof = v.Pprof
	}
	hugepages.ForHeap(1) // each call touches a connection that no cache and no TLB still holds
	return server.RunFront(ctx, server.FrontOptions{Config: cluster, Name: v.Name, Listen: v.Listen, Replicas: v.Replicas, Threads: v.Threads, Reload: hangups})
}
