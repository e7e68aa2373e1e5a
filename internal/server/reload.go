package server

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/node"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// reloadOnRequest rereads the certificates and the replicas' addresses whenever a signal arrives,
// and logs the outcome. Neither needs a quorum.
func (o *Options) reloadOnRequest(ctx context.Context, credentials *pki.Credentials, replica *node.Node) {
	onSignal(ctx, o.Reload, func(signal os.Signal) {
		if cluster, err := o.rereadReplicas(); err != nil {
			o.Logger.Warn("cannot reload the replicas' addresses; keeping the old ones", "signal", signal, "error", err)
		} else {
			replica.SetClusterFile(locations(cluster))
			o.Logger.Info("reloaded the replicas' addresses; any other change to the configuration file needs a restart", "signal", signal)
		}
		reloadCertificates(credentials, signal, o.Logger)
	})
}

// onSignal calls handle for each signal, until ctx ends.
func onSignal(ctx context.Context, signals <-chan os.Signal, handle func(os.Signal)) {
	for {
		select {
		case <-ctx.Done():
			return
		case signal := <-signals:
			handle(signal)
		}
	}
}

func reloadCertificates(credentials *pki.Credentials, signal os.Signal, logger *slog.Logger) {
	if err := credentials.Reload(); err != nil {
		logger.Warn("cannot reload the certificates; keeping the old ones", "signal", signal, "error", err)
	} else {
		logger.Info("reloaded the certificates", "signal", signal, "expires", credentials.Expires())
	}
}

// rereadReplicas returns the configuration, with the replicas that its file lists now.
func (o *Options) rereadReplicas() (*config.Cluster, error) {
	if o.ConfigPath == "" {
		return o.Config, nil
	}
	file, err := config.Load(o.ConfigPath)
	if err != nil {
		return nil, err
	}
	if file.Name != o.Config.Name {
		return nil, fmt.Errorf("%s now describes cluster %q, not %q", o.ConfigPath, file.Name, o.Config.Name)
	}
	cluster := *o.Config
	cluster.Replicas = file.Replicas
	return &cluster, cluster.CheckSlot(o.Slot)
}
