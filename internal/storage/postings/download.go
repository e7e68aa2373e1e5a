package postings

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A list has the same name and the same bytes on every replica, and about a tenth of the size of its records. So
// an index that lacks much, as after a rebuild, downloads lists from its peers and does not read those records.
// This file has the work on the disk. The owner moves the pieces, and makes sure that two peers have the same list.

const (
	// PieceBytes is the unit in which a list is downloaded. The last piece may be smaller.
	PieceBytes = piecePages * PageBytes
	piecePages = 64

	downloadSuffix = ".download"
)

// Pieces returns the number of a list's pieces.
func (d *Descriptor) Pieces() int { return int((d.Bytes() + PieceBytes - 1) / PieceBytes) }

// PieceSize returns the size of one piece, in bytes.
func (d *Descriptor) PieceSize(piece int) int {
	return int(min(d.Bytes()-int64(piece)*PieceBytes, PieceBytes))
}

// A Lack is what an index would download next. The zero Lack stands for nothing.
type Lack struct {
	Position  order.Position // that the list should cover
	RoomBytes int64          // the size of the largest list that the disk has room for
}

// Lack returns what the index lacked at its last step.
func (x *Index) Lack() Lack {
	if lack := x.lack.Load(); lack != nil && x.downloaded.Load() == nil {
		return *lack
	}
	return Lack{}
}

// noteLack runs at each step. Downloads begin once the lists lack as much as one of level 2, and go on while a whole one of level 1 may
// be missing. A narrower gap, as a short overload leaves on every replica, is soon filled from the records, and statements can scan it meanwhile.
func (x *Index) noteLack(limits Limits) {
	// Peers have files only for whole ranges of level 1.
	filed := Range{limits.Wanted.First, x.geometry.Around(limits.Wanted.Last+1, 1).First - 1}
	unlisted := x.Unlisted(filed)
	if len(x.found) > 0 || unlisted < x.geometry.Around(1, 1).Width() {
		x.farBehind = false
	} else if unlisted >= x.geometry.Around(1, 2).Width() {
		x.farBehind = true
	}
	var lack *Lack
	if x.farBehind && limits.Build && limits.RoomBytes > 0 && !x.peersDiffer {
		lack = &Lack{x.geometry.Around(x.newestMissingLeaf(filed).Last, 1).Last, limits.RoomBytes}
	}
	x.lack.Store(lack)
}

// Offer describes the list that a peer can download for a position, or returns the zero Descriptor.
func (x *Index) Offer(p order.Position) Descriptor {
	if l := x.Covering(p); l != nil && x.levelOf(l.Range) > 0 {
		return l.Descriptor
	}
	return Descriptor{}
}

// ReadPiece reads and verifies a piece for a peer. It returns [ErrDamaged] if the list is damaged or gone.
func (x *Index) ReadPiece(d Descriptor, piece int) ([]byte, error) {
	if x.Offer(d.Last) != d {
		return nil, ErrDamaged
	}
	list := x.listInFile(d, vfs.Direct)
	pages, err := list.readPages(piece*piecePages, d.PieceSize(piece)/PageBytes)
	if errors.Is(err, ErrDamaged) {
		x.Reject(list)
	}
	return pages, err
}

// A Download stores a peer's list in a temporary file, in pieces that may come in any order. Its methods
// allow one caller at a time, and it must end with Commit or Abort.
type Download struct {
	Descriptor
	index *Index
	file  vfs.File // nil before the first piece, and after the end
}

// Download begins to download a list, and does no I/O. An index has one download at a time, and makes no list of its own meanwhile for that range or an earlier one.
func (x *Index) Download(d Descriptor) *Download {
	download := &Download{Descriptor: d, index: x}
	x.download.Store(download)
	return download
}

func (d *Download) name() string { return d.String() + downloadSuffix }

// Write stores a piece, or returns [ErrDamaged] if the piece fails its checksums.
func (d *Download) Write(piece int, data []byte) error {
	aligned := vfs.Aligned(len(data))
	copy(aligned, data)
	received := List{Descriptor: d.Descriptor, Fetch: func(int64, int) ([]byte, error) { return aligned, nil }}
	if _, err := received.readPages(piece*piecePages, d.PieceSize(piece)/PageBytes); err != nil {
		return err
	}
	if err := d.create(); err != nil {
		return err
	}
	_, err := d.file.WriteAt(aligned, int64(piece)*PieceBytes)
	return err
}

func (d *Download) create() (err error) {
	if d.file == nil {
		d.file, err = d.index.create(d.name())
	}
	return err
}

// Commit follows the last piece. It leaves the list to the index's next step, which checks that the list is of this history.
func (d *Download) Commit() error {
	err := d.create() // a list without postings has no piece
	if err == nil {
		err = d.file.Sync()
	}
	if err != nil {
		d.Abort()
		return err
	}
	d.index.downloaded.Store(d)
	d.end()
	return nil
}

// Abort deletes what has been stored.
func (d *Download) Abort() {
	if d.file != nil {
		_ = d.index.fs.Remove(pathOf(d.name())) // or else the next process deletes the file
	}
	d.end()
}

func (d *Download) end() {
	if d.file != nil {
		_ = d.file.Close() // the file is synced or deleted
		d.file = nil
	}
	d.index.download.CompareAndSwap(d, nil)
	d.index.version.Add(1)
}

// adoptDownload uses the list that has been downloaded, or deletes it.
func (x *Index) adoptDownload(source Source, limits Limits) error {
	d := x.downloaded.Load()
	useful, foreign, err := x.judge(source, d.Descriptor, limits.Wanted)
	if err != nil {
		return err
	}
	defer x.downloaded.Store(nil)
	defer x.noteLack(limits)
	x.peersDiffer = x.peersDiffer || foreign
	if !useful {
		return unlessGone(x.fs.Remove(pathOf(d.name())))
	}
	if err := x.fs.Rename(pathOf(d.name()), pathOf(d.String())); err != nil {
		return unlessGone(err)
	}
	x.add(x.listInFile(d.Descriptor, vfs.Cached))
	return nil
}
