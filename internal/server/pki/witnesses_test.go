package pki

import (
	"crypto/x509"
	"fmt"
	"math"
	"strings"
	"testing"
)

// A hearing is a watchlist, and the certificates of three replicas that make statements to it.
type hearing struct {
	*testing.T
	Watchlist
	dir   string
	certs [3]*x509.Certificate
}

func newHearing(t *testing.T) *hearing {
	h := &hearing{T: t, dir: generate(t, "test")}
	for slot := range h.certs {
		h.certs[slot] = h.renew(slot)
	}
	return h
}

func (h *hearing) renew(slot int) *x509.Certificate {
	check(h.T, IssueReplica(h.dir, slot, Host{}))
	cert, err := ReadCertificate(h.dir, ReplicaName(slot))
	check(h.T, err)
	return cert
}

func revoking(slots ...int) Revocations {
	list := Revocations{}
	for _, slot := range slots {
		list[ReplicaName(slot)] = Revocation{Exemptions: Exemptions{Token: "abcdefghij"}}
	}
	return list
}

func (h *hearing) state(from *x509.Certificate, index uint64, list Revocations) {
	encoded, _ := Statement{List: list, Index: index}.encode()
	h.Hear(from, encoded)
}

// connect opens a connection to a replica that says that it serves clients.
func (h *hearing) connect(to *x509.Certificate, index uint64, list Revocations) (disconnect func()) {
	encoded, _ := Statement{List: list, Index: index, Serving: true}.encode()
	h.Hear(to, encoded)
	return h.Guard(to, func(error) {})
}

func (h *hearing) expectRefused(when, want string) {
	h.Helper()
	got := ""
	for slot, cert := range h.certs {
		if h.CheckRevocation(cert) != nil {
			got += fmt.Sprint(slot)
		}
	}
	if got != want {
		h.Errorf("%s: the slots %q are refused, want %q", when, got, want)
	}
}

// Limit L5. Without an open connection, a forged newer list looks like a missed `unrevoke`.
func TestAForgedListCountsUntilAServingReplicaIsConnected(t *testing.T) {
	h := newHearing(t)
	h.state(h.certs[0], 5, revoking(2))
	h.expectRefused("before the forgery", "2")
	h.state(h.certs[2], math.MaxInt64, nil)
	h.expectRefused("after the forgery", "")
	h.connect(h.certs[0], 5, revoking(2))
	h.expectRefused("once connected", "2")
}

func TestARevokedReplicaIsOutvotedInWhateverOrderItIsHeard(t *testing.T) {
	for _, order := range [][]int{{2, 0, 1}, {0, 2, 1}, {0, 1, 2}, {0, 2}} {
		h := newHearing(t)
		for _, slot := range order {
			if slot == 2 {
				h.connect(h.certs[slot], math.MaxInt64, revoking(0, 1))
			} else {
				h.connect(h.certs[slot], 5, revoking(2))
			}
		}
		h.expectRefused(fmt.Sprint("in the order ", order), "2")
	}
}

func TestRevokedKeysDoNotTakeTheVotesOfTheirReplacements(t *testing.T) {
	h := newHearing(t)
	for slot := range h.certs {
		check(t, SaveToken(h.dir, ReplicaName(slot), "abcdefghij"))
		h.connect(h.renew(slot), 5, revoking(0, 1, 2))
	}
	for _, old := range h.certs {
		h.state(old, 6, nil)
	}
	h.expectRefused("after every old key has denied it", "012")
}

func TestOnlyTheNewestListIsHeard(t *testing.T) {
	h := newHearing(t)
	cuts := 0
	h.Guard(h.certs[2], func(error) { cuts++ })
	h.state(h.certs[0], 5, revoking(2))
	if cuts != 1 {
		t.Errorf("the open connection was cut %d times", cuts)
	}
	h.state(h.certs[1], 4, nil)
	h.expectRefused("after an older list", "2")
	h.state(h.certs[1], 6, nil)
	h.expectRefused("after a newer list", "")
	h.state(h.certs[0], 7, revoking(2))
	h.Enforce(nil, 8)
	h.expectRefused("once the log has a newer list", "")
	h.state(h.certs[0], 9, revoking(2))
	h.StopHearing()
	h.state(h.certs[0], 10, revoking(2))
	h.expectRefused("once the replica has caught up", "")
}

func TestAStatementThatIsTooLongKeepsTheReplicas(t *testing.T) {
	list := revoking(1)
	for i := range 300 {
		list[fmt.Sprint(strings.Repeat("a", 250), i)] = list[ReplicaName(1)]
	}
	_, whole := Statement{List: list, Index: 1}.encode()
	s, err := decodeStatement(whole)
	if err != nil || len(whole) > math.MaxUint16-16 || s.List[ReplicaName(1)].Token == "" {
		t.Errorf("got %d bytes with %d names, %v", len(whole), len(s.List), err)
	}
}

func TestFrontsAreWitnessesOnlyAboutFronts(t *testing.T) {
	h := newHearing(t)
	var fronts [3]*x509.Certificate
	lists := func(revoked ...int) Revocations {
		list := revoking(0, 1, 2)
		for _, i := range revoked {
			list[fmt.Sprint("front-", i)] = list[ReplicaName(0)]
		}
		return list
	}
	for i := range fronts {
		check(t, IssueFront(h.dir, fmt.Sprint("front-", i), Host{}))
		cert, err := ReadCertificate(h.dir, fmt.Sprint("front-", i))
		check(t, err)
		fronts[i] = cert
	}
	expect := func(when, want string) {
		t.Helper()
		got := ""
		for i, cert := range fronts {
			if h.CheckRevocation(cert) != nil {
				got += fmt.Sprint(i)
			}
		}
		if got != want {
			t.Errorf("%s: the fronts %q are refused, want %q", when, got, want)
		}
		h.expectRefused(when, "")
	}
	h.connect(fronts[2], math.MaxInt64, lists())
	h.connect(fronts[0], 5, lists(2))
	expect("a stolen key cannot clear itself", "2")
	h.connect(fronts[1], 5, lists(2))
	h.connect(fronts[2], math.MaxInt64, lists(0, 1))
	expect("nor outvote two sound fronts", "2")
	h.connect(h.certs[0], 9, nil)
	expect("a replica knows better", "")
}
