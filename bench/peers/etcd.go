package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/ledgerlog/ledgerlog/client"
)

// etcd stores each transfer under its id, with one transaction for a batch.
type etcd struct{}

func (etcd) launch(c *cluster) error {
	var members []string
	for replica, address := range c.peer {
		members = append(members, fmt.Sprintf("%d=http://%s", replica, address))
	}
	for replica := range replicas {
		peer, client := "http://"+c.peer[replica], "http://"+c.client[replica]
		if err := c.start(replica, "etcd", "--name", fmt.Sprint(replica), "--data-dir", c.data(replica),
			"--initial-cluster", strings.Join(members, ","), "--log-level", "error",
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--listen-client-urls", client, "--advertise-client-urls", client,
			"--max-txn-ops", fmt.Sprint(slices.Max(peakBatchSizes)), "--quota-backend-bytes", fmt.Sprint(8<<30),
		); err != nil {
			return err
		}
	}
	return nil
}

type etcdConnection struct{ *clientv3.Client }

func (etcd) dial(c *cluster, replica int) (connection, error) {
	if err := listening(c.client[replica]); err != nil { // or gRPC backs off for a second
		return nil, err
	}
	conn, err := clientv3.New(clientv3.Config{Endpoints: c.client[replica : replica+1], Logger: zap.NewNop()})
	return etcdConnection{conn}, err
}

func (c etcdConnection) close() { _ = c.Close() }

func (etcdConnection) prepare(context.Context) error { return nil }

func (c etcdConnection) submit(ctx context.Context, transfers []client.Op) error {
	puts, encoded := make([]clientv3.Op, len(transfers)), string(encode(transfers))
	for i := range puts {
		record := encoded[i*transferBytes:][:transferBytes]
		puts[i] = clientv3.OpPut(record[:len(client.ID{})], record[len(client.ID{}):])
	}
	_, err := c.Txn(ctx).Then(puts...).Commit()
	return err
}

func (c etcdConnection) leader(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	members, err := c.MemberList(ctx)
	if err != nil {
		return 0, err
	}
	status, err := c.Status(ctx, c.Endpoints()[0])
	if err != nil {
		return 0, err
	}
	for _, member := range members.Members {
		if member.ID == status.Leader {
			return strconv.Atoi(member.Name)
		}
	}
	return 0, errors.New("no leader")
}

func (c etcdConnection) stored(ctx context.Context) (int64, error) {
	answer, err := c.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return answer.Count, nil
}
