package endtoend

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/seaweed"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// An archivedCluster retains about 2 MiB, and remembers every payment that it has made.
type archivedCluster struct {
	*testcluster.Cluster
	admin    *client.Client
	ops      []client.Op
	receipts []client.Receipt
}

func (c *archivedCluster) pay(batches int) {
	for range batches {
		ops := testcluster.Payments(2000)
		for i := range ops {
			ops[i].ID[6], ops[i].Memo = 0, make([]byte, 100) // no UUIDv7, so each leaves a kept receipt
		}
		receipts, err := c.admin.Submit(c.Within(time.Minute), ops)
		if err != nil {
			c.Fatal(err)
		}
		c.ops, c.receipts = append(c.ops, ops...), append(c.receipts, receipts...)
	}
}

func (c *archivedCluster) await(what string, holds func(*status.Replica) bool) *status.Replica {
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, report := range c.admin.Status(c.Within(time.Second)) {
			if s := report.Status; s != nil && s.Ready && s.Archive != nil && holds(s) {
				return s
			}
		}
	}
	c.Fatalf("status never showed that %s", what)
	return nil
}

func (c *archivedCluster) command(args ...string) string {
	out, err := exec.CommandContext(c.Within(2*time.Minute), testcluster.Program, args...).CombinedOutput()
	if err != nil {
		c.Fatalf("%v: %v\n%s", args, err, out)
	}
	return string(out)
}

func (c *archivedCluster) rebuild(slot int) status.Rebuild {
	c.Kill(slot)
	c.Must(os.RemoveAll(c.Path(slot, "")))
	c.StartReplica(slot)
	return c.await("the replica is rebuilt", func(s *status.Replica) bool { return s.Slot == slot }).Rebuild
}

func TestArchiveInADirectory(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "mount")
	checkArchive(t, "file://"+parent+"/archive", func(down bool) error {
		if down {
			return os.Rename(parent, parent+".away")
		}
		return os.Rename(parent+".away", parent)
	})
}

// A frozen service accepts connections, and never answers.
func TestArchiveInSeaweedFS(t *testing.T) {
	service := seaweed.Start(t)
	checkArchive(t, service.URL, func(down bool) error {
		return service.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[down])
	})
}

// Amazon is slow, answers 503, and breaks connections.
func TestArchiveInSeaweedFSBehindAFailingProxy(t *testing.T) {
	url, c := seaweed.Start(t).Behind(t, 100*time.Millisecond, 20), startArchived(t)
	c.Must(c.admin.SetArchive(c.Within(time.Minute), url, nil))
	c.pay(3)
	c.command("backup", "-c", c.ConfigPath())
	middle := c.receipts[len(c.receipts)-1].Position
	c.pay(3)
	c.command("backup", "-c", c.ConfigPath())
	last := c.receipts[len(c.receipts)-1].Position
	for start, records := range map[uint64]uint64{0: last, middle + 1: last - middle} {
		out := c.command("archive", "verify", "--from", url, "--start", fmt.Sprint(start))
		if !strings.Contains(out, fmt.Sprintf(" %d records, of which %[1]d were executed again", records)) {
			t.Errorf("the log ends at %d, but from %d:\n%s", last, start, out)
		}
	}
	restored := filepath.Join(t.TempDir(), "restored")
	c.command("restore", restored, "--slot", "0", "--from", url, "--to", "latest", "--accept-data-loss", "--drill", "drill")
	if out := c.command("verify", restored); !strings.Contains(out, fmt.Sprint(last)) {
		t.Errorf("the log ends at %d, but:\n%s", last, out)
	}
}

func startArchived(t *testing.T) *archivedCluster {
	c := &archivedCluster{Cluster: testcluster.Start(t, 3, 0, func(c *config.Cluster) {
		c.Log.SegmentSize, c.Log.CheckpointInterval, c.Log.RetainSize, c.Storage.WALFileSize = 512<<10, 1<<20, 2<<20, 1<<20
	})}
	c.admin = c.Client(client.Options{})
	return c
}

