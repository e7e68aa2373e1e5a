//go:build !linux

package vfs

// Other systems go through the page cache, and use the standard library's Sync.
const directFlag = 0
