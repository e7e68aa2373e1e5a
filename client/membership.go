package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// ErrUnsafe means that a change of membership or an upgrade would stall the cluster, or put it at risk,
// as things are now. The error's text says why, and what to do.
var ErrUnsafe = errors.New("the change is not safe now")

// A Location says where one slot's replica runs.
type Location struct {
	Slot   int    `json:"slot"`
	Site   string `json:"site"`
	Peer   string `json:"peer"`   // host:port for other replicas
	Client string `json:"client"` // host:port for clients and operators
}

func (l Location) message() *pb.Location {
	return &pb.Location{Slot: uint32(l.Slot), Site: l.Site, Peer: l.Peer, Client: l.Client}
}

// A Membership lists a cluster's replicas, in order of slot.
type Membership struct {
	Epoch           uint64     // each change of members or standbys adds 1
	SettingsVersion uint64     // each change of a location adds 1, as do other settings
	Members         []Location // the 3, 5 or 7 replicas that count toward a quorum
	Standbys        []Location // the replicas that hold everything, and count toward no quorum
	ClusterVersion  uint32     // see [Client.FinalizeUpgrade]
}

// Find returns the location of a member or a standby, and reports whether there is one in that slot.
func (m Membership) Find(slot int) (Location, bool) {
	for _, l := range slices.Concat(m.Members, m.Standbys) {
		if l.Slot == slot {
			return l, true
		}
	}
	return Location{Slot: slot}, false
}

// Membership returns the cluster's replicas, with every change that was committed before the call began.
func (c *Client) Membership(ctx context.Context) (membership Membership, err error) {
	locations := func(messages []*pb.Location) (list []Location) {
		for _, m := range messages {
			list = append(list, Location{Slot: int(m.GetSlot()), Site: m.GetSite(), Peer: m.GetPeer(), Client: m.GetClient()})
		}
		return list
	}
	err = c.askAny(ctx, func(ctx context.Context, admin rpc.AdminServiceClient) error {
		response, err := admin.GetMembership(ctx, connect.NewRequest(&pb.GetMembershipRequest{}))
		if err == nil {
			m := response.Msg
			membership = Membership{m.GetEpoch(), m.GetSettingsVersion(), locations(m.GetMembers()), locations(m.GetStandbys()), m.GetClusterVersion()}
		}
		return err
	})
	return membership, err
}

// A MembershipChange does exactly one thing: it adds a standby, removes standbys, promotes two
// standbys, demotes two members, or swaps by promoting one and demoting one.
type MembershipChange struct {
	Add     *Location
	Remove  []int // their certificates are revoked
	Promote []int
	Demote  []int

	// AllowSiteMajority overrides the rule on sites.
	// Gain: a change can go ahead where no balanced layout is at hand. The gain was not measured.
	// Off because losing that one site would then stall the cluster.
	// Turn it on if you accept that risk, for example for one step of a move between sites.
	// Journal: journal/standbys-and-joint-changes-of-members.md.
	AllowSiteMajority bool // go ahead even if one site gains a majority of the members
	// AllowUnvouched overrides the rule that growing needs watermarks.
	// Gain: a cluster can grow without a second device on every machine. The gain was not measured.
	// Off because an old image still goes by the smaller membership. So the larger cluster tolerates no more old
	// images than it did before.
	// Turn it on only if some member cannot keep a watermark, and no disk is ever restored from an image.
	// No journal entry covers the override; see "Changing the members" in docs/protocol.md.
	AllowUnvouched bool // grow even if some member keeps no watermark
	// AllowOldDisks is the operator's consent to an addition or a shrinking.
	// Gain: those changes are always refused without it. There is no gain to measure.
	// Off because disks and snapshots from before the change can start a second cluster, and the primary cannot
	// know which of them exist.
	// Turn it on for each such change, once you have made sure that those disks and snapshots will never run
	// again.
	// Journal: journal/old-machines.md and journal/bugs/protocol-a-quorum-of-old-disks-forks.md.
	AllowOldDisks bool // add or shrink even if disks that miss the change could later restart the cluster without it
	// DryRun only asks.
	// Gain: a refusal shows before anything changes. The gain was not measured.
	// Off because the call would make no change.
	// Turn it on to check a change before you make it.
	// No journal entry covers it; see docs/membership.md.
	DryRun bool // change nothing, and return nil if the change would be accepted now
}

