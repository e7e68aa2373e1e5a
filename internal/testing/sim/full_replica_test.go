package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// This is TestAFullReplicaCatchesUpWhenRetentionFitsItsDiskAgain without the branch in which the
// test empties the directory itself. The second point, with small transfers, is not in that test.
func TestAFullReplicaCatchesUpWhereABlankOneFits(t *testing.T) {
	knownbug.Open(t, "known-full-replica-never-votes-again")
	const retainBytes = mebibyte / 2
	for _, point := range []struct {
		memoBytes, rate int
		percentOfUse    int64
	}{{1024, fillRate, 0}, {32, 5 * fillRate, 15}} {
		t.Run(fmt.Sprintf("%+v", point), func(t *testing.T) {
			c := newFiniteCluster(t, 0)
			c.next = func() *operation { return c.transfer(point.memoBytes) }
			small := c.machines[(c.primary().slot+1)%5]
			stored := func(p *process) statemachine.State { return p.replica.Store().State() }
			last := c.primary().replica.Position()
			c.retain(retainBytes)
			c.loadUntil("all earlier history has expired", point.rate, func() bool { return stored(c.primary()).Oldest > last })

			capacity := small.process.replica.Status().Disk.HeadroomBytes + small.disk.fs.Bytes()*point.percentOfUse/100
			ready := func() bool { return small.process.replica.Ready() }
			rebuild := func() {
				c.wipe(small)
				small.disk.fs.SetCapacity(capacity)
				c.start(small, 0)
				c.loadUntil("a blank replica has rebuilt", 0, ready)
			}
			rebuild()

			c.retain(0)
			c.loadUntil("the disk is full", point.rate, c.diskIs(small, status.DiskFull))
			c.loadUntil("the replica has missed all that will be retained", point.rate, func() bool {
				return stored(c.primary()).RetainedBytes > stored(small.process).RetainedBytes+2*retainBytes
			})
			c.retain(retainBytes)
			if c.runUntil(2*time.Minute, ready) {
				return
			}
			report := fmt.Sprintf("%+v\nits files: %s", small.process.replica.Status().Disk, usageByDirectory(small.disk.contents()))
			rebuild() // shows that the retained history does fit on this disk
			t.Errorf("the replica had no vote two minutes after retention was lowered, and voted once it was wiped: %s", report)
		})
	}
}

func usageByDirectory(disk vfs.FS) string {
	bytes, dirs := map[string]int64{}, []string{}
	for _, block := range blocksOf(disk) {
		dir, _, _ := strings.Cut(block.file, "/")
		if bytes[dir] == 0 {
			dirs = append(dirs, dir)
		}
		bytes[dir] += vfs.BlockSize
	}
	var parts []string
	for _, dir := range dirs {
		parts = append(parts, fmt.Sprintf("%s %d KiB", dir, bytes[dir]>>10))
	}
	return strings.Join(parts, ", ")
}
