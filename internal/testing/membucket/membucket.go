// Package membucket is a bucket in memory that fails on demand, for tests and the simulator.
package membucket

import (
	"bytes"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// A Bucket implements [bucket.Bucket]. The zero value is empty, and never fails.
type Bucket struct {
	// Fail, if set, is asked before each request, and again after a write, whose answer may be lost.
	Fail func(name string) error
	// Mangle, if set, may change what a write stores.
	Mangle func(name string, data []byte) []byte

	mu      sync.Mutex
	objects map[string][]byte
	written map[string]int // the number of the write that stored each object
	writes  int
}

func (b *Bucket) fail(name string) error {
	if b.Fail == nil {
		return nil
	}
	return b.Fail(name)
}

func (b *Bucket) Create(_ context.Context, name string, body bucket.Body, size int64) error {
	return b.store(name, body, size, false)
}

func (b *Bucket) Replace(_ context.Context, name string, body bucket.Body, size int64) error {
	return b.store(name, body, size, true)
}

func (b *Bucket) store(name string, body bucket.Body, size int64, overwrite bool) error {
	if err := b.fail(name); err != nil {
		return err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	if b.Mangle != nil {
		data = b.Mangle(name, data)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, exists := b.objects[name]; exists && !overwrite {
		return bucket.ErrExists
	}
	if b.objects == nil {
		b.objects, b.written = map[string][]byte{}, map[string]int{}
	}
	b.writes++
	b.objects[name], b.written[name] = data, b.writes
	return b.fail(name)
}

func (b *Bucket) Read(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := b.fail(name); err != nil {
		return nil, err
	}
	data := b.Object(name)
	if data == nil {
		return nil, bucket.ErrMissing
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), nil
}

func (b *Bucket) List(_ context.Context, dir, after string, limit int) (names []string, err error) {
	if err := b.fail(dir); err != nil {
		return nil, err
	}
	for _, name := range b.Names() {
		if base, within := strings.CutPrefix(name, strings.TrimPrefix(dir+"/", "/")); within && base > after && len(names) < limit {
			names = append(names, base)
		}
	}
	return names, nil
}

func (b *Bucket) Stamps(_ context.Context, dir string, names []string) ([]bucket.Stamp, error) {
	if err := b.fail(dir); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	stamps := make([]bucket.Stamp, len(names))
	for i, name := range names {
		name = path.Join(dir, name)
		if data, exists := b.objects[name]; exists {
			stamps[i] = bucket.Stamp{Size: int64(len(data)), Version: strconv.Itoa(b.written[name])}
		}
	}
	return stamps, nil
}

func (b *Bucket) Delete(_ context.Context, name string) error {
	if err := b.fail(name); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, name)
	return nil
}

// Names lists every object, in order.
func (b *Bucket) Names() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.objects))
}

// Object returns the stored bytes themselves, or nil. A test may corrupt them, which changes no stamp.
func (b *Bucket) Object(name string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.objects[name]
}
