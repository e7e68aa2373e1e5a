package statemachine

import (
	"crypto/sha256"
	"encoding/base32"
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

// Unordered returns the revocations for whose names another list has another token, if neither token shows that it is the later.
func (l Revocations) Unordered(other Revocations) Revocations {
	byName, others := l.decode(), other.decode()
	maps.DeleteFunc(byName, func(name string, r revocation) bool { return r.follows(others[name]) || others[name].follows(r) })
	shorter, _ := encodeRevocations(byName) // only a longer list can be too long
	return shorter
}

// Superseding returns a list in which each name of some rival revocations has a token that no certificate of either list holds.
// That token is a hash of the two, so that a plan and its execution agree.
func (l Revocations) Superseding(rivals Revocations) (Revocations, error) {
	byName := l.decode()
	for name, rival := range rivals.decode() {
		sum := sha256.Sum256([]byte(byName[name].exemptions + rival.exemptions))
		token := strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:tokenPartLength])
		byName[name] = revocation{byName[name].cutoff, token + " "}
	}
	return encodeRevocations(byName)
}

// follows reports whether a revocation's exemptions are known to be no earlier than another's.
func (r revocation) follows(other revocation) bool {
	return other.exemptions == "" || r.exemptions == other.exemptions || r.hasReplaced(other)
}

// hasReplaced reports whether a revocation's token goes on after the last part of another's.
func (r revocation) hasReplaced(other revocation) bool {
	token, _, _ := strings.Cut(r.exemptions, " ")
	otherToken, _, _ := strings.Cut(other.exemptions, " ")
	_, added, _ := strings.Cut(token, otherToken[max(len(otherToken)-tokenPartLength, 0):])
	return added != ""
}
