package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the faults of the archive, and the restore that ends a run with -archive.

// vault returns the archive's path. That is a symbolic link, so that an outage begins at one instant.
func (c *cluster) vault() string { return filepath.Join(c.root, "vault") }

func (c *cluster) pointVaultAt(target string) {
	must(os.Symlink(target, c.vault()+".new"))
	must(os.Rename(c.vault()+".new", c.vault()))
}

// operate runs a command of the archive's, which must exit in a given way within a minute.
func (c *cluster) operate(want int, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	code, text := c.command(ctx, args...)
	c.observe("archive", want, code, "the exit code of %v: %s", args, text)
	return text
}

// archive turns archiving on, unless it is.
func (c *cluster) archive() {
	must(os.MkdirAll(c.vault()+".objects", 0o700))
	c.pointVaultAt(c.vault() + ".objects")
	c.operate(0, "set", "archive", "file://"+c.vault())
}

// An archiveStatus is the part of `ledgerlog status --json` about the archive.
type archiveStatus struct {
	Through          number
	SnapshotPosition number `json:"snapshot_position"`
	Task             *struct{ Replica int }
	Problem          string
}

func (c *cluster) awaitArchive(what string, holds func(archiveStatus) bool) archiveStatus {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(pause) {
		var s struct{ Archive archiveStatus }
		if _, text := c.command(context.Background(), "status", "--json", "--timeout", "400ms"); firstJSON(text, &s) && holds(s.Archive) {
			return s.Archive
		}
	}
	c.stuck("after a minute, status has not shown that %s", what)
	return archiveStatus{}
}

// keepSealing adds enough load for a checkpoint every second or two.
func (c *cluster) keepSealing() (stop func()) {
	return c.surge(c.surgers, 4, 32, 100*time.Millisecond, false)
}

// bucketOutage takes the bucket away for longer than history is retained. Writes must go on, and nothing may be missing afterwards.
func (c *cluster) bucketOutage(victims) {
	c.archive()
	defer c.keepSealing()()
	c.note(fault, "the bucket is down")
	c.pointVaultAt(c.config())
	c.awaitArchive("archiving fails", func(s archiveStatus) bool { return s.Problem != "" })
	time.Sleep(*longest + 2*c.retainAge)
	c.pointVaultAt(c.vault() + ".objects")
	c.expectWholeArchive()
}

func (c *cluster) expectWholeArchive() {
	c.operate(0, "backup")
	text := c.operate(0, "archive", "verify")
	gap := regexp.MustCompile(`(?m)^absent +positions ([2-9]|\d\d).*`).FindString(text) // history may have expired before archiving began
	c.observe("archive", "", gap, "a gap in the archive")
}

// killUploader kills the replica that status shows at work. The others must finish a backup without it.
func (c *cluster) killUploader(victims) {
	c.archive()
	defer c.keepSealing()()
	c.kill(c.awaitArchive("a replica is at work", func(s archiveStatus) bool { return s.Task != nil }).Task.Replica)
	c.expectWholeArchive()
}

// corruptObject flips a bit of the newest archived segment. Verify and restore must name the object, and repair must mend it.
func (c *cluster) corruptObject(victims) {
	c.archive()
	c.operate(0, "backup")
	descriptors, _ := filepath.Glob(c.vault() + "/*/segments/*") // the pattern is valid
	if len(descriptors) == 0 {
		c.stuck("a backup has left no segment")
	}
	newest := descriptors[len(descriptors)-1]
	text, err := os.ReadFile(newest)
	must(err)
	name := string(regexp.MustCompile(`"blob":"(.*?)"`).FindSubmatch(text)[1])
	object := filepath.Join(newest, "../../blobs", name)
	data, err := os.ReadFile(object)
	must(err)
	data[c.draw.IntN(len(data))] ^= 1
	must(os.WriteFile(object, data, 0o600))
	c.note(fault, "corrupt the object %s", name)

	scratch := filepath.Join(c.root, "failed-restore")
	for _, args := range [][]string{{"archive", "verify"}, {"restore", scratch, "--from", "file://" + c.vault(), "--to", "latest", "--accept-data-loss", "--drill", "drill"}} {
		c.observe("archive", true, strings.Contains(c.operate(1, args...), name), "%v names the damaged object", args)
	}
	must(os.RemoveAll(scratch))
	c.operate(0, "archive", "repair")
	c.expectWholeArchive()
}

