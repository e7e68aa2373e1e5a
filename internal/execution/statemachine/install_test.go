package statemachine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A fork is a replica and a peer that share a confirmed checkpoint. Each may go on along a branch of its own.
type fork struct {
	t             *testing.T
	disk          *memfs.FS
	own, peer     *Machine
	ours, theirs  chain
	sharedEntries []*vsr.Entry
}

func newFork(t *testing.T) *fork {
	f := &fork{t: t, disk: memfs.New(), peer: open(t, memfs.New(), tiny)}
	f.own = open(t, f.disk, confirming())
	log := &f.ours
	f.sharedEntries = []*vsr.Entry{log.next(vsr.KindFounding, smallSegments()), log.operations(opening(0), opening(1)), log.next(vsr.KindCheckpoint, nil)}
	applyAll(t, f.peer, f.sharedEntries...)
	applyAll(t, f.own, f.sharedEntries...)
	f.confirm()
	f.theirs = f.ours
	return f
}

func (f *fork) confirm() {
	f.own.Confirm(f.ours.head.Index)
	settle(f.t, f.own)
}

func (f *fork) restart() {
	f.disk = f.disk.Clone()
	f.own = open(f.t, f.disk, confirming())
}

// pay executes count transfers, with ids from first on, in an entry each.
func (f *fork) pay(s *Machine, log *chain, first, count uint64) {
	for n := range count {
		applyAll(f.t, s, log.operations(transfer(first+n, 0, 1)))
	}
}

// finishPeer gives the peer the transfers 100 to 299, and a checkpoint.
func (f *fork) finishPeer() {
	f.pay(f.peer, &f.theirs, 100, 200)
	applyAll(f.t, f.peer, f.theirs.next(vsr.KindCheckpoint, nil))
}

func (f *fork) copyFrom(donor *Machine) error { return copyCheckpoint(f.t, donor, f.own) }

// copyCheckpoint begins to install a donor's checkpoint, and copies and indexes all of it.
func copyCheckpoint(t tester, donor, to *Machine) error {
	target := donor.State().Checkpoint
	must(to.store.Blobs().Put(must(donor.store.Blobs().ReadAll(target.Manifest)), int(target.Manifest.ChunkBytes)))
	plan, err := to.BeginInstall(target)
	if err != nil {
		return err
	}
	for _, ref := range append(plan.Segments, plan.State...) {
		must(to.store.Blobs().Put(must(donor.store.Blobs().ReadAll(ref)), int(ref.ChunkBytes)))
	}
	for must(to.store.IndexCopied(nil)) > 0 {
		settle(t, to)
	}
	return nil
}

func (f *fork) install() error {
	if err := f.copyFrom(f.peer); err != nil {
		return err
	}
	return f.own.Install(f.peer.State().Checkpoint)
}

// requireNoSecondPayment requires that the replica finds each of the peer's transfers, also after a restart.
func (f *fork) requireNoSecondPayment() {
	f.t.Helper()
	var retries []ledger.Op
	for n := range uint64(200) {
		retries = append(retries, transfer(299-n, 0, 1)) // in their first order they would be found without the index
	}
	e := f.theirs.operations(retries...)
	for range 2 {
		settle(f.t, f.own)
		for i, receipt := range applyAll(f.t, f.own, e) {
			if !receipt.Duplicate {
				f.t.Fatalf("transfer %v was paid again at position %d", retries[i].ID, receipt.Position)
			}
		}
		f.restart()
	}
}

func TestAnIndexThatWasCopiedInFromAnotherHistoryIsNotBelieved(t *testing.T) {
	f, other := newFork(t), newFork(t)
	for first, each := range map[uint64]*fork{100: f, 1000: other} {
		each.pay(each.own, &each.ours, first, 200)
		applyAll(t, each.own, each.ours.next(vsr.KindCheckpoint, nil))
		each.confirm()
	}
	f.disk = f.disk.Clone()
	for _, name := range must(f.disk.List("index")) {
		must(0, f.disk.Remove("index/"+name))
	}
	for _, name := range must(other.disk.List("index")) {
		must(0, vfs.WriteFileAtomic(f.disk, "index/"+name, must(vfs.ReadFile(other.disk, "index/"+name))))
	}
	f.restart()
	f.theirs = f.ours
	f.requireNoSecondPayment()
}

