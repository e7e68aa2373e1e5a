package node_test

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/node"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// replaceLast stops the last node, and starts another on a disk and a watermark, which may be nil.
func (c *cluster) replaceLast(disk *memfs.FS, watermark vfs.FS) (*node.Node, error) {
	check(c.t, c.nodes[2].Shutdown(context.Background()))
	credentials, err := pki.Load(c.certs, pki.ReplicaName(2))
	check(c.t, err)
	n, err := node.Start(node.Config{
		Replica: replica.Config{
			Cluster: "test", Slot: 2, Sites: []string{"a", "a", "b"}, FS: disk,
			WatermarkFS: watermark, WatermarkName: "mark", Protocol: vsr.Tuning{Watermark: time.Hour},
		},
		ClusterFile: c.file(), PeerListener: c.listen(c.addresses[2]), Credentials: credentials,
	})
	if err == nil {
		c.nodes[2] = n
		c.t.Cleanup(func() { _ = n.Shutdown(c.t.Context()) })
	}
	return n, err
}

// vouchForLast gives the last node a watermark, and waits until its disk records that.
func (c *cluster) vouchForLast() (watermark *memfs.FS) {
	watermark = memfs.New()
	n, err := c.replaceLast(c.disks[2], watermark)
	check(c.t, err)
	c.eventually("the disk to be vouched for", func() bool {
		log, err := wal.Inspect(c.disks[2].Clone(), vsr.Base{})
		return err == nil && log.Disk.Vouched && log.Disk.Base.Index > 0 && n.Status().ColdStart.Trust == status.Vouched
	})
	return watermark
}

func logFiles(t *testing.T, disk vfs.FS) map[string]string {
	names, err := disk.List("wal")
	check(t, err)
	files := map[string]string{}
	for _, name := range names {
		data, err := vfs.ReadFile(disk, "wal/"+name)
		check(t, err)
		files[name] = string(data)
	}
	return files
}

// startOnDiskOfAnotherLog checks that the last node refuses such a disk, and leaves its log as it was.
func (c *cluster) startOnDiskOfAnotherLog(watermark vfs.FS) {
	other := newCluster(c.t)
	other.vouchForLast()
	check(c.t, other.nodes[2].Shutdown(context.Background()))
	disk := other.disks[2]
	before := logFiles(c.t, disk)
	n, err := c.replaceLast(disk, watermark)
	if err == nil {
		c.eventually("the stranger to stop", func() bool { return n.Err() != nil })
		err = n.Err()
	}
	if !strings.Contains(err.Error(), "belongs to a different log") {
		c.t.Errorf("stopped with %v", err)
	}
	if !maps.Equal(before, logFiles(c.t, disk)) {
		c.t.Error("the directory was changed")
	}
}

func TestAWatermarkKeepsADiskOfAnotherLogUnchanged(t *testing.T) {
	c := newCluster(t)
	c.startOnDiskOfAnotherLog(c.vouchForLast())
}

func TestADiskOfAnotherLogIsUnchangedEvenWithNoWatermark(t *testing.T) {
	knownbug.Open(t, "operator-wrong-directory-is-changed")
	newCluster(t).startOnDiskOfAnotherLog(nil)
}
