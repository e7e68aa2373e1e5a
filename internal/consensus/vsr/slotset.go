package vsr

import (
	"fmt"
	"math/bits"
)

// A SlotSet is a set of slots, with one bit for each. Use the bitwise operators for
// union, intersection and difference.
type SlotSet uint16

// SetOf returns the set of the given slots.
func SetOf(slots ...Slot) (set SlotSet) {
	for _, slot := range slots {
		set |= 1 << slot
	}
	return set
}

// FirstSlots returns the set of the slots from 0 to n-1.
func FirstSlots(n int) SlotSet { return SlotSet(uint32(1)<<n - 1) }

// Has reports whether a slot is in the set.
func (s SlotSet) Has(slot Slot) bool { return s&(1<<slot) != 0 }

// Len returns the number of slots in the set.
func (s SlotSet) Len() int { return bits.OnesCount16(uint16(s)) }

// End returns one more than the highest slot in the set, or zero if the set is empty.
func (s SlotSet) End() int { return bits.Len16(uint16(s)) }

// All yields the slots in rising order.
func (s SlotSet) All(yield func(Slot) bool) {
	for ; s != 0; s &= s - 1 {
		if !yield(Slot(bits.TrailingZeros16(uint16(s)))) {
			return
		}
	}
}

// Where returns the slots of the set for which a condition holds.
func (s SlotSet) Where(holds func(Slot) bool) (subset SlotSet) {
	for slot := range s.All {
		if holds(slot) {
			subset |= SetOf(slot)
		}
	}
	return subset
}

// Ints returns the slots in rising order.
func (s SlotSet) Ints() []int {
	slots := make([]int, 0, s.Len())
	for slot := range s.All {
		slots = append(slots, int(slot))
	}
	return slots
}

func (s SlotSet) String() string { return fmt.Sprint(s.Ints()) }
