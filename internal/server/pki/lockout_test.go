package pki

import (
	"fmt"
	"math"
	"testing"
)

func TestStaleReplicasDoNotAccuseOneWithANewerList(t *testing.T) {
	for _, order := range [][]int{{1, 0}, {0, 1}, {1, 2, 0}, {0, 1, 2}} {
		h := newHearing(t)
		for _, slot := range order {
			if slot == 0 {
				h.state(h.certs[slot], 6, nil)
			} else {
				h.state(h.certs[slot], 5, revoking(0))
			}
			h.Guard(h.certs[slot], func(error) { t.Errorf("in the order %v, slot %d was cut off", order, slot) })
		}
		h.expectRefused(fmt.Sprint("in the order ", order), "")
	}
}

func TestRememberedListsDoNotAccuseAReplicaWithANewerList(t *testing.T) {
	h := newHearing(t)
	for slot := range h.certs {
		check(t, SaveToken(h.dir, ReplicaName(slot), "abcdefghij"))
		disconnect := h.connect(h.renew(slot), 5, revoking(0, 1, 2))
		disconnect()
	}
	h.state(h.certs[0], 6, nil)
	h.expectRefused("after one replica was heard again", "")
}

func TestRefusedReplicasOutvoteOneThatAccusesThemAll(t *testing.T) {
	for name, index := range map[string]uint64{"with lists": 5, "without lists": 0} {
		h := newHearing(t)
		for slot := range 2 {
			h.connect(h.certs[2], math.MaxInt64, revoking(0, 1))
			h.state(h.certs[slot], index, nil)
			h.connect(h.certs[2], math.MaxInt64, revoking(0))
		}
		h.connect(h.certs[2], math.MaxInt64, revoking(0, 1))
		h.expectRefused(name, "")
	}
}

func TestRememberedListsDoNotOutvoteANewRevocation(t *testing.T) {
	h := newHearing(t)
	for _, cert := range h.certs {
		h.state(cert, 4, nil)
	}
	h.state(h.certs[0], 5, revoking(2))
	h.state(h.certs[2], 4, nil)
	h.expectRefused("after one replica has announced it", "2")
}