// destroyAndRestore loses every replica under load, and restores to a position inside a segment, which is between two checkpoints.
// The record then forgets what the restore has undone. So every rule holds the new log against all the run's earlier calls.
func (c *cluster) destroyAndRestore() {
	defer c.recoverStuck()
	c.note(episode, "restore, with load %s", loadAverage())
	c.archive()
	c.operate(0, "backup")
	time.Sleep(2 * time.Second) // the rules on earlier notes look at the calls until now
	began := c.now()
	undoable := c.mark("kept").Position + 1
	c.keepSealing()
	time.Sleep(2 * time.Second)
	last := c.awaitArchive("later writes are archived", func(s archiveStatus) bool { return uint64(s.Through) > max(undoable, uint64(s.SnapshotPosition))+500 })
	oldID := c.endpoints[c.primary].standing().LogID
	c.kill(c.all()...)
	c.stop()
	c.running.Wait()
	for _, slot := range c.all() {
		must(os.RemoveAll(c.data(slot)))
		must(os.RemoveAll(c.file("watermark", slot)))
		c.damaged[slot] = false
		c.renew(slot)
	}

	target := c.betweenCheckpoints(max(undoable, uint64(last.SnapshotPosition)), uint64(last.Through))
	c.note(fault, "destroy every replica, and restore to position %d", target)
	founder := pick(c.members...)
	text := c.operate(0, "restore", c.data(founder), "--slot", fmt.Sprint(founder), "--from", "file://"+c.vault(), "--to", fmt.Sprint(target), "--accept-data-loss", "--replaces", oldID)
	c.observe("archive", true, strings.Contains(text, fmt.Sprintf("ends at position %d.", target)), "the restore ends where it was told to: %s", text)
	receipts := c.forgetAfter(target, began)
	c.Restored = c.now()
	c.start(c.all()...)
	c.operate(0, "init", "--timeout", "1m")
	c.settle()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for i := range 100 { // these must get their first receipts again
		c.persist(ctx, single(write, receipts[max(len(receipts)-1-i, 0)]), new(c.anywhere()))
		c.persist(ctx, single(write, pick(receipts...)), new(c.anywhere()))
	}
}

// betweenCheckpoints draws the position of an acknowledged transfer that is within a range, and ends no segment.
func (c *cluster) betweenCheckpoints(after, before uint64) uint64 {
	for _, i := range c.draw.Perm(len(c.Calls)) {
		if call := &c.Calls[i]; call.Kind == write && call.Answer == answered && call.Op.Debit != "" && after < call.Position && call.Position < before {
			if ends, _ := filepath.Glob(fmt.Sprintf("%s/*/segments/%020d-*", c.vault(), call.Position)); len(ends) == 0 {
				return call.Position
			}
		}
	}
	c.stuck("no transfer was acknowledged between positions %d and %d", after, before)
	return 0
}

// forgetAfter drops from the record what may rest on a position after the target, none of which was known before a time.
// The rule `phantom` then finds an undone write that is still in the log. It returns writes whose receipts must last.
// Those leave out the parties' writes, since a party's id is a new id to any other caller.
func (l *load) forgetAfter(target uint64, began time.Duration) (kept []Op) {
	l.Calls = slices.DeleteFunc(l.Calls, func(c Call) bool {
		mayHaveCommitted := (c.Kind == write || c.Kind == rival || c.Kind == conflict) && c.Answer == unknown && c.Error != pb.Reason_REASON_ID_CONFLICT.String()
		return c.End > began && !mayHaveCommitted && (c.Answer != answered || c.Position > target || c.Kind == page)
	})
	l.Statuses = slices.DeleteFunc(l.Statuses, func(s Status) bool { return s.End > began-2*time.Second })
	l.highest.Store(target)
	for i := range l.tails {
		t := &l.tails[i]
		t.Entries = slices.DeleteFunc(t.Entries, func(e Entry) bool { return e.Position > target })
		t.Digests, t.logID, t.span = t.Digests[:len(t.Entries)], "", nil
		if t.next > target && len(t.Entries) > 0 {
			t.next, t.digest = t.Entries[len(t.Entries)-1].Position+1, 0
		}
	}
	for _, c := range l.Calls {
		if c.Kind == write && c.Answer == answered && c.Op.Debit != "" && !isBank(c.Caller) {
			kept = append(kept, c.Op)
		}
	}
	return kept
}