func checkArchive(t *testing.T, url string, setDown func(bool) error) {
	c := startArchived(t)
	c.Must(c.admin.SetArchive(c.Within(time.Minute), url, nil))
	c.pay(20)
	before, err := c.admin.Backup(c.Within(2 * time.Minute))
	c.Must(err)

	// In an outage, commits and rebuilds go on, and expiry waits.
	c.Must(setDown(true))
	c.pay(30)
	c.rebuild((c.AwaitReady() + 1) % 3)
	fails := func(s *status.Replica) bool { return s.Archive.Problem != "" && s.Archive.Lag > 10*time.Second }
	paid := func() uint64 { return c.receipts[len(c.receipts)-1].Position }
	oldest := c.await("archiving fails", func(s *status.Replica) bool { return fails(s) && s.Position >= paid() }).Oldest
	c.pay(10) // past two checkpoints, at which all archived history is due to expire
	failing := c.await("writes go on", func(s *status.Replica) bool { return fails(s) && s.Position >= paid() })
	if _, known := failing.ArchiveTimeLeft(); failing.Oldest != oldest || oldest > before.Through || failing.Archive.LagBytes < 30*2000*100 || !known {
		t.Errorf("history begins at %d, and the archive is %+v", failing.Oldest, failing.Archive)
	}
	c.Must(setDown(false))

	// A killed uploader is replaced.
	uploader := c.await("a replica uploads", func(s *status.Replica) bool {
		c.pay(1)
		return s.Archive.Task != nil && !s.Archive.Task.Verifying
	}).Archive.Task.Replica
	c.Kill(uploader)
	_, err = c.admin.Backup(c.Within(2 * time.Minute))
	c.Must(err)
	c.await("receipts are kept", func(s *status.Replica) bool { c.pay(5); return s.Oldest > failing.Position })
	c.pay(10)
	c.command("backup", "-c", c.ConfigPath())
	c.pay(12)
	c.command("backup", "-c", c.ConfigPath())
	if copied := c.rebuild(uploader); copied.BytesFromArchive == 0 {
		t.Errorf("a rebuild took nothing from the archive: %+v", copied)
	}
	last := c.receipts[len(c.receipts)-1].Position
	if out := c.command("archive", "verify", "--from", url); !strings.Contains(out, fmt.Sprintf("%d records, of which %[1]d were executed again", last)) {
		t.Errorf("the log ends at %d, but:\n%s", last, out)
	}
	c.checkNoCredentials()
	c.checkRestore(url, len(c.ops)-7000)
}

func (c *archivedCluster) checkNoCredentials() {
	texts := map[string]string{"status": c.command("status", "--json", "-c", c.ConfigPath())}
	c.Must(filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // it may be a directory, or have been deleted
		texts[path] = string(data)
		return nil
	}))
	for where, text := range texts {
		if strings.Contains(text, seaweed.AccessKey) || strings.Contains(text, seaweed.SecretKey) {
			c.Errorf("%s has a credential", where)
		}
	}
}

// checkRestore destroys the cluster, and restores some of the payments. A retry of each of those must get its first receipt.
func (c *archivedCluster) checkRestore(url string, kept int) {
	for slot := range 3 {
		c.Kill(slot)
		c.Must(os.RemoveAll(c.Path(slot, "")))
	}
	target := fmt.Sprint(c.receipts[kept-1].Position)
	c.command("archive", "prune", "--from", url, "--before", target, "--accept-data-loss")
	out := c.command("restore", c.Path(1, ""), "--slot", "1", "--from", url, "--to", target, "--accept-data-loss", "--replaces", c.admin.LogID())
	out += c.command("archive", "verify", "--from", url) + c.command("verify", c.Path(1, ""))
	for _, want := range []string{fmt.Sprintf("Undone: %d payments", len(c.ops)-kept), "absent      positions 1 to", "receipts of expired operations"} {
		if !strings.Contains(out, want) {
			c.Errorf("%q is not in:\n%s", want, out)
		}
	}
	for slot := range 3 {
		c.StartReplica(slot)
	}
	c.command("init", "-c", c.ConfigPath(), "--timeout", "2m")
	c.admin = c.Client(client.Options{})
	for from := 0; from < len(c.ops); from += 2000 {
		receipts, err := c.admin.Submit(c.Within(time.Minute), c.ops[from:from+2000])
		c.Must(err)
		for i, got := range receipts {
			first := c.receipts[from+i]
			first.Duplicate = true
			if (got == first) != (from+i < kept) || got.Duplicate != (from+i < kept) {
				c.Fatalf("payment %d of %d that were kept got %+v, and first %+v", from+i, kept, got, first)
			}
		}
	}
}
