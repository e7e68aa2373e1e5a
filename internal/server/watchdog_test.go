package server

import (
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
)

func TestTheWatchdogIsFedOnlyWhileTheFrontWorks(t *testing.T) {
	t.Parallel()
	socket := filepath.Join(t.TempDir(), "n")
	systemd, err := net.ListenPacket("unixgram", socket)
	if err != nil {
		t.Fatal(err)
	}
	defer systemd.Close()
	var looks atomic.Int32
	go feedWatchdog(t.Context(), socket, func() bool { return looks.Add(1) > 2 }, slog.New(slog.DiscardHandler))
	message := make([]byte, 100)
	n, _, err := systemd.ReadFrom(message)
	if string(message[:n]) != "READY=1\nWATCHDOG=1" || looks.Load() <= 2 {
		t.Errorf("after %d looks, systemd heard %q: %v", looks.Load(), message[:n], err)
	}
}
