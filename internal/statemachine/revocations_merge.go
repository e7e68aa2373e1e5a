package statemachine

import (
	"cmp"
	"maps"
)

// Minus returns the revocations that another list does not have in just the same form.
func (l Revocations) Minus(other Revocations) Revocations {
	byName, others := l.decode(), other.decode()
	maps.DeleteFunc(byName, func(name string, r revocation) bool { return others[name] == r })
	shorter, _ := encodeRevocations(byName) // only a longer list can be too long
	return shorter
}

// Then returns the list after some later revocations. A name in both lists gets the later exemptions, and the higher cutoff.
func (l Revocations) Then(later Revocations) (Revocations, error) {
	byName := l.decode()
	for name, r := range later.decode() {
		byName[name] = revocation{max(r.cutoff, byName[name].cutoff), cmp.Or(r.exemptions, byName[name].exemptions)}
	}
	return encodeRevocations(byName)
}
