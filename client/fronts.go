package client

import (
	"context"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A Front is a process that holds clients' connections, and relays their calls to the replicas.
type Front struct {
	Name    string // in its certificate
	Site    string // as the replicas' are named, or empty
	Address string // the host:port that is announced to its writers, or empty
	// Writers are the names of the certificates for which it may speak. A name that ends with * stands for all that begin with the rest.
	Writers []string
}

// AllowFront says for which writers a front may speak, in place of what was said before. It returns the first version
// of the settings that says so. A replica goes by that once its [ReplicaStatus] shows that version or a later one.
func (c *Client) AllowFront(ctx context.Context, f Front) (version uint64, err error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return 0, callError(false, err)
	}
	request := &pb.AllowFrontRequest{Front: &pb.Front{Name: f.Name, Site: f.Site, Address: f.Address, Writers: f.Writers}, SettingsVersion: settings.Version}
	return settings.Version + 1, changeOutcome(sendChange(ctx, c, rpc.AdminServiceClient.AllowFront, request))
}

// RemoveFront lets a front speak for nobody, and returns a version as [Client.AllowFront] does.
// The front's certificate can still read, until [Client.RevokeAll] revokes it.
func (c *Client) RemoveFront(ctx context.Context, name string) (version uint64, err error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return 0, callError(false, err)
	}
	request := &pb.RemoveFrontRequest{Name: name, SettingsVersion: settings.Version}
	return settings.Version + 1, changeOutcome(sendChange(ctx, c, rpc.AdminServiceClient.RemoveFront, request))
}
