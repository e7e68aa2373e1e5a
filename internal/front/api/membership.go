package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A MembershipBackend is the part of a replica that reads and changes the cluster's membership.
type MembershipBackend interface {
	// Layout returns the membership and the locations, with every change that was committed before the call.
	Layout(ctx context.Context) (replica.Layout, error)
	// ChangeMembership commits a change. See [vsr.Replica.ChangeMembership].
	ChangeMembership(ctx context.Context, change vsr.Change) error
}

// After a handover or another change, the primary needs a round trip to hear from every replica
// again. So a change that is refused for lack of an answer is tried again for a short while.
const (
	changeAttempts = 15
	changePause    = 50 * time.Millisecond
)

// layout reads the layout on behalf of a caller.
func (s adminService) layout(ctx context.Context) (replica.Layout, error) {
	if s.options.Membership == nil {
		return replica.Layout{}, connect.NewError(connect.CodeUnimplemented, errors.New("this server has no cluster behind it"))
	}
	layout, err := s.options.Membership.Layout(ctx)
	if err != nil {
		return layout, rpcError(readFailure(err))
	}
	// The caller's certificate may have been revoked while this request was waiting.
	if err := checkCaller(ctx, layout.Settings.Revoked); err != nil {
		return layout, rpcError(failf(pb.Reason_REASON_DENIED, "%v", err))
	}
	return layout, nil
}

func (s adminService) GetMembership(ctx context.Context, _ *connect.Request[pb.GetMembershipRequest]) (*connect.Response[pb.GetMembershipResponse], error) {
	layout, err := s.layout(ctx)
	if err != nil {
		return nil, err
	}
	locations := func(slots vsr.SlotSet) (list []*pb.Location) {
		for slot := range slots.All {
			l := layout.Locations[slot]
			list = append(list, &pb.Location{Slot: uint32(slot), Site: l.Site, Peer: l.Peer, Client: l.Client})
		}
		return list
	}
	return respond(&pb.GetMembershipResponse{
		Epoch: layout.Roster.Epoch, SettingsVersion: layout.Settings.Version, ClusterVersion: uint32(layout.Roster.Version),
		Members: locations(layout.Roster.Members), Standbys: locations(layout.Roster.Standbys),
	}, nil)
}

// ChangeMembership takes one step in the roster, and up to two in the settings. Each step does
// nothing if it is already done, so a request that was interrupted is finished by repeating it.
func (s adminService) ChangeMembership(ctx context.Context, r *connect.Request[pb.ChangeMembershipRequest]) (*connect.Response[pb.ChangeMembershipResponse], error) {
	change, err := parseChange(r.Msg)
	if err != nil {
		return nil, invalid(err)
	}
	layout, err := s.layout(ctx)
	if err != nil {
		return nil, err
	}
	if change.Promote.Len() != change.Demote.Len() {
		if err := s.resize(ctx, &layout, change); err != nil {
			return nil, err
		}
		return respond(&pb.ChangeMembershipResponse{}, nil)
	}
	leavers := change.Remove
	change.Remove &= layout.Roster.Slots()
	switch {
	case change.Add != 0:
		err = s.locateNewcomer(ctx, &layout, change, r.Msg.GetAdd())
	case leavers != 0:
		err = s.recordLeavers(ctx, &layout, change, leavers)
	}
	if err == nil && !change.DoneIn(layout.Roster) {
		err = s.commitChange(ctx, change)
	}
	if err == nil && change.Add != 0 && !change.DryRun {
		err = s.confirmNewcomer(ctx, r.Msg.GetAdd())
	}
	if err == nil && leavers != 0 && !change.DryRun {
		err = s.revokeLeavers(ctx, leavers)
	}
	if err != nil {
		return nil, err
	}
	return respond(&pb.ChangeMembershipResponse{}, nil)
}

func parseChange(m *pb.ChangeMembershipRequest) (vsr.Change, error) {
	var err error
	set := func(slots ...uint32) (set vsr.SlotSet) {
		for _, slot := range slots {
			if slot >= vsr.MaxSlots {
				err = fmt.Errorf("there is no slot %d: slots go from 0 to %d", slot, vsr.MaxSlots-1)
			}
			set |= vsr.SetOf(vsr.Slot(slot))
		}
		return set
	}
	change := vsr.Change{
		Epoch: m.GetEpoch(), Remove: set(m.GetRemove()...), Promote: set(m.GetPromote()...), Demote: set(m.GetDemote()...),
		AllowSiteMajority: m.GetAllowSiteMajority(), AllowUnvouched: m.GetAllowUnvouched(), AllowOldDisks: m.GetAllowOldDisks(), DryRun: m.GetDryRun(),
	}
	if m.GetAdd() != nil {
		change.Add = set(m.GetAdd().GetSlot())
	}
	if err == nil && !change.WellFormed() {
		err = vsr.Refusal{Reason: vsr.Malformed}
	}
	return change, err
}

