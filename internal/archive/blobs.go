package archive

import (
	"context"
	"io"
	"path"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// BlobName returns the name of a blob's object.
func (a Archive) BlobName(ref blob.Ref) string {
	return a.Dir(blobsDir) + "/" + a.blobPrefix + path.Base(ref.Path())
}

// objectBytes returns the size of a blob's object. The table comes first, so that one request yields verified chunks.
func objectBytes(ref blob.Ref) int64 { return int64(ref.TableBytes()) + ref.Size }

// File returns a reader of an archived segment. Each read makes two ranged requests, and verifies the blocks that it uses.
func (a Archive) File(ctx context.Context, s Segment) segment.File {
	return s.Listing().File(Archive{Bucket: a.Bucket, Log: s.Log}.Source(ctx))
}

// Source returns the archive's blobs as a source of ranges, which it does not verify.
func (a Archive) Source(ctx context.Context) checkpoint.Source { return source{ctx, a} }

type source struct {
	ctx     context.Context
	archive Archive
}

func (s source) ReadAt(ref blob.Ref, b []byte, offset int64) error {
	return s.archive.readRange(s.ctx, ref, b, int64(ref.TableBytes())+offset)
}

// ReadPiece returns one chunk of a blob, or its table if the number is negative. It does not verify them.
func (a Archive) ReadPiece(ctx context.Context, ref blob.Ref, chunk int) ([]byte, error) {
	offset, length := int64(0), ref.TableBytes()
	if chunk >= 0 {
		offset, length = ref.Chunk(chunk)
		offset += int64(ref.TableBytes())
	}
	piece := vfs.Aligned(length)
	return piece, a.readRange(ctx, ref, piece, offset)
}

func (a Archive) readRange(ctx context.Context, ref blob.Ref, b []byte, offset int64) error {
	if len(b) == 0 {
		return nil
	}
	body, err := a.Bucket.Read(ctx, a.BlobName(ref), offset, int64(len(b)))
	if err == nil {
		defer body.Close()
		err = fill(b, body)
	}
	return naming(a.BlobName(ref), err)
}

// fill is [io.ReadFull] that tells an object that is too short, which is damage, from a connection that broke.
func fill(b []byte, body io.Reader) error {
	for len(b) > 0 {
		n, err := body.Read(b)
		b = b[n:]
		if len(b) > 0 && err == io.EOF {
			return ErrDamaged
		} else if len(b) > 0 && err != nil {
			return err
		}
	}
	return nil
}

// A BlobReader streams a blob from one request, and returns only bytes that match the blob's name.
type BlobReader struct {
	Table blob.Table

	name   string
	ref    blob.Ref
	body   io.ReadCloser
	next   int    // the number of the next chunk
	buffer []byte // for one chunk
	unread []byte // the part of buffer that Read has not returned yet
	err    error  // the first failure, which every later read repeats
}

// OpenBlob begins to read a whole blob.
func (a Archive) OpenBlob(ctx context.Context, ref blob.Ref) (*BlobReader, error) {
	r := &BlobReader{Table: make(blob.Table, ref.TableBytes()), name: a.BlobName(ref), ref: ref}
	var err error
	if r.body, err = a.Bucket.Read(ctx, r.name, 0, objectBytes(ref)); err != nil {
		return nil, naming(r.name, err)
	}
	if err = fill(r.Table, r.body); err == nil && !r.Table.Describes(ref) {
		err = ErrDamaged
	}
	if err != nil {
		r.Close()
		return nil, naming(r.name, err)
	}
	r.buffer = vfs.Aligned(int(min(ref.Size, int64(ref.ChunkBytes))))
	return r, nil
}

// NextChunk returns the next chunk, which is valid until the next call, or [io.EOF].
func (r *BlobReader) NextChunk() ([]byte, error) {
	if r.next == r.ref.Chunks() {
		return nil, io.EOF
	}
	_, length := r.ref.Chunk(r.next)
	chunk := r.buffer[:length]
	if r.err == nil {
		r.err = fill(chunk, r.body)
	}
	if r.err == nil && !r.Table.Verifies(r.next, chunk) {
		r.err = ErrDamaged
	}
	if r.err != nil {
		return nil, naming(r.name, r.err)
	}
	r.next++
	return chunk, nil
}

func (r *BlobReader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 {
		r.unread, err = r.NextChunk()
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, err
}

// Close ends the request.
func (r *BlobReader) Close() { _ = r.body.Close() }

// ReadBlob returns a whole blob, verified.
func (a Archive) ReadBlob(ctx context.Context, ref blob.Ref) ([]byte, error) {
	r, err := a.OpenBlob(ctx, ref)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data := make([]byte, ref.Size)
	return data, fill(data, r)
}

// Manifest reads a snapshot's manifest.
func (a Archive) Manifest(ctx context.Context, s Snapshot) (*checkpoint.Manifest, error) {
	data, err := a.ReadBlob(ctx, s.Manifest)
	if err != nil {
		return nil, err
	}
	manifest, err := checkpoint.Decode(data)
	return manifest, naming(a.BlobName(s.Manifest), err)
}
