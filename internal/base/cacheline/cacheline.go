// Package cacheline has the processor's prefetch instruction, which Go does not offer.
//
// An ordinary load can warm a line too, but it holds up the instructions behind it until the line arrives. A prefetch
// does not, so the miss overlaps with other work. journal/cheaper-execution.md has the measurements.
package cacheline

import "unsafe"

// An Address is only a hint. It keeps no memory alive, and prefetching a stale or zero Address does no harm.
type Address uintptr

// Of returns the address of p.
func Of[T any](p *T) Address { return Address(unsafe.Pointer(p)) }

// At returns the address of an element, without a check of its index.
func At[T any](s []T, i uint) Address {
	return Address(unsafe.Pointer(unsafe.SliceData(s))) + Address(i)*Address(unsafe.Sizeof(s[0]))
}