// commitChange asks the primary for a change, and turns a refusal into an RPC error.
func (s adminService) commitChange(ctx context.Context, change vsr.Change) error {
	err := s.options.Membership.ChangeMembership(ctx, change)
	refusal, refused := errors.AsType[vsr.Refusal](err)
	for attempt := 1; refused && refusal.MayPass() && attempt < changeAttempts; attempt++ {
		time.Sleep(changePause)
		err = s.options.Membership.ChangeMembership(ctx, change)
		refusal, refused = errors.AsType[vsr.Refusal](err)
	}
	switch {
	case err == nil && !change.DryRun && change.Version != 0:
		s.options.Logger.Info("finalised an upgrade", "cluster_version", change.Version)
		return nil
	case err == nil && !change.DryRun:
		s.options.Logger.Info("changed the membership",
			"add", change.Add, "remove", change.Remove, "promote", change.Promote, "demote", change.Demote, "epoch", change.Epoch+1)
		return nil
	case !refused:
		return changeError(err)
	case refusal.Temporary():
		return rpcError(failf(pb.Reason_REASON_NOT_READY, "%v", err))
	case refusal.Reason == vsr.Outdated:
		return rpcError(failf(pb.Reason_REASON_SETTINGS_CONFLICT, "%v", err))
	case refusal.Unsafe():
		return rpcError(failf(pb.Reason_REASON_UNSAFE, "%v", err))
	}
	return invalid(err)
}

// locateNewcomer commits the location of a slot that is about to be added, so that the cluster can
// reach the slot from its first moment. It never moves a replica that the cluster already has.
func (s adminService) locateNewcomer(ctx context.Context, layout *replica.Layout, change vsr.Change, m *pb.Location) error {
	slot := vsr.Slot(m.GetSlot())
	location, err := parseLocation(layout, m)
	switch {
	case err != nil:
		return invalid(err)
	case change.DoneIn(layout.Roster) && layout.Locations[slot] != location:
		return invalid(fmt.Errorf("the cluster already has replica %d, at another location: choose a free slot, or move it with `ledgerlog member set`", slot))
	case change.DoneIn(layout.Roster) || change.DryRun || layout.Settings.Directory.Locations()[slot] == location:
		return nil
	case change.Epoch != layout.Roster.Epoch:
		return nil // the change will be refused, and must leave nothing behind
	}
	// Nor must a change that the primary refuses: a cold start would count the slot as silent.
	change.DryRun = true
	if err := s.commitChange(ctx, change); err != nil {
		return err
	}
	return s.changeSettings(ctx, layout.Settings.Version, describeLocation(slot, location), func(next *statemachine.Settings) error {
		next.Directory = next.Directory.With(slot, location)
		return nil
	})
}

// confirmNewcomer checks that a slot which has been added is where the request said. Another request
// may have added the same slot at the same time.
func (s adminService) confirmNewcomer(ctx context.Context, m *pb.Location) error {
	layout, err := s.layout(ctx)
	if err != nil {
		return unreadResult(err)
	}
	if l := layout.Locations[m.GetSlot()]; l != (statemachine.Location{Site: m.GetSite(), Peer: m.GetPeer(), Client: m.GetClient()}) {
		return rpcError(failf(pb.Reason_REASON_SETTINGS_CONFLICT, "another request has moved or removed replica %d: see `ledgerlog member list`", m.GetSlot()))
	}
	return nil
}

// unreadResult is the answer to a change whose result could not be read.
func unreadResult(cause error) error {
	return rpcError(failf(pb.Reason_REASON_OUTCOME_UNKNOWN, "the membership has changed, but could not be read again: ask again (%v)", cause))
}

// recordLeavers refuses to remove a slot that the cluster has never had. A removal that was
// interrupted also names a slot that the roster lacks. To tell the two apart, recordLeavers puts each
// leaver into the directory before it leaves the roster. Only a founding slot can be missing there.
func (s adminService) recordLeavers(ctx context.Context, layout *replica.Layout, change vsr.Change, leavers vsr.SlotSet) error {
	directory := layout.Settings.Directory.Locations()
	unrecorded := leavers.Where(func(slot vsr.Slot) bool { return directory[slot] == statemachine.Location{} })
	if absent := unrecorded &^ layout.Roster.Slots(); absent != 0 {
		return invalid(fmt.Errorf("the cluster does not have %s: `ledgerlog member list` shows the replicas that it has", status.Name(absent.Ints())))
	}
	if unrecorded == 0 || change.DryRun {
		return nil
	}
	change.DryRun = true // a removal that is refused must leave nothing behind
	if err := s.commitChange(ctx, change); err != nil {
		return err
	}
	return s.changeSettings(ctx, layout.Settings.Version, fmt.Sprintf("prepare to remove %v", unrecorded), func(next *statemachine.Settings) error {
		for slot := range unrecorded.All {
			next.Directory = next.Directory.With(slot, layout.Locations[slot])
		}
		return nil
	})
}

