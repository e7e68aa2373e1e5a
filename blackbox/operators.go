package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has what an operator does by mistake, and as a last resort.

// emptied deletes the files of a running replica, or only those of its write-ahead log.
// The process must stop voting in the time that status is given to notice anything.
func (c *cluster) emptied(s []int) {
	const limit = 3 * time.Second
	slot, pattern := s[0], []string{"*", "wal/*"}[c.draw.IntN(2)]
	before := c.endpoints[slot].standing()
	c.lull.Store(true) // under load, the replica soon needs a file by its name, and notices for that reason alone
	c.mayForget(slot)
	c.expectDamage(slot)
	c.note(fault, "empty %s of running replica %d", pattern, slot)
	paths, _ := filepath.Glob(filepath.Join(c.data(slot), pattern)) // the pattern is valid
	for _, path := range paths {
		_ = os.RemoveAll(path) // the replica may be adding files
	}
	time.Sleep(limit)
	after := c.endpoints[slot].standing()
	c.lull.Store(false)
	c.observe("emptied", false, after.seated() && after.Incarnation == before.Incarnation, "replica %d still votes %v after its files %s were deleted", slot, limit, pattern)
	c.expect(prompt)
	c.kill(slot)
}

// threeBlank starts three members without their disks, as if those had failed to mount. The cluster must stall, and `init` must
// be refused, even if the three have a cluster file from before the others were added. Then the disks come back.
func (c *cluster) threeBlank(s []int) {
	blank, config := s[:3], c.config()
	if founders := []int{0, 1, 2}; slices.Equal(slices.Sorted(slices.Values(s))[:3], founders) && c.draw.IntN(3) > 0 {
		blank, config = founders, filepath.Join(c.root, "founders.toml")
		must(os.WriteFile(config, c.describe(founders), 0o600))
	}
	c.swappable = true
	c.kill(blank...)
	c.note(fault, "unmount the disks of %v, with %s", blank, filepath.Base(config))
	for _, slot := range blank {
		must(os.Rename(c.data(slot), c.data(slot)+".unmounted"))
		c.launch(slot, slot, config)
	}
	c.expectSilence()
	for range 5 {
		code, text := c.command(context.Background(), "init", "--new-ledger", "blackbox", "--config", config, "--timeout", "500ms")
		c.observe("init", false, code == 0 && strings.Contains(text, "Founded"), "init founded a new log while two members had the old one: %s", text)
	}
	c.note(light, "")
	c.end(blank...)
	for _, slot := range blank {
		must(errors.Join(os.RemoveAll(c.data(slot)), os.Rename(c.data(slot)+".unmounted", c.data(slot))))
	}
}

// otherLog gives commands that would change nothing, first with another log's id. With the right id they must
// succeed, which shows that the id was the reason for the refusal.
func (c *cluster) otherLog(s []int) {
	logID := c.endpoints[s[0]].standing().LogID
	for _, command := range []string{
		"balance " + c.run + "first",
		"status",
		"member list",
		fmt.Sprintf("member set %d --site %s", s[0], c.siteOf(s[0])),
		"certs revoked",
		fmt.Sprintf("set retention --size 0 --age %v --yes", c.retainAge),
		"set max-accounts 1000000",
		"set rebuild-max-rate 0",
	} {
		c.note(fault, "misdirect %s", command)
		code, _ := c.command(context.Background(), append(strings.Fields(command), "--log-id", strings.ReplaceAll(randomID(), "-", ""), "--timeout", "1s")...)
		c.observe("wrong-log", 1, code, "the exit code of %s, with another log's id", command)
		code, text := c.command(context.Background(), append(strings.Fields(command), "--log-id", logID)...)
		c.observe("wrong-log", 0, code, "the exit code of %s, with the right log's id: %s", command, text)
	}
}

