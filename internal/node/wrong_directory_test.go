package node_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/node"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// tooShortToAsk makes a node open its directory with no answer from its peers.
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

func TestAWatermarkKeepsADiskOfAnotherLogUnchanged(t *testing.T) {
	c := newCluster(t)
	watermark := c.vouchForLast()
	c.askPeersTimeout = tooShortToAsk
	c.startOnDiskOfAnotherLog(diskOfAnotherLog(t, 0), watermark)
}

func TestADiskOfAnotherLogIsUnchangedEvenWithNoWatermark(t *testing.T) {
	for _, accounts := range []uint64{0, 50, 200} {
		t.Run(fmt.Sprint(accounts, " accounts"), func(t *testing.T) {
			disk, c := diskOfAnotherLog(t, accounts), newCluster(t)
			c.askPeersTimeout = time.Minute
			c.startOnDiskOfAnotherLog(disk, nil)
		})
	}
}

func TestADiskOfAnotherLogIsUnchangedEvenIfThePeersAnswerLate(t *testing.T) {
	knownbug.Open(t, "operator-wrong-directory-is-changed")
	c := newCluster(t)
	c.askPeersTimeout = tooShortToAsk
	c.startOnDiskOfAnotherLog(diskOfAnotherLog(t, 0), nil)
}

// The other side of that limit. Until its peers answer, the replica is as one that is first back after a power cut.
func TestADiskOfAnotherLogKeepsItsLogAndItsIdentityIfThePeersAnswerLate(t *testing.T) {
	disk, c := diskOfAnotherLog(t, 50), newCluster(t)
	before, err := wal.Inspect(disk.Clone(), vsr.Base{})
	check(t, err)
	c.askPeersTimeout = tooShortToAsk
	n, err := c.replaceLast(disk, nil)
	check(t, err)
	c.eventually("the stranger to stop", func() bool { return errors.Is(n.Err(), vsr.ErrWrongLog) })

	after, err := wal.Inspect(disk, vsr.Base{})
	check(t, err)
	before.Disk.Vouched = false // as after any start without a watermark
	if after.Disk.Head() != before.Disk.Head() || after.Disk.Base != before.Disk.Base || after.Disk.HardState != before.Disk.HardState {
		t.Errorf("the disk held %+v, and holds %+v", before.Disk, after.Disk)
	}
}

func TestAStartDoesNotAwaitAPeerWhoseAnswerCannotMatter(t *testing.T) {
	c := newCluster(t)
	c.vouchForLast() // so that its disk holds a commit
	check(t, c.nodes[1].Shutdown(context.Background()))
	frozen := c.listen(c.addresses[1])
	defer frozen.Close()
	c.askPeersTimeout = time.Hour
	began := time.Now()
	_, err := c.replaceLast(c.disks[2], nil)
	check(t, err)
	if took := time.Since(began); took > 9*time.Second { // a handshake gives up after 10 s
		t.Errorf("the start took %v", took)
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
		disk := c.disks[2].Clone()
		log, err := wal.Inspect(disk, vsr.Base{})
		return err == nil && datadir.Watermarked(disk, log.Disk.Base.Roster.Log)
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
	c.defaultWatermarks, c.logFileBytes, c.askPeersTimeout = defaultWatermarks, 64<<10, time.Minute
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
		c.askPeersTimeout = tooShortToAsk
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

func TestADiskOfAnotherLogWithNoCheckpointsIsUnchangedEvenIfThePeersAnswerLate(t *testing.T) {
	knownbug.Open(t, "operator-wrong-directory-without-checkpoints-is-overwritten")
	other, _ := newMarkedCluster(t, true)
	c, _ := newMarkedCluster(t, true)
	c.askPeersTimeout = tooShortToAsk
	c.startOnDiskOfAnotherLog(other.loseCheckpoints(), nil)
}

func TestARefusalClaimsNoMoreThanThatTheDataIsUnchanged(t *testing.T) {
	disk, c := diskOfAnotherLog(t, 0), newCluster(t)
	check(t, disk.Remove("LABEL"))
	before := filesUnder(t, disk, ".")
	c.askPeersTimeout = time.Minute
	_, err := c.replaceLast(disk, nil)
	after := filesUnder(t, disk, ".")
	if !errors.Is(err, vsr.ErrWrongLog) || strings.Contains(err.Error(), "nothing was changed") && !maps.Equal(before, after) {
		t.Errorf("stopped with %v, and the label is %q", err, after["LABEL"])
	}
	delete(after, "LABEL")
	if !maps.Equal(before, after) {
		t.Error("more than the label was changed")
	}
}

// A salvage by e27a0155, after a rollback, leaves the note of the log before.
func TestADiskOfThisLogWithNoCheckpointsIsRebuiltDespiteAStaleNote(t *testing.T) {
	knownbug.Open(t, "operator-stale-note-refuses-a-disk-of-the-right-log")
	other, _ := newMarkedCluster(t, true)
	stale, err := vfs.ReadFile(other.loseCheckpoints(), "WATERMARKED")
	check(t, err)
	c, watermark := newMarkedCluster(t, true)
	disk := c.loseCheckpoints()
	check(t, vfs.WriteFileAtomic(disk, "WATERMARKED", stale))
	_, err = c.replaceLast(disk, watermark)
	check(t, err)
	c.awaitVotes()
}
