package archived

import (
	"bytes"
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// An upload is a merge into the bucket. It stores only bytes that have passed the merge's audit, so any
// number of builders write the same parts, and a stored part that differs is damaged.
//
// The audit ends with the last page, and a list may not fit in memory. So the merge runs twice.
// The first run only notes the hash of each part, and the second stores the parts that match.
type upload struct {
	postings.Producer
	level int

	hashes  []uint64 // of the first run's parts
	audited bool     // the first run has ended

	merged bool   // this run has given its last pages
	pages  []byte // of this run, that are in no part yet
	parts  int    // of this run so far
}

func newUpload(inputs []*postings.List, level int) *upload {
	return &upload{Producer: postings.NewMerge(inputs), level: level}
}

// step takes the next part, and after the last part stores the descriptor.
func (u *upload) step(ctx context.Context, a archive.Archive) (done bool, err error) {
	if len(u.pages) == 0 && !u.merged {
		if u.pages, u.merged, err = u.Next(partBytes); err != nil {
			return false, err
		}
	}
	part := u.pages[:min(len(u.pages), partBytes)]
	switch {
	case len(part) == 0 && !u.merged:
		return false, nil
	case len(part) == 0 && u.audited:
		return true, store(ctx, a.Bucket, a.Dir(levelDir(u.level))+"/"+u.Descriptor().String(), []byte("\n"))
	case len(part) == 0:
		u.Rewind()
		u.audited, u.merged, u.parts = true, false, 0
		return false, nil
	case !u.audited:
		u.hashes = append(u.hashes, xxh3.Hash(part))
	case u.parts == len(u.hashes) || xxh3.Hash(part) != u.hashes[u.parts]:
		err = postings.ErrCorrupted
	default:
		err = store(ctx, a.Bucket, partName(a, u.Descriptor(), int64(u.parts)), part)
	}
	if err == nil {
		u.pages, u.parts = u.pages[len(part):], u.parts+1
	}
	return false, err
}

// store makes an object have some bytes, whether it is new or damaged, and reads the object back.
func store(ctx context.Context, b bucket.Bucket, name string, data []byte) error {
	for _, write := range [...]func(context.Context, string, bucket.Body, int64) error{b.Create, b.Replace} {
		if err := write(ctx, name, bytes.NewReader(data), int64(len(data))); err != nil && !errors.Is(err, bucket.ErrExists) {
			return err
		}
		if stored, err := readRange(ctx, b, name, 0, int64(len(data))); err != nil || bytes.Equal(stored, data) {
			return err
		}
	}
	return &archive.ObjectError{Name: name, Err: archive.ErrDamaged}
}
