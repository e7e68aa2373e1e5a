package server

import (
	"context"
	"log/slog"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/pki"
)

// reloadOnRequest rereads the certificates whenever a signal arrives, and logs the outcome.
func reloadOnRequest(ctx context.Context, requests <-chan os.Signal, credentials *pki.Credentials, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case signal := <-requests:
			if err := credentials.Reload(); err != nil {
				logger.Warn("cannot reload the certificates; keeping the old ones", "signal", signal, "error", err)
			} else {
				logger.Info("reloaded the certificates; a change to the configuration file needs a restart", "signal", signal, "expires", credentials.Expires())
			}
		}
	}
}
