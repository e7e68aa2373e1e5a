// Package monitor serves a replica's health checks, Prometheus metrics and status page, all on
// the client port. Start with [Mount], or with [MountFront] for a front.
//
// Everything is computed on request from the status that the replica publishes anyway. Nothing
// here runs on the path of a commit, or can delay one.
package monitor

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A Process reports what the replica's own status does not.
type Process struct {
	CertificateExpiry func() time.Time
	DroppedLogLines   func() uint64
}

// Mount adds a replica's endpoints to a server that is not yet serving.
func Mount(apiServer *api.Server, describe func() status.Replica, process Process) {
	handle := func(pattern string, role pki.Role, handler http.Handler) {
		apiServer.Handle(pattern, role, withDeadlines(handler))
	}
	mountHealth(apiServer, func() bool { return describe().Role != status.Stuck }, readiness(apiServer.Ready, describe))
	handle("GET /metrics", pki.RoleRead, metrics(describe, apiServer, process))
	page := Page(func(context.Context) status.Overview { return assess(describe()) })
	handle("GET /{$}", pki.RoleRead, page)
	handle("GET /page/", pki.RoleRead, page)
}

// mountHealth adds the health checks. They need no certificate, because few health checkers can present one.
// So they reveal only yes or no.
func mountHealth(apiServer *api.Server, alive, ready func() bool) {
	apiServer.Handle("GET /livez", api.Anyone, withDeadlines(healthCheck(alive)))
	apiServer.Handle("GET /readyz", api.Anyone, withDeadlines(healthCheck(ready)))
	prefix, handler := grpchealth.NewHandler(&health{alive: alive, ready: ready}, connect.WithReadMaxBytes(1<<10),
		connect.WithCompression("gzip", nil, nil)) // a compressor takes most of a megabyte
	apiServer.Handle(prefix, api.Anyone, withDeadlines(handler))
	apiServer.HandleStream(prefix+"Watch", api.Anyone, handler)
}

// readiness says whether a replica should be given requests. A replica that lags or is slow still answers them.
// But a load balancer should avoid that replica, and a rolling restart should wait for it.
func readiness(serves func() bool, describe func() status.Replica) func() bool {
	return func() bool {
		s := describe()
		return serves() && s.KeepsUp()
	}
}

func assess(self status.Replica) status.Overview { return status.Assess(status.Report{Replica: &self}) }

// withDeadlines keeps a caller that stops sending or reading from occupying a handler for over 30
// seconds.
func withDeadlines(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control, deadline := http.NewResponseController(w), time.Now().Add(30*time.Second)
		control.SetReadDeadline(deadline)
		control.SetWriteDeadline(deadline)
		defer control.SetWriteDeadline(time.Time{})
		handler.ServeHTTP(w, r)
	})
}

// A healthCheck is an HTTP endpoint that answers 200 if the function returns true, and otherwise
// 503.
type healthCheck func() bool

func (p healthCheck) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if p() {
		fmt.Fprintln(w, "ok")
	} else {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
}
