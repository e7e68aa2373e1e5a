package archived

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sort"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// These bound a cache to about 40 MB.
const (
	cachedReads     = 8192
	cachedReadBytes = 4096
	cachedRanges    = 8192
	rejectedLists   = 1024
)

// A Cache remembers names and small reads of one archive. Objects never change, so nothing in it goes stale
// but by a prune or a repair. A read that meets either clears the cache. It is safe for concurrent use.
type Cache struct {
	reads    *lru.Cache[readKey, []byte]
	rejected *lru.Cache[postings.Descriptor, struct{}]
	segments rangeCache[vsr.LogID]                                  // of the archive that has each
	lists    [postings.Levels - narrowestLevel]rangeCache[listName] // from the narrowest level on

	shared *Cache // the cache beneath an overlay, or nil
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	c := new(Cache)
	c.reads, _ = lru.New[readKey, []byte](cachedReads) // these fail only for a size below one
	c.rejected, _ = lru.New[postings.Descriptor, struct{}](rejectedLists)
	return c
}

// overlay returns a cache that reads through to c, and keeps additions to itself until they are committed.
func (c *Cache) overlay() *Cache {
	overlay := NewCache()
	overlay.shared = c
	return overlay
}

// commit passes an overlay's additions on. The overlay must be out of use.
func (c *Cache) commit() {
	for _, key := range c.reads.Keys() {
		data, _ := c.reads.Peek(key)
		c.shared.reads.Add(key, data)
	}
	for _, list := range c.rejected.Keys() {
		c.shared.rejected.Add(list, struct{}{})
	}
	c.shared.segments.add(c.segments.entries)
	for level := range c.lists {
		c.shared.lists[level].add(c.lists[level].entries)
	}
}

func (c *Cache) read(key readKey) ([]byte, bool) {
	if data, ok := c.reads.Get(key); ok || c.shared == nil {
		return data, ok
	}
	return c.shared.read(key)
}

func (c *Cache) segmentAt(p order.Position) (cachedSegment, bool) {
	if s, ok := c.segments.find(p); ok || c.shared == nil {
		return s, ok
	}
	return c.shared.segmentAt(p)
}

func (c *Cache) listAt(level int, p order.Position) (rangeEntry[listName], bool) {
	if list, ok := c.lists[level-narrowestLevel].find(p); ok || c.shared == nil {
		return list, ok
	}
	return c.shared.listAt(level, p)
}

func (c *Cache) isRejected(list postings.Descriptor) bool {
	return c.rejected.Contains(list) || c.shared != nil && c.shared.isRejected(list)
}

func (c *Cache) clear() {
	if c.shared != nil {
		c.shared.clear()
	}
	c.reads.Purge()
	c.segments.clear()
	for level := range c.lists {
		c.lists[level].clear()
	}
}

type readKey struct {
	name           string
	offset, length int64
}

// A cachingBucket serves small reads from a cache.
type cachingBucket struct {
	bucket.Bucket
	cache *Cache
}

func (b cachingBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	key := readKey{name, offset, length}
	data, ok := b.cache.read(key)
	if !ok {
		var err error
		if data, err = readRange(ctx, b.Bucket, name, offset, length); err != nil {
			return nil, err
		}
		if len(data) <= cachedReadBytes {
			b.cache.reads.Add(key, bytes.Clone(data))
		}
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// readRange returns fewer bytes if the object ends first.
func readRange(ctx context.Context, b bucket.Bucket, name string, offset, length int64) ([]byte, error) {
	body, err := b.Read(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, min(length, partBytes)+bytes.MinRead)) // the length may be only a bound
	_, err = data.ReadFrom(body)
	return data.Bytes(), err
}

// A rangeCache maps ranges that do not overlap to values. It starts afresh when it is full.
type rangeCache[T any] struct {
	mu      sync.Mutex
	entries []rangeEntry[T] // in order
}

type rangeEntry[T any] struct {
	postings.Range
	value T
}

type cachedSegment = rangeEntry[vsr.LogID]

func (c *rangeCache[T]) search(p order.Position) (i int, found bool) {
	i = sort.Search(len(c.entries), func(i int) bool { return c.entries[i].Last >= p })
	return i, i < len(c.entries) && c.entries[i].First <= p
}

func (c *rangeCache[T]) find(p order.Position) (entry rangeEntry[T], found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i, found := c.search(p); found {
		return c.entries[i], true
	}
	return entry, false
}

func (c *rangeCache[T]) add(entries []rangeEntry[T]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(entries) > 0 && len(c.entries) >= cachedRanges {
		c.entries = nil
	}
	for _, entry := range entries {
		if i, found := c.search(entry.First); !found {
			c.entries = slices.Insert(c.entries, i, entry)
		}
	}
}

func (c *rangeCache[T]) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = nil
}
