package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	natsgo "github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/synadia-io/orbit.go/jetstreamext"

	"github.com/ledgerlog/ledgerlog/client"
)

// nats appends to one JetStream stream. Each transfer is a message with its id,
// in an atomic batch, or else each batch is packed into one message.
type nats struct{ packed bool }

const (
	stream     = "transfers"
	natsConfig = `server_name: "%d"
listen: %q
jetstream {
  store_dir: %q, sync_interval: always, max_file_store: 1TB, max_buffered_msgs: 200000
  limits { batch { max_msgs: 4096, max_inflight_per_stream: 1000 } }
}
cluster { name: peers, listen: %q, routes: ["nats://%s"] }
`
)

func (nats) launch(c *cluster) error {
	for replica := range replicas {
		path := filepath.Join(c.dir, fmt.Sprint("config-", replica))
		config := fmt.Appendf(nil, natsConfig, replica, c.client[replica], c.data(replica), c.peer[replica], strings.Join(c.peer, `", "nats://`))
		if err := os.WriteFile(path, config, 0o600); err != nil {
			return err
		}
		if err := c.start(replica, "nats-server", "--config", path); err != nil {
			return err
		}
	}
	return nil
}

type natsConnection struct {
	jetstream.JetStream
	packed bool
}

func (n nats) dial(c *cluster, replica int) (connection, error) {
	conn, err := natsgo.Connect(c.client[replica], natsgo.NoReconnect())
	if err != nil {
		return nil, err
	}
	js, err := jetstream.New(conn)
	return natsConnection{js, n.packed}, err
}

func (c natsConnection) close() { c.Conn().Close() }

func (c natsConnection) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.CreateStream(ctx, jetstream.StreamConfig{Name: stream, Replicas: replicas, Storage: jetstream.FileStorage, AllowAtomicPublish: !c.packed})
	return err
}

func (c natsConnection) submit(ctx context.Context, transfers []client.Op) error {
	encoded, each := encode(transfers), 1
	if c.packed {
		each = len(transfers)
	}
	var messages []*natsgo.Msg
	for i := 0; i < len(transfers); i += each {
		messages = append(messages, &natsgo.Msg{
			Subject: stream, Data: encoded[i*transferBytes:][:each*transferBytes],
			Header: natsgo.Header{jetstream.MsgIDHeader: {transfers[i].ID.String()}},
		})
	}
	var err error
	if c.packed {
		_, err = c.PublishMsg(ctx, messages[0])
	} else {
		_, err = jetstreamext.PublishMsgBatch(ctx, c.JetStream, messages, jetstreamext.BatchFlowControl{AckFirst: false})
	}
	return err
}

func (c natsConnection) info(ctx context.Context) (*jetstream.StreamInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s, err := c.Stream(ctx, stream)
	if err != nil {
		return nil, err
	}
	if s.CachedInfo().Cluster == nil {
		return nil, errors.New("the stream is not replicated")
	}
	return s.CachedInfo(), nil
}

func (c natsConnection) leader(ctx context.Context) (int, error) {
	info, err := c.info(ctx)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(info.Cluster.Leader)
}

// stored goes by bytes if messages are packed. That counts their headers too.
func (c natsConnection) stored(ctx context.Context) (int64, error) {
	info, err := c.info(ctx)
	if err != nil {
		return 0, err
	}
	if c.packed {
		return int64(info.State.Bytes) / int64(transferBytes), nil
	}
	return int64(info.State.Msgs), nil
}
