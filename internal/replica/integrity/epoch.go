package integrity

import "sync/atomic"

// An Epoch tells a reader of the store whether a repair of the state overlapped its read.
// Such a read may have seen the wrong state, or the earlier one that the repair rolled back to.
//
// It works as a sequence lock does. The number rises when a repair begins and again when it ends,
// so it is odd during a repair. Only the loop changes the number. Any goroutine may read it.
type Epoch struct{ number atomic.Uint64 }

// beginRepair has no effect if a repair is already under way.
func (e *Epoch) beginRepair() { e.number.Or(1) }

func (e *Epoch) endRepair() { e.number.Store((e.number.Load() | 1) + 1) }

// Current returns the number for a reader to note before it reads.
func (e *Epoch) Current() uint64 { return e.number.Load() }

// SoundSince reports whether no repair has been under way since a reader noted a number.
func (e *Epoch) SoundSince(noted uint64) bool { return noted%2 == 0 && e.Current() == noted }