// revokeLeavers revokes the certificates of slots that have been removed, and tells every replica
// and client to stop looking for those slots. It does so once for each removal: a repeated request
// must not revoke a certificate that was made since, for the slot's next use.
func (s adminService) revokeLeavers(ctx context.Context, leavers vsr.SlotSet) error {
	cutoff := s.options.Credentials.Cutoff()
	layout, err := s.layout(ctx)
	leavers = (leavers &^ layout.Roster.Slots()).Where(func(slot vsr.Slot) bool { return !layout.Locations[slot].Removed })
	if err == nil && leavers != 0 {
		err = s.changeSettings(ctx, layout.Settings.Version, fmt.Sprintf("retire %v at %v", leavers, cutoff), func(next *statemachine.Settings) (err error) {
			for slot := range leavers.All {
				next.Directory = next.Directory.With(slot, statemachine.Location{Removed: true})
				if next.Revoked, err = revokeAll(next.Revoked, pki.ReplicaName(int(slot)), nil); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err != nil {
		// The removal has committed, so this must not look like a refusal.
		return rpcError(failf(pb.Reason_REASON_OUTCOME_UNKNOWN, "the replicas are removed, but their certificates may not be revoked yet: ask again (%v)", err))
	}
	return nil
}

func (s adminService) SetLocation(ctx context.Context, r *connect.Request[pb.SetLocationRequest]) (*connect.Response[pb.SetLocationResponse], error) {
	layout, err := s.layout(ctx)
	if err != nil {
		return nil, err
	}
	number := r.Msg.GetLocation().GetSlot()
	slot, members := vsr.Slot(number), layout.Roster.Members
	if number >= vsr.MaxSlots || !layout.Roster.Slots().Has(slot) {
		return nil, invalid(fmt.Errorf("the cluster has no replica %d: add it with `ledgerlog member add`", number))
	}
	location, err := parseLocation(&layout, r.Msg.GetLocation())
	if err != nil {
		return nil, invalid(err)
	}
	before, after := layout.Locations.Sites(), layout.Locations.Sites()
	after[slot] = location.Site
	if gained := vsr.SiteGain(members, members, &before, &after); gained != 0 && !r.Msg.GetAllowSiteMajority() {
		return nil, rpcError(failf(pb.Reason_REASON_UNSAFE, "%v", vsr.Refusal{Reason: vsr.SiteMajority, Slots: gained}))
	}
	location.Left = layout.AddressLeft(slot, location.Peer)
	if !r.Msg.GetDryRun() && layout.Settings.Directory.Locations()[slot] != location {
		err = s.changeSettings(ctx, r.Msg.GetSettingsVersion(), describeLocation(slot, location), func(next *statemachine.Settings) error {
			next.Directory = next.Directory.With(slot, location)
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	return respond(&pb.SetLocationResponse{}, nil)
}

func describeLocation(slot vsr.Slot, l statemachine.Location) string {
	return fmt.Sprintf("locate replica %d at site %q, peer %s, client %s", slot, l.Site, l.Peer, l.Client)
}

// parseLocation checks that a location can be dialled, and that no other replica has its addresses.
func parseLocation(layout *replica.Layout, m *pb.Location) (statemachine.Location, error) {
	l := statemachine.Location{Site: m.GetSite(), Peer: m.GetPeer(), Client: m.GetClient()}
	if max(len(l.Site), len(l.Peer), len(l.Client)) > statemachine.MaxLocationBytes {
		return l, fmt.Errorf("a site or an address has at most %d bytes", statemachine.MaxLocationBytes)
	}
	if !config.Dialable(l.Peer) || !config.Dialable(l.Client) || l.Peer == l.Client {
		return l, fmt.Errorf("give two different addresses, each a host and a port at which others reach the replica, not %q and %q", l.Peer, l.Client)
	}
	for slot := range (layout.Roster.Slots() &^ vsr.SetOf(vsr.Slot(m.GetSlot()))).All {
		for _, taken := range [...]string{layout.Locations[slot].Peer, layout.Locations[slot].Client} {
			if taken == l.Peer || taken == l.Client {
				return l, fmt.Errorf("%s is the address of replica %d: give each replica its own", taken, slot)
			}
		}
	}
	return l, nil
}

// announcements returns what every client is told about the replicas that operators have added, moved or removed.
func announcements(report *status.Replica) (addresses []string, removed []uint32) {
	for _, address := range report.Announced {
		addresses = append(addresses, address.Client)
	}
	for _, slot := range report.Removed {
		removed = append(removed, uint32(slot))
	}
	return addresses, removed
}
