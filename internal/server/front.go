package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/monitor"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// FrontOptions say which front to run.
type FrontOptions struct {
	Config *config.Cluster
	Name   string // of a [[front]] in Config
	// Listen, if set, is bound instead of the front's address in the cluster file. The file then need not list the front.
	Listen string
	// Replicas, if set, replaces the replicas' client addresses in the cluster file. The front prefers them in this order.
	Replicas []string
	Threads  int // that serve small calls; zero chooses by the number of processors

	// Logger must never block. It defaults to text on [logqueue.Stderr], at the configured level.
	Logger *slog.Logger
	// Reload, if set, delivers an operator's requests to reread the certificates.
	Reload <-chan os.Signal
	// Dial, if set, opens the connections to replicas, for example through emulated links.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Listening, if set, is called with the address that was bound.
	Listening func(net.Addr)
}

const (
	// slowDrainTime leaves the other steps of stopping room within the 24 s after which the command exits.
	slowDrainTime = 15 * time.Second
	// frontDrainTime is how long the last calls may take.
	frontDrainTime = 5 * time.Second
	// maxFrontConnections is the default limit, unless fewer files may be open.
	maxFrontConnections = 1 << 18
)

// RunFront is all of `ledgerlog front`. It serves until ctx ends, and then sends its clients away slowly and returns nil.
func RunFront(ctx context.Context, o FrontOptions) error {
	logger, droppedLogLines, flush := openLog(o.Logger, o.Config)
	defer flush()
	self, credentials, err := o.identify()
	if err != nil {
		return err
	}
	ports, err := o.listen(self)
	if err != nil {
		return err
	}
	defer ports.close()
	spare := max(limitProcessors()-maxProcessors, 0)
	life, end := context.WithCancelCause(context.Background()) // it outlasts ctx, since the front serves while it drains
	defer end(nil)
	held := new(atomic.Int64)
	go tuneGC(life, held, 0)
	upstream, err := front.New(front.Options{Replicas: o.replicas(self), Credentials: credentials, Logger: logger})
	if err != nil {
		return err
	}
	defer upstream.Close()
	files := openFileLimit()
	apiServer := api.New(api.Options{
		Upstream: upstream, Logger: logger, Credentials: credentials, Held: held, SpareProcessors: spare, Threads: o.Threads,
		MaxConnections: fitConnections(cmp.Or(o.Config.Clients.MaxConnections, min(maxFrontConnections, max(files-ownFiles, files/4))), files, logger),
	})
	monitor.MountFront(apiServer, o.Config.Name, upstream.Stats, monitor.Process{CertificateExpiry: credentials.Expires, DroppedLogLines: droppedLogLines})
	logger.Info("listening", "cluster", o.Config.Name, "front", o.Name, "clients", ports.client.Addr(), "build", Build())
	if o.Listening != nil {
		o.Listening(ports.client.Addr())
	}
	failed := make(chan error, 1)
	go func() { failed <- apiServer.Serve(ports.client) }()
	go feedWatchdog(life, os.Getenv("NOTIFY_SOCKET"), func() bool {
		lag, _ := apiServer.Saturation()
		return lag < hungLag
	}, logger)
	go watchCertificates(life, credentials, logger)
	go onSignal(life, o.Reload, func(signal os.Signal) { reloadCertificates(credentials, signal, logger) })
	if ports.profiles != nil {
		go serveProfiles(ports.profiles, logger)
	}
	select {
	case err = <-failed:
		err = fmt.Errorf("the client port failed: %w", err)
	case <-ctx.Done():
	}
	logger.Info("stopping: moving clients to other fronts")
	ports.client.Close()
	apiServer.DrainSlowly(life, slowDrainTime)
	within(frontDrainTime, apiServer.Drain)
	within(closeTimeout, apiServer.Close)
	logger.Info("stopped")
	return err
}

func (o *FrontOptions) identify() (config.Front, *pki.Credentials, error) {
	self, err := o.Config.Front(o.Name)
	if err != nil && o.Listen == "" {
		return self, nil, err
	}
	credentials, err := pki.Load(o.Config.Certs, o.Name)
	if err != nil {
		return self, nil, fmt.Errorf("%w; make a front's certificate with `ledgerlog certs front`", err)
	}
	if id := credentials.Identity(); id.Cluster != o.Config.Name || id.Role != pki.RoleFront || id.Name != o.Name {
		return self, nil, fmt.Errorf("the certificate in %s is that of %v, but this is front %q of cluster %q: check --name, and make a front's certificate with `ledgerlog certs front`",
			o.Config.Certs, id, o.Name, o.Config.Name)
	}
	return self, credentials, nil
}

func (o *FrontOptions) listen(self config.Front) (_ *ports, err error) {
	p := new(ports)
	if p.client, err = net.Listen("tcp", cmp.Or(o.Listen, self.Client)); err != nil {
		return nil, fmt.Errorf("cannot listen for clients: %w; check that %s is not already running, and that the address is this machine's", err, o.Name)
	}
	if address := o.Config.Debug.Pprof; address != "" {
		if p.profiles, err = net.Listen("tcp", address); err != nil {
			p.close()
			return nil, fmt.Errorf("cannot listen for profiles: %w", err)
		}
	}
	return p, nil
}

// replicas says how the front chooses its replica: in the operator's order, else at random in its site, else among the nearest.
func (o *FrontOptions) replicas(self config.Front) client.Options {
	if len(o.Replicas) > 0 {
		return client.Options{Addresses: o.Replicas, InOrder: true, Dial: o.Dial}
	}
	addresses := o.Config.ClientAddresses()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] }) //nolint:gosec // no secret
	isElsewhere := func(address string) bool {
		return !slices.ContainsFunc(o.Config.Replicas, func(r config.Replica) bool { return r.Client == address && r.Site == self.Site })
	}
	near := slices.DeleteFunc(slices.Clone(addresses), isElsewhere)
	if self.Site == "" || len(near) == 0 {
		return client.Options{Addresses: addresses, Dial: o.Dial}
	}
	far := slices.DeleteFunc(addresses, func(address string) bool { return !isElsewhere(address) })
	return client.Options{Addresses: append(near, far...), InOrder: true, Dial: o.Dial}
}
