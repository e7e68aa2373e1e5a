package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
)

// Limits for the profiling port. Nobody authenticates there, and a dump of all goroutines can
// take 64 MiB.
const (
	maxProfileConnections = 16
	maxProfilesAtOnce     = 2
	maxProfileDuration    = 10 * time.Minute
)

func serveProfiles(listener net.Listener, logger *slog.Logger) {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	logger.Info("serving profiles", "url", fmt.Sprintf("http://%v/debug/pprof/", listener.Addr()))
	limiter := preauth.New(preauth.Limits{Connections: maxProfileConnections, Lifetime: maxProfileDuration}, logger)
	server := &http.Server{Handler: refuseBodies(limitConcurrency(mux, maxProfilesAtOnce)), ReadHeaderTimeout: 10 * time.Second}
	if err := server.Serve(limiter.Listener(listener)); !errors.Is(err, net.ErrClosed) {
		logger.Warn("no longer serving profiles", "error", err)
	}
}

// refuseBodies drops the connection of a request that has a body, which no profile needs. After an
// unread body, net/http would sleep for half a second, even once the socket had left the limiter.
func refuseBodies(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	})
}

// limitConcurrency refuses a request while this many others are being served.
func limitConcurrency(handler http.Handler, limit int) http.Handler {
	running := make(chan struct{}, limit)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case running <- struct{}{}:
			defer func() { <-running }()
			handler.ServeHTTP(w, r)
		default:
			http.Error(w, "other profiles are being taken: try again when they are done", http.StatusServiceUnavailable)
		}
	})
}
