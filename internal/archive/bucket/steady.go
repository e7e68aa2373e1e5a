package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
)

// ErrVanished reports an object that a [Steady] bucket has shown, and now lacks. It is no [ErrMissing].
var ErrVanished = errors.New("the object was there a moment ago, and is gone: if no pruning is running, the bucket is failing; try again")

// Steady returns a bucket with monotonic reads: whatever it has listed or read, it never afterwards calls absent, but fails with [ErrVanished].
// It is for one command that only reads, and that draws conclusions from absence. It remembers every name.
func Steady(b Bucket) Bucket { return &steady{Bucket: b, seen: map[string]map[string]bool{}} }

type steady struct {
	Bucket
	mu   sync.Mutex
	seen map[string]map[string]bool // by directory, the names within it
}

func (b *steady) see(dir string, names ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.seen[dir] == nil {
		b.seen[dir] = map[string]bool{}
	}
	for _, name := range names {
		b.seen[dir][name] = true
	}
}

func (b *steady) hasSeen(dir, name string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.seen[dir][name]
}

func (b *steady) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	dir, base := path.Dir(name), path.Base(name)
	body, err := b.Bucket.Read(ctx, name, offset, length)
	if err == nil {
		b.see(dir, base)
	} else if errors.Is(err, ErrMissing) && b.hasSeen(dir, base) {
		err = ErrVanished
	}
	return body, err
}

func (b *steady) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	expected := b.seenAfter(dir, after)
	names, err := b.Bucket.List(ctx, dir, after, limit)
	if err != nil || dir == "" { // the root's listing may show paths, which are no names
		return names, err
	}
	b.see(dir, names...)
	for _, name := range names {
		delete(expected, name)
	}
	for name := range expected {
		if len(names) < limit || len(names) > 0 && name < names[len(names)-1] {
			return nil, fmt.Errorf("%s: %w", path.Join(dir, name), ErrVanished)
		}
	}
	return names, nil
}

func (b *steady) seenAfter(dir, after string) map[string]bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	later := map[string]bool{}
	for name := range b.seen[dir] {
		if name > after {
			later[name] = true
		}
	}
	return later
}
