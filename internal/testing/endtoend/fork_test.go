package endtoend

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/image"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// A forkable is a cluster of three that a test puts back from images, which is beyond the fault budget.
type forkable struct{ *testcluster.Cluster }

func (c forkable) start(slots ...int) {
	for _, slot := range slots {
		c.StartReplica(slot)
	}
}

func (c forkable) stop() {
	for slot := range 3 {
		c.Kill(slot)
	}
}

func (c forkable) save(name string, slots ...int) {
	for _, slot := range slots {
		c.Must(os.RemoveAll(filepath.Join(c.Path(slot, ""), "BALLAST"))) // it is large, and holds nothing
		c.Must(os.CopyFS(c.Path(slot, name), os.DirFS(c.Path(slot, ""))))
	}
}

func (c forkable) restore(name string, slots ...int) {
	for _, slot := range slots {
		c.Must(os.RemoveAll(c.Path(slot, "")))
		c.Must(os.RemoveAll(server.DefaultWatermark(c.Path(slot, ""), "test", vsr.Slot(slot)))) // it would expose the image
		c.Must(os.CopyFS(c.Path(slot, ""), os.DirFS(c.Path(slot, name))))
		c.Must(image.Rebind(c.Path(slot, "")))
	}
}

// pay makes some entries of payments. It uses a new client, since a client refuses a log that has gone back.
func (c forkable) pay(entries, paymentsEach int) (last client.Op) {
	payer := c.Client(client.Options{})
	defer payer.Close()
	for range entries {
		ops := testcluster.Payments(paymentsEach)
		_, err := payer.Submit(c.Within(2*time.Minute), ops)
		c.Must(err)
		last = ops[0]
	}
	return last
}

// status returns nil if the replica does not answer.
func (c forkable) status(slot int) *client.ReplicaStatus {
	admin := c.Client(client.Options{Addresses: c.Config.ClientAddresses()[slot : slot+1]})
	defer admin.Close()
	return admin.Status(c.Within(time.Minute))[0].Status
}

func (c forkable) isReady(slot int) bool {
	s := c.status(slot)
	return s != nil && s.Ready
}

// progress returns a replica's view and commit number.
func (c forkable) progress(slot int) (view, commit uint64) {
	var s *client.ReplicaStatus
	c.await("a status", func() bool { s = c.status(slot); return s != nil })
	return s.View, s.Commit
}

func (c forkable) hasSetAside(slot int) bool {
	found, _ := filepath.Glob(filepath.Join(c.Path(slot, ""), "set-aside-*"))
	return len(found) > 0
}

func (c forkable) setAside(slot int) {
	if output, err := exec.Command(testcluster.Program, "set-aside", "--dir", c.Path(slot, "")).CombinedOutput(); err != nil {
		c.Fatalf("set-aside: %v: %s", err, output)
	}
}

func (c forkable) hasLogged(slot int, text string) bool {
	log, err := os.ReadFile(c.Path(slot, ".log"))
	c.Must(err)
	return bytes.Contains(log, []byte(text))
}

func (c forkable) await(what string, done func() bool) {
	c.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatalf("%s never came about", what)
		}
	}
}

// resume restarts the cluster without one replica, which is not replica 0.
func (c forkable) resume(without int) {
	admin := c.Client(client.Options{})
	defer admin.Close()
	c.await("a resume", func() bool {
		if plan, err := admin.Resume(c.Within(time.Minute), []int{without}, ""); err == nil {
			_, _ = admin.Resume(c.Within(time.Minute), []int{without}, plan.Token) // the status shows whether it worked
		}
		return c.isReady(0)
	})
}

// fork leaves replicas 0 and 2 on the cluster's branch, and replica 1 on a lost branch that is longer and has
// a later view. All are stopped. It returns a payment of the cluster's branch, and the lost branch's commit number.
func (c forkable) fork(paymentsEach int) (kept client.Op, lostCommit uint64) {
	c.stop()
	c.save(".shared", 0, 1, 2)
	c.start(0, 2)
	c.resume(1)
	kept = c.pay(3, 1)
	keptView, keptCommit := c.progress(0)
	c.stop()
	c.save(".kept", 0, 2)

	c.restore(".shared", 0, 1, 2)
	c.start(0, 1)
	c.resume(2) // only a resume of its own lets the lost branch reach the other's views
	c.stop()
	for lostView := uint64(0); lostView <= keptView || lostCommit <= keptCommit+10; c.stop() {
		c.start(0, 1, 2)
		c.AwaitReady()
		c.pay(20, paymentsEach)
		lostView, lostCommit = c.progress(1)
	}
	c.restore(".kept", 0, 2)
	return kept, lostCommit
}

func TestTheReplicaOnTheLostBranchRejoinsOnceItsDataIsSetAside(t *testing.T) {
	for name, paymentsEach := range map[string]int{"entries are pulled": 1, "a checkpoint is copied": 500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := forkable{testcluster.Start(t, 3, 0, func(cluster *config.Cluster) {
				cluster.Log = config.Log{SegmentSize: 16 << 10, CheckpointInterval: 64 << 10}
				cluster.Storage.WALFileSize = 1 << 20
			})}
			kept, lostCommit := c.fork(paymentsEach)

			// With no primary, nothing shows which branch is the cluster's. On a slow machine the
			// others may open a view before they hear replica 1.
			c.start(1)
			c.progress(1)
			c.start(0, 2)
			soundSetAside := func() bool { return c.hasSetAside(0) || c.hasSetAside(2) }
			c.await("a meeting of the branches", func() bool {
				return c.hasLogged(0, "another branch") || c.hasLogged(2, "another branch") || soundSetAside() || c.isReady(0)
			})
			c.Kill(1)
			if soundSetAside() {
				t.Fatal("a replica on the cluster's branch has set its data aside")
			}

			c.pay(int(lostCommit)+40, paymentsEach)
			c.stop() // the log leaves memory, so replica 1 has to fetch it from its peers
			c.start(0, 2)
			c.resume(1)
			c.start(1)
			c.await("a call for the operator", func() bool {
				s := c.status(1)
				return s != nil && strings.Contains(s.Notice, "`ledgerlog set-aside`")
			})
			if c.isReady(1) || c.hasSetAside(1) {
				t.Fatal("the replica on the lost branch has not waited for the operator")
			}
			c.Kill(1)
			c.setAside(1)
			c.start(1)
			c.AwaitReady()
			for _, address := range c.Config.ClientAddresses() {
				record, _, err := c.Client(client.Options{Addresses: []string{address}}).Lookup(c.Within(time.Minute), kept.ID)
				if record == nil || soundSetAside() {
					t.Errorf("%s lacks a payment of the cluster's branch, or a sound replica has set its data aside: %v", address, err)
				}
			}
		})
	}
}
