package main

import (
	"context"
	"fmt"
	"net/rpc"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
)

// dragonboat is a library, and ./dragonboat is the least server around it. Each
// transfer is a proposal, or else each batch is packed into one.
type dragonboat struct{ packed bool }

func (d dragonboat) launch(c *cluster) error {
	for replica := range replicas {
		if err := c.start(replica, "dragonboat", "-replica", fmt.Sprint(replica), "-peers", strings.Join(c.peer, ","),
			"-listen", c.client[replica], "-dir", c.data(replica), fmt.Sprint("-packed=", d.packed)); err != nil {
			return err
		}
	}
	return nil
}

type dragonboatConnection struct{ *rpc.Client }

func (dragonboat) dial(c *cluster, replica int) (connection, error) {
	conn, err := rpc.Dial("tcp", c.client[replica])
	return dragonboatConnection{conn}, err
}

func (c dragonboatConnection) close() { _ = c.Close() }

func (dragonboatConnection) prepare(context.Context) error { return nil }

func (c dragonboatConnection) call(ctx context.Context, method string, request []byte) (int64, error) {
	var answer int64
	select {
	case call := <-c.Go("Server."+method, request, &answer, make(chan *rpc.Call, 1)).Done:
		return answer, call.Error
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (c dragonboatConnection) submit(ctx context.Context, transfers []client.Op) error {
	_, err := c.call(ctx, "Submit", encode(transfers))
	return err
}

func (c dragonboatConnection) leader(ctx context.Context) (int, error) {
	leader, err := c.call(ctx, "Leader", nil)
	return int(leader), err
}

func (c dragonboatConnection) stored(ctx context.Context) (int64, error) {
	return c.call(ctx, "Stored", nil)
}
