package statemachine

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// WithExpiringPayments returns a machine whose history expires, and a payment that the machine retains.
func WithExpiringPayments(t *testing.T, probe func(string)) (*Machine, ledger.Op) {
	forgetful, options := small, tiny
	forgetful.RetainBytes, options.Probe = 2<<10, probe
	m := open(t, memfs.New(), options)
	applyAll(t, m, payments(&chain{}, forgetful, 200)...)
	return m, transfer(uint64(m.State().Oldest), 0, 1)
}

// WithTheFrozenExecutor returns a release in which the executor of versions 1 to 6 executes version 7 too.
func WithTheFrozenExecutor() *Release {
	release := ThisRelease()
	release.At(7).executor = frozen
	return release
}

// FlipABitOfAPlan corrupts the steps or the legs of a plan that waits to be executed, if there is one.
func FlipABitOfAPlan(m *Machine, rng *rand.Rand) {
	queue := m.prefetch.queue
	if len(queue) == 0 {
		return
	}
	if plan := queue[rng.IntN(len(queue))].plan; plan != nil {
		if memory := memoryOfPlan(plan)[rng.IntN(2)]; len(memory) > 0 {
			memory[rng.IntN(len(memory))] ^= 1 << rng.IntN(8)
		}
	}
}

// memoryOfPlan returns the bytes of a plan's steps and of its legs.
func memoryOfPlan(plan *ledger.Plan) (parts [2][]byte) {
	for i, name := range []string{"steps", "legs"} {
		list := reflect.ValueOf(plan).Elem().FieldByName(name)
		parts[i] = unsafe.Slice((*byte)(list.UnsafePointer()), list.Len()*int(list.Type().Elem().Size()))
	}
	return parts
}
