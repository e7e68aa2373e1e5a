package node

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A lower weight would let a full machine starve the job, and could not be raised again without privilege.
func TestAnIdleJobKeepsItsWeightAndLeavesItsThreadAsItWas(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	read := func() unix.SchedAttr {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Skip(err)
		}
		return *attr
	}
	before := read()
	var during unix.SchedAttr
	runIdle(func() func() { during = read(); return nil })
	want := before
	if hasSlices := before.Runtime != 0; hasSlices {
		want.Runtime = uint64(idleSlice)
	}
	if after := read(); during != want || after != before {
		t.Errorf("the thread had %+v, then %+v, then %+v", before, during, after)
	}
}
