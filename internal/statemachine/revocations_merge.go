package statemachine

import (
	"maps"
	"strings"
)

// tokenPartLength is how much each revocation adds to a name's token, which is the first word of its exemptions.
const tokenPartLength = 10

// Minus returns the revocations that another list does not have in just the same form.
func (l Revocations) Minus(other Revocations) Revocations {
	byName, others := l.decode(), other.decode()
	maps.DeleteFunc(byName, func(name string, r revocation) bool { return others[name] == r })
	shorter, _ := encodeRevocations(byName) // only a longer list can be too long
	return shorter
}

// Then returns the list after some later revocations. A name in both lists gets the higher cutoff. It gets the
// later exemptions too, unless the tokens show those to be the earlier.
func (l Revocations) Then(later Revocations) (Revocations, error) {
	byName := l.decode()
	for name, r := range later.decode() {
		held := byName[name]
		if r.exemptions == "" || held.hasReplaced(r) {
			r.exemptions = held.exemptions
		}
		byName[name] = revocation{max(r.cutoff, held.cutoff), r.exemptions}
	}
	return encodeRevocations(byName)
}

// hasReplaced reports whether a revocation's token goes on after the last part of another's.
func (r revocation) hasReplaced(other revocation) bool {
	token, _, _ := strings.Cut(r.exemptions, " ")
	otherToken, _, _ := strings.Cut(other.exemptions, " ")
	_, added, _ := strings.Cut(token, otherToken[max(len(otherToken)-tokenPartLength, 0):])
	return added != ""
}
