package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (s adminService) AllowFront(ctx context.Context, r *connect.Request[pb.AllowFrontRequest]) (*connect.Response[pb.AllowFrontResponse], error) {
	front := r.Msg.GetFront()
	grant := delegation.Grant{Front: front.GetName(), Site: front.GetSite(), Address: front.GetAddress(), Writers: front.GetWriters()}
	if err := pki.CheckFrontName(grant.Front); err != nil {
		return nil, invalid(err)
	}
	if grant.Address != "" && !config.Dialable(grant.Address) {
		return nil, invalid(fmt.Errorf("give the host and port at which clients reach the front, not %+.64q", grant.Address))
	}
	change := fmt.Sprintf("let %s in %q at %q speak for %q", grant.Front, grant.Site, grant.Address, grant.Writers)
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), change, func(next *statemachine.Settings) (err error) {
		if next.Fronts, err = next.Fronts.With(grant); err != nil {
			return invalid(err)
		}
		return nil
	})
	return respond(&pb.AllowFrontResponse{}, err)
}

func (s adminService) RemoveFront(ctx context.Context, r *connect.Request[pb.RemoveFrontRequest]) (*connect.Response[pb.RemoveFrontResponse], error) {
	name := r.Msg.GetName()
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("remove the front %q", name), func(next *statemachine.Settings) error {
		rest := next.Fronts.Without(name)
		if rest == next.Fronts {
			return invalid(fmt.Errorf("the log has no front %.64q: `ledgerlog fronts list` shows those that it has", name))
		}
		next.Fronts = rest
		return nil
	})
	return respond(&pb.RemoveFrontResponse{}, err)
}
