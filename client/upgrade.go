package client

import (
	"context"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// An Upgrade raises the cluster version by one.
type Upgrade struct {
	ClusterVersion uint32 // the version to go up to: one more than [Membership.ClusterVersion]
	// AllowAbsent overrides the rule that every replica must be voting.
	// Gain: an upgrade need not wait for a repair or a rebuild. The gain was not measured.
	// Off because an absent replica may come back with an old build, which can then no longer run.
	// Turn it on if the upgrade cannot wait, and the absent replicas will return on the new build.
	// No journal entry records the choice of default; see docs/upgrades.md.
	// journal/bugs/operator-finalize-succeeds-without-finalising.md has one more effect of the flag.
	AllowAbsent bool // go ahead even if some replicas are down or rebuilding
	// DryRun is off by default: see [MembershipChange].
	DryRun bool // change nothing, and return nil if the upgrade would be accepted now
	// Confirm is as in [Client.ShortenRetention]. Without it, an upgrade after which some writes need
	// [Transfer.After] fails with [ErrUnconfirmed].
	Confirm func(impact string) bool
}

// FinalizeUpgrade makes the cluster run as a new version, which every replica's build must support.
// After that no replica can go back to an older build. Writes go on meanwhile.
//
// It returns nil once the cluster has the version, even if it had it already. It fails with
// [ErrUnsafe] if the cluster refuses. After [ErrUnknown], roll nothing back, and make the same call again.
func (c *Client) FinalizeUpgrade(ctx context.Context, upgrade Upgrade) error {
	request := &pb.FinalizeUpgradeRequest{ClusterVersion: upgrade.ClusterVersion, AllowAbsent: upgrade.AllowAbsent, DryRun: upgrade.DryRun}
	inDoubt, err := sendConfirmed(ctx, c, rpc.AdminServiceClient.FinalizeUpgrade, request, &request.Confirm, upgrade.Confirm)
	if err != nil {
		return callError(inDoubt && !upgrade.DryRun, err)
	}
	return nil
}
