package client

import (
	"context"
	"encoding/hex"
	"time"

	"connectrpc.com/connect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	"github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A ResumePlan says from which disks a stalled cluster would go on.
type ResumePlan struct {
	Caller int // the slot whose log goes on
	Disks  []Disk
	Token  string // confirms this plan, as long as no replica in it restarts
}

// A Disk is what one replica has reported about its data.
type Disk struct {
	Slot                int
	Trust               string    // "vouched", "unvouched", "replaced", "copied", "gone back" or "no history"
	HeadIndex, HeadView uint64    // the last entry of its log
	HeadTime            time.Time // that entry's time; zero if the log is empty
}

// Resume restarts a stalled cluster without some replicas that are silent. With an empty token it
// changes nothing, and returns a plan. With the plan's token it begins the restart, and does not
// wait for it. It fails with [ErrInvalid] if the restart is not needed or not possible, or the plan
// no longer holds. The error matches [ErrUnknown] if an attempt may have begun the restart.
//
// Acknowledged writes may be lost if a disk in the plan was put back from an old image.
// For when to accept the risk, see resumeVerb.Confirm in cmd/ledgerlog.
func (c *Client) Resume(ctx context.Context, without []int, token string) (plan ResumePlan, err error) {
	request := &pb.ResumeRequest{Token: token}
	for _, slot := range without {
		request.Without = append(request.Without, uint32(slot))
	}
	inDoubt := false
	err = c.askAny(ctx, func(ctx context.Context, admin ledgerlogv1connect.AdminServiceClient) error {
		response, err := admin.Resume(ctx, connect.NewRequest(request))
		if err == nil {
			plan = resumePlanOf(response.Msg)
		} else if token != "" && !wasRefused(err) {
			inDoubt = true
		}
		return err
	})
	if err != nil && inDoubt {
		// A later refusal leaves the doubt: the earlier attempt may have spent the token.
		return plan, callError(true, err)
	}
	return plan, err
}

func resumePlanOf(m *pb.ResumeResponse) ResumePlan {
	plan := ResumePlan{Caller: int(m.GetCaller()), Token: m.GetToken()}
	for _, d := range m.GetDisks() {
		disk := Disk{Slot: int(d.GetSlot()), Trust: d.GetTrust(), HeadIndex: d.GetHeadIndex(), HeadView: d.GetHeadView()}
		if d.GetHeadTime() != nil {
			disk.HeadTime = d.GetHeadTime().AsTime()
		}
		plan.Disks = append(plan.Disks, disk)
	}
	return plan
}

// Predecessor returns the id of the log from which the log in use was salvaged, and the last position
// that the two are known to share. The id is "" if there is no such log, or until the client has found a replica that is ready.
func (c *Client) Predecessor() (logID string, sharedThrough uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if forks := c.balancer.Forks(); len(forks) > 0 {
		return hex.EncodeToString(forks[0].GetLogId()), forks[0].GetSharedThrough()
	}
	return "", 0
}

// EarliestFork is like [Client.Predecessor], for whichever of the cluster's earlier logs shares the least with the log in use.
// A later position that was stored without its log's id may not be a position of this log.
func (c *Client) EarliestFork() (logID string, sharedThrough uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, fork := range c.balancer.Forks() {
		if logID == "" || fork.GetSharedThrough() < sharedThrough {
			logID, sharedThrough = hex.EncodeToString(fork.GetLogId()), fork.GetSharedThrough()
		}
	}
	return logID, sharedThrough
}
