package node_test

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/node"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A cluster is three nodes with real goroutines and sockets, on disks in memory.
type cluster struct {
	t               *testing.T
	certs           string
	addresses       []string
	disks           []*memfs.FS
	nodes           []*node.Node
	stall           time.Duration // for nodes yet to start; zero is the default
	askPeersTimeout time.Duration // likewise

	defaultWatermarks bool  // for replaceLast: the watermark cannot vouch
	logFileBytes      int64 // for replaceLast; zero is the default
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, certs: filepath.Join(t.TempDir(), "certs")}
	host := pki.Host{Names: []string{"127.0.0.1"}}
	check(t, pki.Generate(c.certs, "test", []pki.Host{host, host, host}))
	var listeners []net.Listener
	for range 3 {
		listeners = append(listeners, c.listen("127.0.0.1:0"))
		c.addresses = append(c.addresses, listeners[len(listeners)-1].Addr().String())
		c.disks = append(c.disks, memfs.New())
	}
	for slot, listener := range listeners {
		c.nodes = append(c.nodes, c.start(slot, c.disks[slot], listener))
	}
	settings := statemachine.DefaultSettings()
	settings.SegmentBytes, settings.CheckpointBytes, settings.ChunkBytes = 4<<10, 8<<10, 4<<10
	c.eventually("the founding", func() bool {
		_, err := c.nodes[0].Found(t.Context(), settings, true)
		return err == nil || errors.Is(err, replica.ErrFounded)
	})
	c.awaitVotes()
	return c
}

func (c *cluster) listen(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	check(c.t, err)
	return listener
}

func (c *cluster) start(slot int, disk vfs.FS, listener net.Listener) *node.Node {
	credentials, err := pki.Load(c.certs, pki.ReplicaName(slot))
	check(c.t, err)
	n, err := node.Start(node.Config{
		Replica: replica.Config{
			Cluster: "test", Slot: vsr.Slot(slot), Sites: []string{"a", "a", "b"}, FS: disk,
			Protocol: vsr.Tuning{Stall: c.stall},
		},
		ClusterFile: c.file(), PeerListener: listener, Credentials: credentials, AskPeersTimeout: c.askPeersTimeout,
	})
	check(c.t, err)
	c.t.Cleanup(func() { _ = n.Shutdown(c.t.Context()) })
	return n
}

func (c *cluster) restart(slot int, disk *memfs.FS) {
	check(c.t, c.nodes[slot].Shutdown(context.Background()))
	c.disks[slot], c.nodes[slot] = disk, c.start(slot, disk, c.listen(c.addresses[slot]))
}

func (c *cluster) eventually(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.nodes {
				c.t.Logf("%+v", n.Status())
			}
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) awaitVotes() {
	c.t.Helper()
	for _, n := range c.nodes {
		c.eventually("every vote", func() bool { return n.Status().Ready })
	}
}

// open opens an account through a slot, retrying as a client would.
func (c *cluster) open(slot int, account uint64) (receipt ledger.Receipt) {
	c.t.Helper()
	op := ledger.Op{Kind: ledger.OpenAccount, Currency: ledger.Currency{'E', 'U', 'R'}}
	binary.BigEndian.PutUint64(op.ID[:], account)
	c.eventually("a commit", func() bool {
		result := make(chan error, 1)
		c.nodes[slot].Submit(replica.Write{Ops: op.Append(nil), Count: 1}, func(receipts []ledger.Receipt, err error) {
			if err == nil {
				receipt = receipts[0]
			}
			result <- err
		})
		return <-result == nil
	})
	return receipt
}

func TestEveryReplicaIsWipedInTurn(t *testing.T) {
	c := newCluster(t)
	var receipts []ledger.Receipt
	for slot := range 3 {
		for range 200 {
			receipts = append(receipts, c.open(len(receipts)%3, uint64(len(receipts)+1)))
		}
		c.restart(slot, memfs.New())
		c.awaitVotes()
	}
	for i, first := range receipts {
		first.Duplicate = true
		first.Seal()
		if again := c.open(i%3, uint64(i+1)); again.Unsealed() != first.Unsealed() || first.Position != ledger.Position(i+1) {
			t.Fatalf("operation %d was first answered %+v, and now %+v", i+1, first, again)
		}
	}
}

// A hangingFS stops answering when told to, until the end of the test.
type hangingFS struct {
	vfs.FS
	hang *atomic.Bool
	end  chan struct{}
}

func (fs hangingFS) SyncDir(dir string) error {
	if fs.hang.CompareAndSwap(true, false) {
		<-fs.end
	}
	return fs.FS.SyncDir(dir)
}

func TestAHungDiskDoesNotPreventStopping(t *testing.T) {
	c := newCluster(t)
	disk := hangingFS{c.disks[2], new(atomic.Bool), make(chan struct{})}
	defer close(disk.end)
	check(t, c.nodes[2].Shutdown(t.Context()))
	c.stall = time.Second
	c.nodes[2] = c.start(2, disk, c.listen(c.addresses[2]))
	c.awaitVotes()
	disk.hang.Store(true)
	for account := uint64(1); disk.hang.Load(); account++ {
		c.open(0, account)
	}
	if err := c.nodes[2].Shutdown(t.Context()); !errors.Is(err, node.ErrHungDisk) {
		t.Fatalf("stopping returned %v", err)
	}
}

func TestSecondProcessOnASlotGivesUp(t *testing.T) {
	c := newCluster(t)
	for _, role := range []status.Role{status.Primary, status.Follower} {
		c.eventually("a second process to be turned away", func() bool {
			for slot, n := range c.nodes {
				if n.Status().Role == role {
					twin := c.start(slot, memfs.New(), c.listen("127.0.0.1:0"))
					c.eventually("it to stop", func() bool { return twin.Err() != nil })
					return errors.Is(twin.Err(), vsr.ErrSlotTaken)
				}
			}
			return false
		})
	}
	c.open(0, 1)
}

func TestDiskOfAnotherLogIsRefused(t *testing.T) {
	c, other := newCluster(t), newCluster(t)
	other.open(2, 1)
	check(t, other.nodes[2].Shutdown(context.Background()))
	c.askPeersTimeout = tooShortToAsk
	c.restart(2, other.disks[2])
	c.eventually("the stranger to stop", func() bool { return c.nodes[2].Err() != nil })
	if err := c.nodes[2].Err(); !errors.Is(err, vsr.ErrWrongLog) {
		t.Fatalf("stopped with %v", err)
	}
	if receipt := c.open(0, 1); receipt.Position != 1 {
		t.Fatalf("the other log leaked in: %+v", receipt)
	}
}

// file returns what the cluster file would say.
func (c *cluster) file() (file statemachine.Directory) {
	for slot, address := range c.addresses {
		file = file.With(vsr.Slot(slot), statemachine.Location{Site: []string{"a", "a", "b"}[slot], Peer: address})
	}
	return file
}
