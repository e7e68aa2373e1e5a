package bucket

import (
	"context"
	"io"
	"sync"
)

// A loan lends an upload's body to a goroutine that may outlive the request. Once the loan has ended, every use of the body fails.
type loan struct {
	mu    sync.Mutex
	ended bool
}

// end waits for any use that has begun.
func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

func during[T any](l *loan, use func() (T, error)) (none T, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return none, context.Canceled
	}
	return use()
}

type lentReader struct {
	loan   *loan
	reader io.Reader
}

func (r lentReader) Read(p []byte) (int, error) {
	return during(r.loan, func() (int, error) { return r.reader.Read(p) })
}

type lentBody struct {
	lentReader
	body Body
}

func (l *loan) of(body Body) Body { return lentBody{lentReader{l, body}, body} }

func (b lentBody) Seek(offset int64, whence int) (int64, error) {
	return during(b.loan, func() (int64, error) { return b.body.Seek(offset, whence) })
}

func (b lentBody) ReadAt(p []byte, offset int64) (int, error) {
	return during(b.loan, func() (int, error) { return b.body.ReadAt(p, offset) })
}
