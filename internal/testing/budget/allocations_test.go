package budget

import (
	"runtime"
	"runtime/debug"
	"strings"
)

// The heap profiler records every allocation with its stack. So the rig's own can be left out, and the rest be told apart.

const module = "github.com/ledgerlog/ledgerlog/"

// A payer is the part of the system that an allocation is charged to.
type payer int

const (
	theRig payer = iota
	theClient
	theAPI
	thePrimary
	theFollowers
	payers
)

// onPrimary and onFollower only mark the stack.
//
//go:noinline
func onPrimary(turn func()) { turn() }

//go:noinline
func onFollower(turn func()) { turn() }

// payerOf goes outwards from an allocation. The first function of this module says whether it is the rig's.
// A shared package, such as ledger, allocates for its caller.
func payerOf(stack []uintptr) payer {
	inProduct := false
	for frames, more := runtime.CallersFrames(stack), len(stack) > 0; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		name, ours := strings.CutPrefix(frame.Function, module)
		switch {
		case !ours && strings.HasPrefix(name, "net.(*pipe"):
			return theRig
		case !ours:
		case !inProduct && strings.HasPrefix(name, "internal/testing/"):
			return theRig
		case strings.HasPrefix(name, "client"):
			return theClient
		case strings.HasPrefix(name, "internal/front/api."):
			return theAPI
		case strings.HasSuffix(name, ".onPrimary"):
			return thePrimary
		case strings.HasSuffix(name, ".onFollower"):
			return theFollowers
		default:
			inProduct = true
		}
	}
	if inProduct {
		return theFollowers // the stack was cut short, or is of a goroutine that a replica began
	}
	return theRig
}

type allocations [payers]struct{ objects, bytes int64 }

// allocatedSoFar adds up the heap profile.
func allocatedSoFar() (sum allocations) {
	runtime.GC() // publishes the profile
	runtime.GC() // and the second collection empties every sync.Pool
	var records []runtime.MemProfileRecord
	count, whole := runtime.MemProfile(nil, true)
	for !whole {
		records = make([]runtime.MemProfileRecord, count+100)
		count, whole = runtime.MemProfile(records, true)
	}
	for _, r := range records[:count] {
		charged := &sum[payerOf(r.Stack())]
		charged.objects += r.AllocObjects
		charged.bytes += r.AllocBytes
	}
	return sum
}

// allocatedBy returns what is allocated while a function runs.
func allocatedBy(run func()) allocations {
	runtime.MemProfileRate = 0
	before := allocatedSoFar()
	// A collection would empty the pools at a moment that depends on the rig's garbage.
	percent := debug.SetGCPercent(-1)
	runtime.MemProfileRate = 1
	run()
	runtime.MemProfileRate = 0
	debug.SetGCPercent(percent)
	sum := allocatedSoFar()
	for p := range sum {
		sum[p].objects -= before[p].objects
		sum[p].bytes -= before[p].bytes
	}
	return sum
}
