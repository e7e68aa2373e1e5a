// Command dragonboat is one replica of the least ledger that can be built on the
// Dragonboat library: balances in a map, behind net/rpc. It has no duplicate
// detection, no history that can be read, and no snapshots.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/rpc"
	"slices"
	"strings"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/statemachine"
)

const (
	shard         = 1
	transferBytes = 88 // id, debit, credit, amount, memo
	timeout       = 10 * time.Second
)

func main() {
	replica := flag.Int("replica", 0, "which of the peers this is, from 0")
	peers := flag.String("peers", "", "every replica's Raft address")
	listen := flag.String("listen", "", "the address for clients")
	dir := flag.String("dir", "", "the data directory")
	// -packed makes one proposal of each batch.
	// Gain: a peak of 1,261,000 transfers a second against 476,000, in one run.
	// Off because it stands for an application that does its own batching.
	// Turn it on for the row `dragonboat-packed`, as the driver does.
	// Journal: journal/earlier-measurements.md.
	packed := flag.Bool("packed", false, "propose a batch at a time, not a transfer")
	flag.Parse()

	members := map[uint64]string{}
	for i, address := range strings.Split(*peers, ",") {
		members[uint64(i+1)] = address
	}
	self := uint64(*replica + 1)
	// The timeouts are etcd's: a heartbeat of 100 ms, and an election after a second.
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{NodeHostDir: *dir, RaftAddress: members[self], RTTMillisecond: 10})
	if err != nil {
		log.Fatal(err)
	}
	create := func(uint64, uint64) statemachine.IStateMachine { return &ledger{balances: map[[16]byte]int64{}} }
	if err := host.StartReplica(members, false, create, config.Config{ShardID: shard, ReplicaID: self, HeartbeatRTT: 10, ElectionRTT: 100, CheckQuorum: true}); err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listen)
	if err = errors.Join(err, rpc.Register(&Server{host, *packed})); err != nil {
		log.Fatal(err)
	}
	rpc.Accept(listener)
}

// A Server answers clients.
type Server struct {
	host   *dragonboat.NodeHost
	packed bool
}

// Submit proposes all the transfers without waiting, and then waits for all.
func (s *Server) Submit(transfers []byte, _ *int64) error {
	each := transferBytes
	if s.packed {
		each = len(transfers)
	}
	session := s.host.GetNoOPSession(shard)
	proposals := make([]*dragonboat.RequestState, 0, len(transfers)/each)
	for command := range slices.Chunk(transfers, each) {
		proposal, err := s.host.Propose(session, command, timeout)
		for ; errors.Is(err, dragonboat.ErrSystemBusy); proposal, err = s.host.Propose(session, command, timeout) {
			time.Sleep(200 * time.Microsecond) // its queue of proposals is full
		}
		if err != nil {
			return err
		}
		proposals = append(proposals, proposal)
	}
	for _, proposal := range proposals {
		if result := <-proposal.ResultC(); !result.Completed() {
			return fmt.Errorf("not committed (dropped: %v, timed out: %v)", result.Dropped(), result.Timeout())
		}
		proposal.Release()
	}
	return nil
}

// Leader names the leader, from 0.
func (s *Server) Leader(_ []byte, leader *int64) error {
	id, _, known, err := s.host.GetLeaderID(shard)
	*leader = int64(id) - 1
	if err == nil && !known {
		return errors.New("no leader")
	}
	return err
}

// Stored counts the transfers applied.
func (s *Server) Stored(_ []byte, count *int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	answer, err := s.host.SyncRead(ctx, shard, nil)
	if err == nil {
		*count = answer.(int64)
	}
	return err
}

type ledger struct {
	balances map[[16]byte]int64
	applied  int64
}

func (l *ledger) Update(e statemachine.Entry) (statemachine.Result, error) {
	for t := range slices.Chunk(e.Cmd, transferBytes) {
		amount := int64(binary.LittleEndian.Uint64(t[48:]))
		l.balances[[16]byte(t[16:])] -= amount
		l.balances[[16]byte(t[32:])] += amount
		l.applied++
	}
	return statemachine.Result{Value: uint64(l.applied)}, nil
}

func (l *ledger) Lookup(any) (any, error) { return l.applied, nil }

func (*ledger) SaveSnapshot(io.Writer, statemachine.ISnapshotFileCollection, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (*ledger) RecoverFromSnapshot(io.Reader, []statemachine.SnapshotFile, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (*ledger) Close() error { return nil }
