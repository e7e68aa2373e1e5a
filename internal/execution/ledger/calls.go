package ledger

import (
	"encoding/binary"
	"iter"
)

// Calls says how a request divides into calls. The operations of a call commit in order, and the calls in any order.
// It is run-length encoded: each run is two uvarints, the number of calls and the operations in each.
type Calls []byte

// With appends a run of calls.
func (c Calls) With(calls, opsEach int) Calls {
	return binary.AppendUvarint(binary.AppendUvarint(c, uint64(calls)), uint64(opsEach))
}

// Divide reports whether the runs are well formed, and have count operations in all.
func (c Calls) Divide(count int) bool {
	for len(c) > 0 {
		calls, opsEach, rest := c.firstRun()
		if calls == 0 || opsEach == 0 || calls > count || opsEach > count/calls {
			return false
		}
		c, count = rest, count-calls*opsEach
	}
	return count == 0
}

// All yields the place of each call's first operation, and the place after its last. [Calls.Divide] must hold.
func (c Calls) All() iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from, left := 0, c; len(left) > 0; {
			calls, opsEach, rest := left.firstRun()
			for range calls {
				if !yield(from, from+opsEach) {
					return
				}
				from += opsEach
			}
			left = rest
		}
	}
}

// firstRun returns zeros if the run is malformed.
func (c Calls) firstRun() (calls, opsEach int, rest Calls) {
	var numbers [2]int
	for i := range numbers {
		number, length := binary.Uvarint(c)
		if length <= 0 || length > 3 {
			return 0, 0, nil
		}
		numbers[i], c = int(number), c[length:]
	}
	return numbers[0], numbers[1], c
}
