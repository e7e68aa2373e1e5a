package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (s adminService) GetSettings(ctx context.Context, _ *connect.Request[pb.GetSettingsRequest]) (*connect.Response[pb.GetSettingsResponse], error) {
	settings, err := s.backend.Settings(ctx)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	response := &pb.GetSettingsResponse{
		SettingsVersion: settings.Version, MaxAccounts: settings.AccountLimit(), MaxHolds: settings.HoldLimit(), Archive: archiveMessage(settings.Archive),
		RetainBytes: settings.RetainBytes, RetainAge: durationpb.New(settings.RetainAge), RetainIds: durationpb.New(settings.RetainIDs),
	}
	list := pki.DecodeRevocations(settings.Revoked)
	for _, name := range slices.Sorted(maps.Keys(list)) {
		response.Revocations = append(response.Revocations, &pb.Revocation{Name: name, Cutoff: timestamppb.New(list[name].Cutoff), Token: list[name].Token, Spared: list[name].Spared})
	}
	for _, g := range settings.Fronts.Grants() {
		response.Fronts = append(response.Fronts, &pb.Front{Name: g.Front, Site: g.Site, Address: g.Address, Writers: g.Writers})
	}
	return respond(response, nil)
}

func (s adminService) SetMaxAccounts(ctx context.Context, r *connect.Request[pb.SetMaxAccountsRequest]) (*connect.Response[pb.SetMaxAccountsResponse], error) {
	limit := r.Msg.GetMaxAccounts()
	if limit == 0 {
		return nil, invalid(errors.New("there is always a limit on accounts: give one that every replica has the memory for"))
	}
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("allow %d accounts", limit), func(next *statemachine.Settings) error {
		next.MaxAccounts = limit
		if err := next.Validate(); err != nil {
			return invalid(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return respond(&pb.SetMaxAccountsResponse{}, nil)
}

func (s adminService) SetMaxHolds(ctx context.Context, r *connect.Request[pb.SetMaxHoldsRequest]) (*connect.Response[pb.SetMaxHoldsResponse], error) {
	limit := r.Msg.GetMaxHolds()
	if limit == 0 {
		return nil, invalid(errors.New("there is always a limit on open holds: give one that every replica has the memory for"))
	}
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("allow %d holds", limit), func(next *statemachine.Settings) error {
		next.MaxHolds = limit
		if err := next.Validate(); err != nil {
			return invalid(err)
		}
		return nil
	})
	return respond(&pb.SetMaxHoldsResponse{}, err)
}

// changeSettings applies edit to version base of the settings, and commits the result by
// compare-and-set. If that version has already been replaced, changeSettings only reports whether
// this same change replaced it. The description is the change's idempotency key, so it must
// include every value that edit sets.
func (s adminService) changeSettings(ctx context.Context, base uint64, description string, edit func(next *statemachine.Settings) error) error {
	current, err := s.backend.Settings(ctx)
	if err != nil {
		return rpcError(readFailure(err))
	}
	if base == 0 || base > current.Version {
		return invalid(fmt.Errorf("settings_version is %d: give the version that GetSettings returns, which is now %d", base, current.Version))
	}
	id := changeID(description)
	if base < current.Version {
		return changeError(current.Outcome(base, id))
	}
	// The caller's certificate may have been revoked while this request was waiting.
	if err := checkCaller(ctx, current.Revoked); err != nil {
		return rpcError(failf(pb.Reason_REASON_DENIED, "%v", err))
	}
	next := current.Successor(id)
	if err := edit(&next); err != nil {
		return err
	}
	if err := s.configure(ctx, next); err != nil {
		return changeError(err)
	}
	s.options.Logger.Info("changed the settings", "change", description, "settings_version", next.Version)
	return nil
}

// changeID identifies a change of settings by its description.
func changeID(description string) statemachine.ChangeID {
	return statemachine.ChangeID(xxh3.HashString(description))
}

// configure commits a change of settings. As in commitChange, a refusal that may be only for lack
// of an answer is tried again for a short while.
func (s adminService) configure(ctx context.Context, next statemachine.Settings) error {
	err := s.backend.Configure(ctx, next)
	for attempt := 1; errors.Is(err, replica.ErrRevokesQuorum) && attempt < changeAttempts; attempt++ {
		time.Sleep(changePause)
		err = s.backend.Configure(ctx, next)
	}
	return err
}

// checkOrder returns an RPC error unless a list can be read, and does not revoke the caller's
// certificate. It is for orders that do not pass through the log.
func checkOrder(ctx context.Context, readList func(context.Context) (statemachine.Revocations, error)) error {
	revoked, err := readList(ctx)
	if err != nil {
		return rpcError(failf(pb.Reason_REASON_NOT_READY, "this replica does not yet know which certificates are revoked: try again shortly"))
	}
	if err := checkCaller(ctx, revoked); err != nil {
		return rpcError(failf(pb.Reason_REASON_DENIED, "%v", err))
	}
	return nil
}

// checkCaller returns an error if the list revokes the caller's certificate.
func checkCaller(ctx context.Context, revoked statemachine.Revocations) error {
	holder := callerOf(ctx).holder
	if holder == nil {
		return nil
	}
	return pki.DecodeRevocations(revoked).CheckHolder(*holder)
}

func changeError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrRevokesQuorum):
		return invalid(err)
	case errors.Is(err, statemachine.ErrSettingsConflict):
		return rpcError(failf(pb.Reason_REASON_SETTINGS_CONFLICT, "%v", err))
	}
	return rpcError(writeFailure(err))
}
