package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// newClusterWithOldIDs returns a cluster whose look-ups take 40 ms on the disk, and 1,024 ids that are only there.
func newClusterWithOldIDs(t *testing.T) (c *overloadCluster, old []ledger.ID) {
	c = newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.jobTime[work.DiskLookup] = 64<<10, 40*ms
		p.replica.Store.MemoryBytes = 256 << 10
	})
	large := c.next
	c.next = func() *operation { return c.transfer(0) }
	c.offer(1100, time.Second)
	c.next = large
	c.offer(linkCapacity/2, time.Second)
	c.offer(0, time.Second)
	for _, op := range c.clients.sent[:1024] {
		old = append(old, op.ID)
	}
	if onDisk := c.primary().replica.Store().OnDisk(ledger.Party(0).Scoped(old...)); len(onDisk) != len(old) {
		t.Fatalf("only %d ids are on the disk", len(onDisk))
	}
	return c, old
}

// unusedIDs returns ids that no operation has.
func (c *overloadCluster) unusedIDs(count int) []ledger.ID {
	ids := make([]ledger.ID, count)
	for i := range ids {
		ids[i] = c.newID()
	}
	return ids
}

func mustAllBeAnswered(t *testing.T, reads []*request) {
	t.Helper()
	if i := slices.IndexFunc(reads, func(r *request) bool { return !r.ended || r.err != nil }); i >= 0 {
		t.Errorf("look-up %d of %d has ended: %v, with %v", i, len(reads), reads[i].ended, reads[i].err)
	}
}

func TestAStalledDiskFailsNoLookUpThatMemoryCanAnswer(t *testing.T) {
	t.Parallel()
	c, old := newClusterWithOldIDs(t)
	for _, m := range c.machines {
		m.process.hang(work.DiskLookup)
	}
	recent := c.clients.sent[len(c.clients.sent)-1].ID
	var reads []*request
	for range 20 {
		c.read(c.primary(), replica.Query{Operations: old})
		reads = append(reads, c.read(c.primary(), replica.Query{Operations: append(c.unusedIDs(1), recent)}))
		c.runFor(20 * ms)
	}
	mustAllBeAnswered(t, reads)
}

// Each look-up has one id on the disk, and those fit in the disk's share.
func TestLookUpsGoOnWhileWritesAreRefused(t *testing.T) {
	t.Parallel()
	c, old := newClusterWithOldIDs(t)
	c.offer(3*linkCapacity, time.Second)
	var reads []*request
	for i := range 100 {
		reads = append(reads, c.read(c.primary(), replica.Query{Operations: append(c.unusedIDs(30), old[i])}))
		c.offer(3*linkCapacity, 10*ms)
	}
	c.offer(0, 2*time.Second)
	mustAllBeAnswered(t, reads)
}

func TestLookUpsOnTheDiskYieldWhileWritesAreRefused(t *testing.T) {
	t.Parallel()
	c, old := newClusterWithOldIDs(t)
	storm := func(writeRate int) (answered, refused int) {
		c.offer(writeRate, 2*time.Second)
		var reads []*request
		for range 100 {
			reads = append(reads, c.read(c.primary(), replica.Query{Operations: old[:128]}))
			c.offer(writeRate, 20*ms)
		}
		c.offer(writeRate, 500*ms)
		for _, r := range reads {
			if errors.Is(r.err, replica.ErrOverloaded) {
				refused++
			} else if r.ended && r.err == nil {
				answered++
			}
		}
		return answered, refused
	}
	if answered, refused := storm(0); answered < 100 || refused > 0 {
		t.Errorf("an idle replica answered %d requests, and refused %d", answered, refused)
	}
	if answered, refused := storm(3 * linkCapacity); answered == 0 || answered > 100*2/3 || refused < 100/3 {
		t.Errorf("an overloaded replica answered %d requests, and refused %d", answered, refused)
	}
}

// A client that has been refused retries with a single id. If a replica refused those look-ups
// while it was throttling them, each of its jobs would hold one id.
func TestLookupsAreBatchedWhileThrottled(t *testing.T) {
	t.Parallel()
	c, old := newClusterWithOldIDs(t)
	c.offer(3*linkCapacity, time.Second)
	var reads []*request
	for i := range 100 {
		reads = append(reads, c.read(c.primary(), replica.Query{Operations: old[i : i+1]}))
		c.offer(3*linkCapacity, 20*ms)
	}
	c.offer(0, 2*time.Second)
	mustAllBeAnswered(t, reads)
}

// A replica in the scenario "sale" seeks about 5,000 ids a second on its disk. This disk could find them all.
func TestAPeaksLookUpsOnTheDiskOutlastAnOverload(t *testing.T) {
	knownbug.Open(t, "reads-old-look-ups-are-refused-in-an-overload")
	t.Parallel()
	c, old := newClusterWithOldIDs(t)
	c.offer(3*linkCapacity, time.Second)
	var reads []*request
	for range 200 {
		reads = append(reads, c.read(c.primary(), replica.Query{Operations: old[:50]}))
		c.offer(3*linkCapacity, 10*ms)
	}
	c.offer(0, 2*time.Second)
	mustAllBeAnswered(t, reads)
}