// ChangeMembership makes a change to the membership that [Client.Membership] returned. Writes go on
// meanwhile. It returns nil once the cluster is as the change asks, even if it was so already. It
// fails with [ErrSettingsConflict] if the membership has changed in another way: two swaps do not
// stand for a promotion or a demotion, which asks for a new number of members too. It fails with
// [ErrUnsafe] if the cluster refuses. After [ErrUnknown], make the same call again.
func (c *Client) ChangeMembership(ctx context.Context, base Membership, change MembershipChange) error {
	numbers := func(slots []int) (list []uint32) {
		for _, slot := range slots {
			list = append(list, uint32(slot))
		}
		return list
	}
	request := &pb.ChangeMembershipRequest{
		Epoch: base.Epoch, Remove: numbers(change.Remove), Promote: numbers(change.Promote), Demote: numbers(change.Demote),
		AllowSiteMajority: change.AllowSiteMajority, AllowUnvouched: change.AllowUnvouched, AllowOldDisks: change.AllowOldDisks, DryRun: change.DryRun,
	}
	if change.Add != nil {
		request.Add = change.Add.message()
	}
	inDoubt, err := sendChange(ctx, c, rpc.AdminServiceClient.ChangeMembership, request)
	if err != nil {
		// A conflict leaves the doubt: an earlier attempt may have been made, and then undone.
		return callError(inDoubt && !change.DryRun, err)
	}
	return nil
}

// A Move gives a member or a standby a new location. It never changes which of the two the replica is.
type Move struct {
	Location
	// Both are off by default: see [MembershipChange].
	AllowSiteMajority bool // as in [MembershipChange]
	DryRun            bool
}

// SetLocation commits a move, from the locations that [Client.Membership] returned. Its errors are
// those of [Client.ChangeMembership].
func (c *Client) SetLocation(ctx context.Context, base Membership, move Move) error {
	request := &pb.SetLocationRequest{
		Location: move.message(), SettingsVersion: base.SettingsVersion, AllowSiteMajority: move.AllowSiteMajority, DryRun: move.DryRun,
	}
	return changeOutcome(sendChange(ctx, c, rpc.AdminServiceClient.SetLocation, request))
}

// Survey is [Client.Status] for the whole cluster. After the reports of [Options.Addresses] come those
// of replicas that have been added or moved, if no report so far has come from their slots.
func (c *Client) Survey(ctx context.Context) []Report {
	return c.addAnnounced(ctx, c.Status(ctx))
}

// addAnnounced appends the reports of the replicas that have been added or moved.
func (c *Client) addAnnounced(ctx context.Context, reports []Report) []Report {
	var latest *ReplicaStatus
	answered := map[int]bool{}
	for _, report := range reports {
		if s := report.Status; s != nil {
			answered[s.Slot] = true
			if latest == nil || s.Applied > latest.Applied {
				latest = s
			}
		}
	}
	if latest == nil {
		return reports
	}
	for _, address := range latest.Announced {
		if !answered[address.Slot] && c.options.mayDial(address.Client) && !slices.Contains(c.options.Addresses, address.Client) {
			reports = append(reports, Report{Address: address.Client})
		}
	}
	// The first round may have used all of the caller's time on a replica that is frozen.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), adminTimeout/3)
	defer cancel()
	var group sync.WaitGroup
	for i := len(c.options.Addresses); i < len(reports); i++ {
		group.Go(func() { reports[i].Status, reports[i].Err = c.statusOf(ctx, reports[i].Address) })
	}
	group.Wait()
	return reports
}

// knownAddresses returns [Options.Addresses], and then the addresses that the client has learned.
func (c *Client) knownAddresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append(slices.Clone(c.options.Addresses), c.balancer.Learned()...)
}
