package monitor

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// health implements gRPC's health checking protocol. It reports liveness for "liveness" and
// AdminService, and readiness for "" and LedgerService.
type health struct {
	alive, ready func() bool

	mu       sync.Mutex
	watchers map[*func()]struct{} // nil unless poll is running
	joined   bool                 // a watcher has come since the last poll
}

// watchInterval is how soon a watcher learns of a change.
const watchInterval = 100 * time.Millisecond

func (h *health) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	answer := &grpchealth.CheckResponse{Status: grpchealth.StatusServing}
	switch r.Service {
	case "liveness", rpc.AdminServiceName:
		if !h.alive() {
			answer.Status = grpchealth.StatusNotServing
		}
	case "", rpc.LedgerServiceName:
		if !h.ready() {
			answer.Status = grpchealth.StatusNotServing
		}
	default:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf(`there is no service %q: ask for "" or "liveness"`, r.Service))
	}
	return answer, nil
}

// Watch implements [grpchealth.Watcher]. All watchers share one goroutine, which ends with the last of them.
func (h *health) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.watchers == nil {
		h.watchers = map[*func()]struct{}{}
		go h.poll()
	}
	h.watchers[&onChange], h.joined = struct{}{}, true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.watchers, &onChange)
	}, nil
}

// poll wakes the watchers when the health has changed. The library then checks again, and sends only a change.
func (h *health) poll() {
	for last := [2]bool{}; ; {
		time.Sleep(watchInterval)
		now := [2]bool{h.alive(), h.ready()}
		if !h.wake(now != last) {
			return
		}
		last = now
	}
}

// wake reports false, and so ends the polling, if nobody watches. It also wakes new watchers, which
// may have seen a state that came and went between two polls.
func (h *health) wake(changed bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.watchers) == 0 {
		h.watchers = nil
		return false
	}
	if changed || h.joined {
		for onChange := range h.watchers {
			(*onChange)()
		}
	}
	h.joined = false
	return true
}
