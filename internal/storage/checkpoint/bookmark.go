package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	iofs "io/fs"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Bookmark records how far a replica had executed, at some entry between two checkpoints. It holds
// no rows of the state, which follow from the checkpoint and the records since. So a bookmark is
// cheap however large the state is.
//
// A bookmark is local, and only a hint: executing the log gives all that it holds.
type Bookmark struct {
	From blob.Ref // the checkpoint's manifest; zero before the first
	// Manifest lists only the segments since that checkpoint, and no parts.
	Manifest      Manifest
	CheckpointAge time.Duration // the log's age at that checkpoint
	EntryBytes    int64         // of the entries since that checkpoint
	Open          OpenSegment
	// Settled is an entry, no later than the bookmark's, through which every member had stored and executed the log. It may be zero.
	// A start need not read the log before that entry.
	Settled vsr.Base

	Slot int // which of the two files it is in
}

// An OpenSegment describes the segment that was still open at a bookmark's entry.
type OpenSegment struct {
	Count   int           // of its records
	LastAge time.Duration // the log's age at the last of them
	Stored  int64         // how many of its bytes are in its draft, or in Ended
	Ended   blob.Ref      // the blob that the draft was about to be renamed to, or zero
	Rest    []byte        // the other bytes, with a checksum for the last block
}

// Bookmarks are written to two files in turn. So the previous bookmark is still there if the newest
// is torn, or is ahead of this disk's log.
var bookmarkFiles = [...]string{Dir + "/bookmark-0", Dir + "/bookmark-1"}

// End returns the position after the last one assigned.
func (b *Bookmark) End() order.Position { return b.Manifest.End() + order.Position(b.Open.Count) }

func (b *Bookmark) encode() []byte {
	out := wire.AppendBytes(b.From.Append(make([]byte, 8, 512+len(b.Open.Rest))), b.Manifest.Encode())
	for _, field := range [...]int64{int64(b.CheckpointAge), b.EntryBytes, int64(b.Open.Count), int64(b.Open.LastAge), b.Open.Stored} {
		out = binary.AppendVarint(out, field)
	}
	out = wire.AppendBytes(b.Open.Ended.Append(out), b.Open.Rest)
	if b.Settled.Index > 0 {
		out = b.Settled.Append(out)
	}
	binary.LittleEndian.PutUint64(out, xxh3.Hash(out[8:]))
	return out
}

func decodeBookmark(data []byte) (b *Bookmark, ok bool) {
	r := wire.NewReader(data)
	if sum := r.Uint64(); r.Err() != nil || sum != xxh3.Hash(data[8:]) {
		return nil, false
	}
	b = &Bookmark{From: blob.ReadRef(r)}
	manifest, err := Decode(r.Bytes())
	if err != nil {
		return nil, false
	}
	b.Manifest, b.CheckpointAge, b.EntryBytes = *manifest, time.Duration(r.Varint()), r.Varint()
	b.Open = OpenSegment{Count: int(r.Varint()), LastAge: time.Duration(r.Varint()), Stored: r.Varint(), Ended: blob.ReadRef(r), Rest: r.Bytes()}
	if r.Len() > 0 {
		b.Settled = vsr.ReadBase(r)
	}
	r.Require(b.Open.Count >= 0 && b.Open.Count <= math.MaxInt32 && b.Open.Stored >= 0)
	return b, r.Finish() == nil
}

// WriteAfter durably stores b in the file that does not hold last, which may be nil.
func (b *Bookmark) WriteAfter(last *Bookmark, fs vfs.FS) error {
	b.Slot = 0
	if last != nil {
		b.Slot = 1 - last.Slot
	}
	file, err := fs.Create(bookmarkFiles[b.Slot], vfs.Cached)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(b.encode(), 0); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.SyncDir(Dir)
}

// Bookmarks returns the intact bookmarks on a disk, newest first.
func Bookmarks(fs vfs.FS, repairs *repair.Recorder) (found []*Bookmark, err error) {
	for slot, name := range bookmarkFiles {
		data, err := vfs.ReadFile(fs, name)
		if err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return nil, err
		}
		if b, ok := decodeBookmark(data); ok {
			b.Slot = slot
			found = append(found, b)
		} else if len(data) > 0 {
			repairs.Record(name, "ignored a torn or damaged bookmark, which the log makes again")
		}
	}
	slices.SortFunc(found, func(a, b *Bookmark) int {
		return cmp.Or(cmp.Compare(b.Manifest.Base.Index, a.Manifest.Base.Index), cmp.Compare(b.Open.Ended.Size, a.Open.Ended.Size))
	})
	return found, nil
}

// DropBookmarks deletes both bookmarks. It does not sync, so a crash may bring them back.
func DropBookmarks(fs vfs.FS) error {
	for _, name := range bookmarkFiles {
		if err := fs.Remove(name); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return err
		}
	}
	return nil
}
