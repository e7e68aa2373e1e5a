package node_test

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/node"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// tooShortToAsk makes a blank node start without its peers' revocations.
const tooShortToAsk = -1

// replaceLast stops the last node, and starts another on a disk and a watermark, which may be nil.
func (c *cluster) replaceLast(disk *memfs.FS, watermark vfs.FS) (*node.Node, error) {
	check(c.t, c.nodes[2].Shutdown(context.Background()))
	credentials, err := pki.Load(c.certs, pki.ReplicaName(2))
	check(c.t, err)
	n, err := node.Start(node.Config{
		Replica: replica.Config{
			Cluster: "test", Slot: 2, Sites: []string{"a", "a", "b"}, FS: disk,
			WatermarkFS: watermark, WatermarkName: "mark", Protocol: vsr.Tuning{Watermark: time.Hour},
			WatermarkCannotVouch: c.defaultWatermarks, Log: wal.Options{FileBytes: c.logFileBytes},
		},
		ClusterFile: c.file(), PeerListener: c.listen(c.addresses[2]), Credentials: credentials, AskPeersTimeout: c.askPeersTimeout,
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

// filesUnder returns the contents of every file in a directory and below it.
func filesUnder(t *testing.T, disk vfs.FS, name string) map[string]string {
	names, err := disk.List(name)
	if err != nil {
		data, err := vfs.ReadFile(disk, name)
		check(t, err)
		return map[string]string{name: string(data)}
	}
	files := map[string]string{}
	for _, base := range names {
		maps.Copy(files, filesUnder(t, disk, path.Join(name, base)))
	}
	return files
}

// diskOfAnotherLog returns a stopped replica's disk that is vouched for. 200 accounts make a checkpoint.
func diskOfAnotherLog(t *testing.T, accounts uint64) *memfs.FS {
	other := newCluster(t)
	other.vouchForLast()
	for account := range accounts {
		other.open(2, account+1)
	}
	check(t, other.nodes[2].Shutdown(context.Background()))
	return other.disks[2]
}

// startOnDiskOfAnotherLog checks that the last node refuses such a disk, and leaves it as it was.
func (c *cluster) startOnDiskOfAnotherLog(disk *memfs.FS, watermark vfs.FS) {
	before := filesUnder(c.t, disk, ".")
	n, err := c.replaceLast(disk, watermark)
	c.expectRefusal(n, err, disk, before)
}

func (c *cluster) expectRefusal(n *node.Node, err error, disk *memfs.FS, before map[string]string) {
	if err == nil {
		c.eventually("the stranger to stop", func() bool { return n.Err() != nil || n.Status().Ready })
		err = n.Err()
	}
	if err == nil || !strings.Contains(err.Error(), "belongs to a different log") {
		c.t.Errorf("stopped with %v", err)
	}
	if after := filesUnder(c.t, disk, "."); !maps.Equal(before, after) {
		c.t.Errorf("the directory was changed; it had %v, and has %v", slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
	}
}

func TestADiskOfAnotherLogIsUnchangedEvenWithNoWatermark(t *testing.T) {
	for _, accounts := range []uint64{0, 50, 200} {
		t.Run(fmt.Sprint(accounts, " accounts"), func(t *testing.T) {
			disk, c := diskOfAnotherLog(t, accounts), newCluster(t)
			c.startOnDiskOfAnotherLog(disk, nil)
		})
	}
}

// markLast gives the last node a watermark, and waits until its disk records that, as either kind of watermark has it do.
func (c *cluster) markLast() (watermark *memfs.FS) {
	if !c.defaultWatermarks {
		return c.vouchForLast()
	}
	watermark = memfs.New()
	_, err := c.replaceLast(c.disks[2], watermark)
	check(c.t, err)
	c.eventually("the disk to name its log", func() bool {
		log, err := wal.Inspect(c.disks[2].Clone(), vsr.Base{})
		return err == nil && log.Disk.Watermarked
	})
	return watermark
}

// loseCheckpoints stops the last node once its write-ahead log has been trimmed, and returns its disk without the checkpoints.
func (c *cluster) loseCheckpoints() *memfs.FS {
	disk, account := c.disks[2], uint64(0)
	c.eventually("the log to be trimmed", func() bool {
		account++
		c.open(2, account)
		log, err := wal.Inspect(disk.Clone(), vsr.Base{})
		return err == nil && log.Disk.Base.Index == 0 && log.Stranded > 0
	})
	check(c.t, c.nodes[2].Shutdown(context.Background()))
	for name := range filesUnder(c.t, disk, "checkpoints") {
		check(c.t, disk.Remove(name))
	}
	return disk
}

func newMarkedCluster(t *testing.T, defaultWatermarks bool) (c *cluster, watermark *memfs.FS) {
	c = newCluster(t)
	c.defaultWatermarks, c.logFileBytes = defaultWatermarks, 64<<10
	return c, c.markLast()
}

func TestADiskOfAnotherLogIsUnchangedEvenWithNoCheckpoints(t *testing.T) {
	other, _ := newMarkedCluster(t, true)
	disk := other.loseCheckpoints()
	t.Run("the peers answer", func(t *testing.T) {
		c, _ := newMarkedCluster(t, true)
		c.startOnDiskOfAnotherLog(disk.Clone(), nil)
	})
	t.Run("only the watermark tells", func(t *testing.T) {
		c, watermark := newMarkedCluster(t, true)
		c.stopFirstTwo()
		c.startOnDiskOfAnotherLog(disk.Clone(), watermark)
	})
}

func TestADiskOfThisLogWithNoCheckpointsIsRebuilt(t *testing.T) {
	c, watermark := newMarkedCluster(t, true)
	_, err := c.replaceLast(c.loseCheckpoints(), watermark)
	check(t, err)
	c.awaitVotes()
}

func TestAVouchedDiskOfAnotherLogIsUnchangedEvenWithNoCheckpoints(t *testing.T) {
	other, _ := newMarkedCluster(t, false)
	c, watermark := newMarkedCluster(t, false)
	c.startOnDiskOfAnotherLog(other.loseCheckpoints(), watermark)
}

func TestAVouchedDiskOfThisLogWithNoCheckpointsIsRebuilt(t *testing.T) {
	c, watermark := newMarkedCluster(t, false)
	_, err := c.replaceLast(c.loseCheckpoints(), watermark)
	check(t, err)
	c.awaitVotes()
}

func (c *cluster) stopFirstTwo() {
	for _, n := range c.nodes[:2] {
		check(c.t, n.Shutdown(context.Background()))
	}
}

func TestAWatermarkKeepsADiskOfAnotherLogUnchanged(t *testing.T) {
	c := newCluster(t)
	watermark := c.vouchForLast()
	c.stopFirstTwo()
	c.startOnDiskOfAnotherLog(diskOfAnotherLog(t, 0), watermark)
}

func TestADiskOfAnotherLogIsUnchangedEvenIfThePeersAnswerLate(t *testing.T) {
	other, ownWatermark := newMarkedCluster(t, true)
	lacksCheckpoints := other.loseCheckpoints()
	lacksLabel := diskOfAnotherLog(t, 200)
	check(t, lacksLabel.Remove("LABEL"))
	for name, wrong := range map[string]struct {
		disk      *memfs.FS
		watermark vfs.FS
	}{
		"with no checkpoint yet":               {disk: diskOfAnotherLog(t, 0)},
		"with a label to repair":               {disk: lacksLabel},
		"with its checkpoints lost":            {disk: lacksCheckpoints.Clone()},
		"with its own watermark beside it too": {disk: lacksCheckpoints.Clone(), watermark: ownWatermark},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.stopFirstTwo()
			before := filesUnder(t, wrong.disk, ".")
			n, err := c.replaceLast(wrong.disk, wrong.watermark)
			check(t, err)
			c.eventually("the stranger to miss its peers", func() bool { return strings.Contains(n.Status().Notice, "no word from") })
			for slot := range 2 {
				c.nodes[slot] = c.start(slot, c.disks[slot], c.listen(c.addresses[slot]))
			}
			// The cold start awaits the third slot, so the two go on without it.
			c.eventually("the others to resume", func() bool {
				for _, peer := range c.nodes[:2] {
					if plan, err := peer.Resume(t.Context(), vsr.SetOf(2), ""); err == nil {
						_, _ = peer.Resume(t.Context(), vsr.SetOf(2), plan.Token)
					}
				}
				return c.nodes[0].Status().Ready
			})
			c.expectRefusal(n, nil, wrong.disk, before)
		})
	}
}

// 862f73da kept the log's id in this file, and an earlier release could leave it stale.
func TestADiskOfThisLogWithNoCheckpointsIsRebuiltDespiteAStaleNote(t *testing.T) {
	c, watermark := newMarkedCluster(t, true)
	disk := c.loseCheckpoints()
	check(t, vfs.WriteFileAtomic(disk, "WATERMARKED", []byte(vsr.LogID{1}.String()+"\n")))
	_, err := c.replaceLast(disk, watermark)
	check(t, err)
	c.awaitVotes()
}

func TestDataThatNamesNoLogIsSetAsideWhole(t *testing.T) {
	other, _ := newMarkedCluster(t, true)
	disk := other.loseCheckpoints()
	check(t, disk.Remove("wal/promise"))
	before := filesUnder(t, disk, ".")
	c := newCluster(t)
	_, err := c.replaceLast(disk, nil)
	check(t, err)
	c.awaitVotes()
	after := filesUnder(t, disk, "set-aside-1")
	for name, contents := range before {
		if kept, ok := after["set-aside-1/"+name]; !ok || kept != contents {
			t.Errorf("%s was not kept", name)
		}
	}
}
