package monitor

import (
	"context"
	"embed"
	"net/http"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/exactjson"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

//go:embed page
var files embed.FS

// Page serves the status page at "/", and what it needs under "/page/". The
// browser asks for an overview once a second, and keeps the history itself.
func Page(fetchOverview func(context.Context) status.Overview) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, files, "page/status.html")
	})
	mux.Handle("GET /page/", http.FileServerFS(files))
	mux.HandleFunc("GET /page/overview.json", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = exactjson.WriteLine(w, struct { // an error means that the browser has gone
			status.Overview
			LatencyBounds []time.Duration `json:"latency_bounds_ns"`
		}{fetchOverview(r.Context()), status.LatencyBounds[:]})
	})
	return mux
}
