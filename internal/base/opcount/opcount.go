// Package opcount counts the passes over operations, which no interface shows. The budgets in internal/testing/budget read
// the counts. A server never starts them, and then a call costs one predictable branch.
//
// A new decoder of operations must call [Parsed], and a new checksum of operations, entries or records must call [Checksummed].
package opcount

import "sync/atomic"

// Counts is the work that the whole process has done.
type Counts struct{ ParsedOps, ChecksummedBytes atomic.Int64 }

var current atomic.Pointer[Counts]

// Into directs all further counting to c. Nil stops the counting.
func Into(c *Counts) { current.Store(c) }

// Parsed notes that one operation is being decoded or skimmed.
func Parsed() {
	if c := current.Load(); c != nil {
		c.ParsedOps.Add(1)
	}
}

// Checksummed notes that some bytes are being checksummed or hashed.
func Checksummed(b []byte) {
	if c := current.Load(); c != nil {
		c.ChecksummedBytes.Add(int64(len(b)))
	}
}
