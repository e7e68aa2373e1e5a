package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"time"
)

// A front that hangs closes no connection, so a stock gRPC channel keeps giving it calls. A front keeps nothing,
// so its unit has systemd kill it once it has been silent for two seconds. The channel then uses its other front.
const (
	watchdogPeriod = 200 * time.Millisecond
	// hungLag is the timeout that the manual advises for an attempt. A front whose threads lag by more answers nobody.
	hungLag = time.Second
)

// feedWatchdog speaks systemd's notification protocol to a socket, if one is named, until ctx ends.
// It says that the process has started, and then that the process is alive whenever works reports true.
func feedWatchdog(ctx context.Context, socket string, works func() bool, logger *slog.Logger) {
	if socket == "" {
		return
	}
	supervisor, err := new(net.Dialer).DialContext(ctx, "unixgram", socket)
	if err != nil {
		logger.Warn("cannot notify systemd, which will restart this process: check NOTIFY_SOCKET", "error", err)
		return
	}
	defer supervisor.Close()
	ticker := time.NewTicker(watchdogPeriod)
	defer ticker.Stop()
	for {
		if works() {
			_, _ = io.WriteString(supervisor, "READY=1\nWATCHDOG=1") // if systemd hears nothing, it restarts the process
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