// A replica that has gone wrong has other ids than its peers at the same positions, in entries of the same times.
func TestNoIDOfAnotherHistoryOutlivesAnInstall(t *testing.T) {
	goWrong := func(f *fork) { f.pay(f.own, &f.ours, 1000, 100) }
	copyOther := func(f *fork) {
		other, log := open(f.t, memfs.New(), tiny), f.ours
		applyAll(f.t, other, f.sharedEntries...)
		f.pay(other, &log, 2000, 100)
		applyAll(f.t, other, log.next(vsr.KindCheckpoint, nil))
		check(f.t, f.copyFrom(other))
	}
	copyPeer := func(f *fork) { check(f.t, f.copyFrom(f.peer)) }
	abort := func(f *fork) { f.own.store.AbortInstall(); settle(f.t, f.own) }
	loseCheckpoints := func(f *fork) {
		for _, name := range must(f.disk.List("checkpoints")) {
			check(f.t, f.disk.Remove("checkpoints/"+name))
		}
	}
	restart := (*fork).restart
	for name, steps := range map[string][]func(*fork){
		"wrong execution":                         {goWrong},
		"wrong execution, restart":                {goWrong, restart},
		"wrong execution, restart during a copy":  {goWrong, copyPeer, restart},
		"wrong execution during a copy":           {copyPeer, goWrong},
		"wrong execution during a copy, restart":  {copyPeer, goWrong, restart},
		"wrong execution, restart, no checkpoint": {goWrong, loseCheckpoints, restart},
		"another target":                          {copyOther},
		"another target, restart":                 {copyOther, restart},
		"another target, abandoned":               {copyOther, abort},
		"another target, abandoned, restart":      {copyOther, abort, restart},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			f.finishPeer()
			for _, step := range steps {
				step(f)
			}
			check(t, f.install())
			f.requireNoSecondPayment()
		})
	}
}

// The replica copies from a donor on a lost branch, while it follows the cluster's log through the same positions.
func TestNoIDOfACopiedBranchHidesTheReplicasOwn(t *testing.T) {
	for _, paidBefore := range []uint64{0, 50, 200} {
		t.Run(fmt.Sprint(paidBefore, " payments before the copy"), func(t *testing.T) {
			f := newFork(t)
			f.theirs.head.Age += time.Second
			f.pay(f.peer, &f.theirs, 2000, 300)
			applyAll(t, f.peer, f.theirs.next(vsr.KindCheckpoint, nil))

			f.pay(f.own, &f.ours, 100, paidBefore)
			applyAll(t, f.own, f.ours.next(vsr.KindCheckpoint, nil))
			check(t, f.copyFrom(f.peer))
			f.own.store.AbortInstall()
			f.pay(f.own, &f.ours, 100+paidBefore, 200-paidBefore)
			applyAll(t, f.own, f.ours.next(vsr.KindCheckpoint, nil))
			f.confirm()
			f.theirs = f.ours
			f.requireNoSecondPayment()
		})
	}
}

func TestARestartDuringACopyKeepsWhatWasIndexed(t *testing.T) {
	f := newFork(t)
	f.finishPeer()
	check(t, f.copyFrom(f.peer))
	f.restart()
	if waiting := must(f.own.store.IndexCopied(nil)); waiting > 1 || !f.own.store.Index().Covers(1, uint64(f.peer.Last())) {
		t.Errorf("the index has lost the copied ids, and %d segments wait", waiting)
	}
}

// A cold start that loses writes forks the log. The replica that returns has the only copy of those writes.
func TestAnInstallRefusesToReplaceCommittedHistory(t *testing.T) {
	for name, checkpointed := range map[string]bool{"in a checkpoint": true, "after the checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			f.pay(f.own, &f.ours, 1000, 20)
			if checkpointed {
				applyAll(t, f.own, f.ours.next(vsr.KindCheckpoint, nil))
				f.confirm()
			}
			f.theirs.head.Time += 1e9 + 1
			f.finishPeer()
			if err := f.install(); !errors.Is(err, storage.ErrReplaced) {
				t.Fatalf("the install returned %v", err)
			}
			if found, _, err := f.own.Lookup([]ledger.ID{numbered(1019)}); err != nil || found[0] == nil {
				t.Errorf("a look-up of the last lost write gave %v, %v", found, err)
			}
		})
	}
}

func TestAnInstallLoadsNoAccountsBesideTheOldOnes(t *testing.T) {
	entries := payments(&chain{}, small, 60)
	options := tiny
	options.Thresholds.PartRows = 1
	donor := open(t, memfs.New(), options)
	applyAll(t, donor, entries...)

	var own *Machine
	loads := 0
	options.Probe = func(name string) {
		if strings.HasPrefix(name, "store: accounts loaded") {
			loads++
			if held := own.state.accounts.Directory().Len(); held > 0 {
				t.Errorf("%s, while the machine held %d others", name, held)
			}
			if found, next, err := own.RecordsOf(ledger.Selection{Viewer: 1}, 3, 9, 1<<20); err == nil {
				t.Errorf("without accounts, a party's scan gives %d records before position %d", len(found), next)
			}
		}
	}
	own = open(t, memfs.New(), options)
	applyAll(t, own, entries[:20]...)
	check(t, copyCheckpoint(t, donor, own))
	check(t, own.Install(donor.State().Checkpoint))
	if loads == 0 || own.state.accounts.Directory().Len() != 2 {
		t.Errorf("after %d loads the machine has %d accounts", loads, own.state.accounts.Directory().Len())
	}
}
