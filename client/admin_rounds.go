package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	"github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// This file finds the replicas that an admin call goes to.

const (
	// The back-off between two rounds of all the addresses.
	firstRoundDelay = 20 * time.Millisecond
	maxRoundDelay   = 250 * time.Millisecond

	// firstGrace is how long the first round waits for further replicas once one has answered.
	// It doubles with each round, since some calls need one particular replica, however distant.
	firstGrace = 100 * time.Millisecond
)

var errSilent = errors.New("no answer in time")

// askAll calls ask for every address at once, and waits for all the calls.
func (c *Client) askAll(ctx context.Context, addresses []string, ask func(ctx context.Context, i int, address string)) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { ask(ctx, i, address) })
	}
	group.Wait()
}

// probeAll returns, for each address, nil if a replica answers there, and otherwise why none does.
// Once one has answered, the others have only grace to do the same.
func (c *Client) probeAll(ctx context.Context, addresses []string, grace time.Duration) []error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beginGrace := sync.OnceFunc(func() { time.AfterFunc(grace, cancel) })
	failures := make([]error, len(addresses))
	c.askAll(ctx, addresses, func(ctx context.Context, i int, address string) {
		_, err := c.admin(address, "").GetStatus(ctx, connect.NewRequest(&pb.GetStatusRequest{}))
		switch {
		case err == nil || connect.IsWireError(err):
			beginGrace()
		case ctx.Err() != nil:
			failures[i] = fmt.Errorf("%s: %w", address, errSilent)
		default:
			_, failures[i] = adminError(address, err)
		}
	})
	return failures
}

// An adminCall is one call that any of several replicas may be able to answer.
type adminCall struct {
	ask       func(context.Context, ledgerlogv1connect.AdminServiceClient) error
	lastError error
	explained bool // lastError is a replica's own reason
}

// note keeps the most useful of the call's errors. A replica's own reason says more than a failure to reach another.
func (a *adminCall) note(reason pb.Reason, err error) {
	explains := reason != pb.Reason_REASON_UNSPECIFIED && reason != pb.Reason_REASON_WRONG_FOUNDER
	if explains || !a.explained {
		a.lastError, a.explained = err, explains
	}
}

// askAny tries the addresses in turn, round after round, until one succeeds or gives a final
// answer, or time runs out, or the client is closed. Each round skips the addresses at which no
// replica answers, so a paused replica neither uses up the time nor leaves a change in doubt.
func (c *Client) askAny(ctx context.Context, ask func(context.Context, ledgerlogv1connect.AdminServiceClient) error) error {
	ctx, cancel := c.withDefaultTimeout(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	call := adminCall{ask: ask}
	for round := 0; ctx.Err() == nil && c.ctx.Err() == nil; round++ {
		if final, err := c.askInTurn(ctx, &call, firstGrace<<min(round, 5)); final {
			return err
		}
		timing.Sleep(ctx, timing.Backoff(round, firstRoundDelay, maxRoundDelay))
	}
	switch {
	case c.ctx.Err() != nil:
		return ErrClosed
	case call.lastError == nil:
		return fmt.Errorf("%w: no replica has answered", ctx.Err())
	}
	return fmt.Errorf("%w: %w", ctx.Err(), call.lastError)
}

// askInTurn makes one round of [Client.askAny], and reports whether the call has ended.
//
// A failed handshake or another log speaks only for one replica, which may have a bad certificate
// or the wrong directory. Either ends the call only when so many give it that the fault is the caller's.
func (c *Client) askInTurn(ctx context.Context, call *adminCall, grace time.Duration) (final bool, err error) {
	addresses := c.knownAddresses()
	failures := c.probeAll(ctx, addresses, grace)
	var denials []error
	wrongLogs := 0
	for i, address := range addresses {
		if failures[i] != nil {
			if errors.Is(failures[i], ErrDenied) {
				denials = append(denials, failures[i])
			}
			if ctx.Err() == nil || call.lastError == nil {
				call.note(pb.Reason_REASON_UNSPECIFIED, failures[i])
			}
			continue
		}
		if ctx.Err() != nil || c.ctx.Err() != nil {
			return false, nil
		}
		attempt, cancel := context.WithTimeout(ctx, 2*adminTimeout)
		err := call.ask(attempt, c.admin(address, c.LogID()))
		cancel()
		if err == nil {
			return true, nil
		}
		reason, err := adminError(address, err)
		if errors.Is(err, ErrWrongLog) {
			wrongLogs++
		}
		if isFinal(err) || wrongLogs == len(addresses) {
			return true, err
		}
		if ctx.Err() == nil {
			call.note(reason, err)
		}
	}
	if len(denials) == 0 {
		return false, nil
	}
	call.note(pb.Reason_REASON_UNSPECIFIED, denials[0])
	return 2*len(denials) > len(addresses) && !slices.Contains(failures, nil), denials[0]
}
