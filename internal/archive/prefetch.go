package archive

import (
	"bytes"
	"context"
)

// These bound a verification's readahead to 256 MiB.
const (
	prefetchedSegments = 16
	prefetchedBytes    = 16 << 20 // of each segment
)

// A prefetch downloads a segment's descriptor and then its blob, ahead of their use. It reads as a [BlobReader] does.
type prefetch struct {
	cancel context.CancelFunc

	described     chan struct{} // closed once segment and descriptorErr are set
	segment       Segment
	descriptorErr error

	chunks  chan []byte // verified; closed once blobErr is set
	blobErr error       // io.EOF if the blob is intact
	unread  []byte
}

func (a Archive) prefetch(ctx context.Context, r Range) *prefetch {
	p := &prefetch{described: make(chan struct{})}
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		p.segment, p.descriptorErr = a.Segment(ctx, r)
		p.chunks = make(chan []byte, prefetchedBytes/max(int(p.segment.Blob.ChunkBytes), 4096))
		close(p.described)
		if p.descriptorErr == nil {
			p.blobErr = p.download(ctx, a)
			close(p.chunks)
		}
	}()
	return p
}

func (p *prefetch) download(ctx context.Context, from Archive) error {
	r, err := from.OpenBlob(ctx, p.segment.Blob)
	if err != nil {
		return err
	}
	defer r.Close()
	for {
		chunk, err := r.NextChunk()
		if err != nil {
			return err
		}
		select {
		case p.chunks <- bytes.Clone(chunk):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *prefetch) descriptor() (Segment, error) {
	<-p.described
	return p.segment, p.descriptorErr
}

// Read may be called once descriptor has succeeded.
func (p *prefetch) Read(b []byte) (int, error) {
	if len(p.unread) == 0 {
		var more bool
		p.unread, more = <-p.chunks
		if !more {
			return 0, p.blobErr
		}
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
