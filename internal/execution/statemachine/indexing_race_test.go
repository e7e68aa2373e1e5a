package statemachine

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A slowReader lets other work run before each read.
type slowReader struct {
	io.Reader
	meanwhile func()
}

func (r slowReader) Read(p []byte) (int, error) {
	r.meanwhile()
	return r.Reader.Read(p)
}

// The copy has chosen a segment of a lost branch, at positions that the replica has yet to execute.
// The replica executes those positions before the segment's ids reach the index.
func TestNoIDOfACopiedBranchHidesWhatWasExecutedDuringItsIndexing(t *testing.T) {
	f := newFork(t)
	f.theirs.head.Age += time.Second
	f.pay(f.peer, &f.theirs, 2000, 200)
	applyAll(t, f.peer, f.theirs.next(vsr.KindCheckpoint, nil))
	execute := sync.OnceFunc(func() {
		f.pay(f.own, &f.ours, 100, 200)
		applyAll(t, f.own, f.ours.next(vsr.KindCheckpoint, nil))
	})

	target := f.peer.State().Checkpoint
	must(f.own.store.Blobs().Put(must(f.peer.store.Blobs().ReadAll(target.Manifest)), int(target.Manifest.ChunkBytes)))
	arrived := storage.InMemorySegments{}
	for _, ref := range must(f.own.BeginInstall(target)).Segments {
		contents := must(f.peer.store.Blobs().ReadAll(ref))
		must(f.own.store.Blobs().Put(contents, int(ref.ChunkBytes)))
		arrived[ref] = slowReader{bytes.NewReader(contents), execute}
	}
	must(f.own.store.IndexCopied(arrived))
	if f.own.Last() < f.peer.Last() {
		t.Fatal("the copy has read no segment")
	}

	f.own.store.AbortInstall()
	f.confirm()
	f.theirs = f.ours
	f.requireNoSecondPayment()
}
