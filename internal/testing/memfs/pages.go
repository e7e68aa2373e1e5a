package memfs

import (
	"bytes"
	"slices"
)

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

// held is like slice, but leaves out the zeros at the end that no page holds.
func (c *content) held(from, to int) []byte {
	for to = min(to, c.size); to > from; {
		start := (to - 1) / pageSize * pageSize
		if held := len(c.pages[start/pageSize].bytes); held > 0 {
			to = min(to, start+held)
			break
		}
		to = start
	}
	return c.slice(from, to)
}

var zeros [pageSize]byte

// write stores p at an offset. The content must already be long enough.
func (c *content) write(p []byte, offset int) {
	for len(p) > 0 {
		page, from := &c.pages[offset/pageSize], offset%pageSize
		n := min(len(p), pageSize-from)
		// A log fills its files with zeros before it uses them.
		if from < len(page.bytes) || !bytes.Equal(p[:n], zeros[:n]) {
			page.write(p[:n], from, offset)
		}
		p, offset = p[n:], offset+n
	}
}

// write stores b at an offset in the page, which is fileOffset in its file.
func (p *page) write(b []byte, from, fileOffset int) {
	if len(b) == pageSize && (p.shared || cap(p.bytes) < pageSize) {
		*p = page{bytes: bytes.Clone(b)} // which clears no memory first
		return
	}
	if to := from + len(b); p.shared || to > cap(p.bytes) {
		// Most files are small, so a file's first page grows by doubling.
		capacity := min(2*max(fileOffset, len(p.bytes), to), pageSize)
		*p = page{bytes: append(make([]byte, 0, capacity), p.bytes...)}
	}
	p.bytes = resized(p.bytes, max(len(p.bytes), from))
	p.bytes = append(p.bytes, b[copy(p.bytes[from:], b):]...)
}

// resized cuts s, or extends it with zero values.
func resized[T any](s []T, size int) []T {
	if size <= len(s) {
		return s[:size]
	}
	return append(s, make([]T, size-len(s))...)
}
