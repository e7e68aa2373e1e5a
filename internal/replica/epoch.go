package replica

import "sync/atomic"

// A repairEpoch tells a reader of the store whether a repair of the state overlapped its read.
// Such a read may have seen the wrong state, or the earlier one that the repair rolled back to.
//
// It works as a sequence lock does. The number rises when a repair begins and again when it ends,
// so it is odd during a repair. Only the loop changes the number. Any goroutine may read it.
type repairEpoch struct{ number atomic.Uint64 }

// beginRepair has no effect if a repair is already under way.
func (e *repairEpoch) beginRepair() { e.number.Or(1) }

func (e *repairEpoch) endRepair() { e.number.Store((e.number.Load() | 1) + 1) }

// current returns the number for a reader to note before it reads.
func (e *repairEpoch) current() uint64 { return e.number.Load() }

// soundSince reports whether no repair has been under way since a reader noted a number.
func (e *repairEpoch) soundSince(noted uint64) bool { return noted%2 == 0 && e.current() == noted }
