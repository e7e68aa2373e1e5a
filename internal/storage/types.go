package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

var (
	// ErrDamaged says that the answer lies in data that is rotten or missing.
	// [Store.Damaged] lists it, and the call will work once it is repaired.
	ErrDamaged = errors.New("stored data is damaged and awaits repair from a peer: ask another replica, or try again")
	// ErrBusy says that the id index is being rebuilt, so absence can't be proved.
	ErrBusy = errors.New("the id index is being rebuilt: ask another replica, or try again")
)

// An ExpiredError says that retention has removed the position that was asked for.
type ExpiredError struct {
	Oldest ledger.Position // the first that is still retained
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("that position has expired: the oldest retained position is %d", e.Oldest)
}

// A Checkpoint names the whole state after one entry. Every replica that
// executes that entry makes the very same one. The zero Checkpoint is the empty log.
type Checkpoint struct {
	Base     vsr.Base
	Manifest blob.Ref // lists everything else
	Bytes    int64    // of its state and its segments together
}

// Append encodes c.
func (c Checkpoint) Append(b []byte) []byte {
	b = wire.AppendBool(b, c != Checkpoint{})
	if c == (Checkpoint{}) {
		return b
	}
	return binary.AppendVarint(c.Manifest.Append(c.Base.Append(b)), c.Bytes)
}

// ReadCheckpoint decodes what [Checkpoint.Append] wrote.
func ReadCheckpoint(r *wire.Reader) Checkpoint {
	if !r.Bool() {
		return Checkpoint{}
	}
	c := Checkpoint{Base: vsr.ReadBase(r), Manifest: blob.ReadRef(r), Bytes: r.Varint()}
	r.Require(c.Bytes >= 0)
	return c
}

// A Plan lists the blobs that make up a checkpoint, besides its manifest.
type Plan struct {
	Segments []blob.Ref // newest first
	State    []blob.Ref
	Shared   []blob.Ref      // of the state, what later checkpoints will share
	Oldest   ledger.Position // the first that it retains
}

// State is a store's condition at one moment.
type State struct {
	Applied  vsr.Base        // the last entry executed
	Position ledger.Position // the last one assigned; 0 if none
	Oldest   ledger.Position // the first one retained; Position+1 if none
	// Hash covers every operation and outcome up to Applied. Two replicas that
	// differ in it at one entry have diverged.
	Hash            uint64
	Settings        Settings
	Accounts        int64
	RetainedBytes   int64
	Checkpoint      Checkpoint // the newest that is confirmed and durable
	Written         Checkpoint // the newest, whether confirmed or not
	Checkpointing   bool       // a later one is being written
	SinceCheckpoint int64      // bytes of entries executed since the latest began
	CheckpointBegun vsr.Index  // the entry of the latest, even if none of it is written yet
	FlushDue        bool       // Flush has work
	CollectDue      bool       // and its next step only deletes files
	CompactDue      bool       // Compact has work
	Damaged         int        // blobs that await repair
	Corruption      error      // set once memory has failed a checksum, until [Store.RollBack]
}
