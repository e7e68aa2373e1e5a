package memfs

import "slices"

// pageSize is a multiple of SectorSize, so no sector spans two pages.
const pageSize = 32 << 10

// A content is a file's bytes, stored in copy-on-write pages. So an append moves at most one page,
// and a write to a copy of the file copies only the pages that the write touches.
type content struct {
	size  int    // bytes
	pages []page // as many as cover size
}

// A page holds the start of its part of a file, and the rest of that part reads as zeros.
// No page holds a byte past the end of the file.
type page struct {
	bytes  []byte
	shared bool // another content refers to bytes, which must be copied before a write
}

// clone returns an independent copy.
func (c *content) clone() content {
	for i := range c.pages {
		c.pages[i].shared = true
	}
	return content{c.size, slices.Clone(c.pages)}
}

// resize cuts the content, or extends it with zeros.
func (c *content) resize(size int) {
	c.size, c.pages = size, resized(c.pages, (size+pageSize-1)/pageSize)
	if rest := size % pageSize; rest > 0 {
		last := &c.pages[len(c.pages)-1]
		last.bytes = last.bytes[:min(rest, len(last.bytes))]
	}
}

// read fills p from an offset, as far as the content reaches, and returns the number of bytes.
func (c *content) read(p []byte, offset int) int {
	p = p[:max(min(len(p), c.size-offset), 0)]
	for rest := p; len(rest) > 0; {
		held, from := c.pages[offset/pageSize].bytes, offset%pageSize
		part := rest[:min(len(rest), pageSize-from)]
		clear(part[copy(part, held[min(from, len(held)):]):])
		rest, offset = rest[len(part):], offset+len(part)
	}
	return len(p)
}

// slice returns a copy of the bytes in [from, to), as far as the content reaches.
func (c *content) slice(from, to int) []byte {
	p := make([]byte, max(min(to, c.size)-from, 0))
	c.read(p, from)
	return p
}

// write stores p at an offset. The content must already be long enough.
func (c *content) write(p []byte, offset int) {
	for len(p) > 0 {
		page, from := &c.pages[offset/pageSize], offset%pageSize
		to := min(from+len(p), pageSize)
		if page.shared || to > cap(page.bytes) {
			// Most files are small, so a file's first page grows by doubling.
			capacity := min(2*max(offset, len(page.bytes), to), pageSize)
			page.bytes, page.shared = append(make([]byte, 0, capacity), page.bytes...), false
		}
		page.bytes = resized(page.bytes, max(len(page.bytes), to))
		n := copy(page.bytes[from:to], p)
		p, offset = p[n:], offset+n
	}
}

// resized cuts s, or extends it with zero values.
func resized[T any](s []T, size int) []T {
	if size <= len(s) {
		return s[:size]
	}
	return append(s, make([]T, size-len(s))...)
}