// salvage follows the runbook for three lost disks. It ends the log, so it is played after the final logs have been read.
// The disk that survives is that of a deposed primary, whose last entry never committed.
func (c *cluster) salvage() {
	defer c.recoverStuck()
	defer func(calls int) { c.Calls = c.Calls[:calls] }(len(c.Calls)) // the final logs lack these calls, and a salvage may lose them
	c.settle()
	for c.damaged[c.primary] { // salvage may rightly refuse a damaged directory
		c.wipe(c.primary)
		c.settle()
	}
	survivor := c.primary
	c.note(episode, "%s of %d, with load %s", salvageEpisode, survivor, loadAverage())
	dir, oldID := c.data(survivor), c.endpoints[survivor].standing().LogID
	c.use(c.all()...)
	kept := c.mark("kept").Position
	c.awaitRecords(survivor, kept)

	c.split([]int{survivor}, c.others(survivor))
	c.attempt(single(write, opening(c.run+"never", 0)), viaGRPC, survivor)
	c.kill(survivor)
	c.use(c.others(survivor)...)
	c.mark("lost")
	old := c.awaitRecords(c.anywhere(), kept)
	without := "--without=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(upTo(slots)), "[]"), " ", ",")
	c.expectNoSalvage(dir, "while the cluster runs", "--accept-data-loss", "--replaces", oldID, without)

	c.kill(c.all()...)
	c.unlisten() // salvage rightly takes an open peer port for a running replica
	for _, slot := range c.others(survivor) {
		c.eraseDisk(slot)
	}
	copyDir(dir, c.data(twin))
	must(os.RemoveAll(filepath.Join(c.data(twin), "wal")))
	c.expectNoSalvage(c.data(twin), "of a directory without its write-ahead log", "--accept-data-loss", "--replaces", oldID, without)
	c.expectNoSalvage(dir, "without its flag", without)
	c.expectNoSalvage(dir, "that does not name the silent replicas", "--accept-data-loss", "--replaces", oldID)

	code, text := c.command(context.Background(), "salvage", dir, "--accept-data-loss", "--replaces", oldID, without, "--timeout", "1s")
	c.observe("salvage", 0, code, "the exit code of salvage: %s", text)
	must(c.listen())
	c.reset()
	c.mend()
	c.start(c.all()...)
	code, text = c.command(context.Background(), "init", "--timeout", "1m")
	c.observe("salvage", 0, code, "the exit code of init after a salvage: %s", text)
	if code == 0 {
		c.compareSalvaged(survivor, oldID, old)
	}
}

// expectNoSalvage runs a salvage that must leave the directory as it is.
func (c *cluster) expectNoSalvage(dir, how string, flags ...string) {
	before := digestOf(dir)
	_, text := c.command(context.Background(), append([]string{"salvage", dir, "--timeout", "1s"}, flags...)...)
	c.observe("salvage", false, digestOf(dir) != before, "a salvage %s changed the directory: %s", how, text)
}

// compareSalvaged compares the new log with the old log's last records, of which the survivor had served the first.
func (c *cluster) compareSalvaged(survivor int, oldID string, old []Entry) {
	c.mark("anew")
	ctx, cancel := context.WithTimeout(context.Background(), resumeLimit)
	defer cancel()
	_, err := c.endpoints[survivor].grpc.ReadLog(ctx, &pb.ReadLogRequest{LogId: oldID})
	c.observe("salvage", pb.Reason_REASON_WRONG_LOG, failureOf(err).GetReason(), "the answer to a reader of the old log")
	pong, _ := c.endpoints[survivor].streams[0].exchange(ctx, &pb.StreamRequest{Verb: pb.Verb_VERB_PING}) // with no answer, nothing is shared
	shared, salvaged := pong.GetHealth().GetPredecessorPosition(), c.awaitRecords(survivor, old[0].Position)
	c.observe("salvage", old[0], salvaged[0], "the last record that the salvaged disk had served")
	c.observe("salvage", true, shared > 0, "the cluster names the position through which the two logs are the same")
	beyond := func(e Entry) bool { return e.Position > shared }
	c.observe("salvage", slices.DeleteFunc(old, beyond), slices.DeleteFunc(salvaged, beyond), "the records through position %d, which the two logs are said to share", shared)
}

// awaitRecords reads an idle cluster's log at one replica, from a committed position to its end.
func (c *cluster) awaitRecords(at int, from uint64) (entries []Entry) {
	for began := c.now(); c.now() < began+resumeLimit; time.Sleep(pause) {
		ctx, cancel := context.WithTimeout(context.Background(), pagePatience)
		resp, err := c.endpoints[at].grpc.ReadLog(ctx, &pb.ReadLogRequest{From: from + uint64(len(entries)), Understands: understood})
		cancel()
		if err == nil && len(resp.Records) == 0 && len(entries) > 0 {
			return entries
		}
		for _, record := range resp.GetRecords() {
			entries = append(entries, entryOf(record))
		}
	}
	c.stuck("replica %d does not give its log from position %d", at, from)
	return nil
}

// digestOf hashes the names and contents of the files in a directory. A lock file is empty, and does not count.
func digestOf(dir string) string {
	hash := sha256.New()
	must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) > 0 {
			fmt.Fprintln(hash, path, len(data))
			hash.Write(data)
		}
		return err
	}))
	return string(hash.Sum(nil))
}
