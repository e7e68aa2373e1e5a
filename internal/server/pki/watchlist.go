package pki

import (
	"cmp"
	"crypto/x509"
	"slices"
	"sync"
)

// A Watchlist holds the revocations in force, and the open connections that a later revocation,
// or the removal of an authority, must close. The zero value is ready for use.
//
// It has two sources. A replica enforces the list in its own log. A client has no log, and a replica that
// is starting may have an old one or none, so both also enforce a newer list that they hear from replicas.
// A client that follows no replica also hears fronts, but only about other fronts, since a front is trusted less.
type Watchlist struct {
	mu     sync.Mutex
	guards map[*guard]struct{}

	authorities []authorityID // in ca.crt; only [Credentials] have any

	own               Statement
	ofReplicas, whole []byte // own, encoded

	witnesses witnesses // the replicas
	fronts    witnesses
	deaf      bool // StopHearing has been called
}

// A guard is one open connection on the watchlist.
type guard struct {
	holder  Holder
	der     []byte          // the holder's certificate, if the holder is a replica
	follows *witnesses      // among which the holder counts as followed, or nil
	cut     func(why error) // closes the connection
}

// Guard watches the certificate of an open connection until release is called. If the certificate
// is revoked before then, Guard calls cut, once. If it is revoked already, Guard calls cut before
// it returns. cut must not block.
//
// If the holder is a replica or a front that has been heard, the caller must pass each change of its list to [Watchlist.Hear] meanwhile.
func (w *Watchlist) Guard(cert *x509.Certificate, cut func(why error)) (release func()) {
	holder, _ := HolderOf(cert)
	return w.guardAs(holder, cert, cut)
}

func (w *Watchlist) guardAs(holder Holder, cert *x509.Certificate, cut func(why error)) (release func()) {
	g := &guard{holder: holder, follows: w.witnessesLike(holder), cut: cut}
	if holder.Role == RoleReplica {
		g.der = cert.Raw
	}
	return w.add(g)
}

// witnessesLike returns nil for a holder that can be no witness.
func (w *Watchlist) witnessesLike(h Holder) *witnesses {
	switch h.Role {
	case RoleReplica:
		return &w.witnesses
	case RoleFront:
		return &w.fronts
	default:
		return nil
	}
}

// GuardHolder is like Guard, for a certificate that has been read already, on a connection that shows no changes of a list.
func (w *Watchlist) GuardHolder(holder Holder, cut func(why error)) (release func()) {
	return w.add(&guard{holder: holder, cut: cut})
}

func (w *Watchlist) add(g *guard) (release func()) {
	w.mu.Lock()
	if w.guards == nil {
		w.guards, w.witnesses.followed, w.fronts.followed = map[*guard]struct{}{}, map[string]int{}, map[string]int{}
	}
	err := w.check(g.holder)
	if err == nil {
		w.guards[g] = struct{}{}
		if g.follows != nil {
			g.follows.followed[g.holder.fingerprint]++
		}
	}
	w.mu.Unlock()
	if err != nil {
		g.cut(err)
	} else if g.follows != nil {
		w.update(func() bool { return !w.deaf && len(g.follows.heard) > 0 }) // a witness may have become current
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.remove(g)
	}
}

func (w *Watchlist) remove(g *guard) {
	if _, isOpen := w.guards[g]; isOpen && g.follows != nil {
		followed, key := g.follows.followed, g.holder.fingerprint
		followed[key]--
		if followed[key] == 0 {
			delete(followed, key)
		}
	}
	delete(w.guards, g)
}

// CheckRevocation returns an error if the revocations in force cover a certificate.
func (w *Watchlist) CheckRevocation(cert *x509.Certificate) error {
	holder, err := HolderOf(cert)
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(err, w.check(holder))
}

func (w *Watchlist) check(h Holder) error {
	err := cmp.Or(w.checkAuthority(h), w.witnesses.check(h, w.own.Index), w.own.List.CheckHolder(h))
	if err == nil && h.Role == RoleFront && !slices.ContainsFunc(w.witnesses.heard, w.witnesses.isCurrent) {
		return w.fronts.check(h, 0)
	}
	return err
}

// Enforce replaces the list that comes from this replica's log, as of an entry. It closes the guarded
// connections whose certificates the list revokes, and later handshakes refuse those certificates.
// The caller must not modify the list afterwards.
func (w *Watchlist) Enforce(list Revocations, index uint64) {
	w.update(func() bool {
		w.own.List, w.own.Index = list, index
		w.ofReplicas, w.whole = w.own.encode()
		w.witnesses.heard = slices.DeleteFunc(w.witnesses.heard, func(x witness) bool { return list.revokes(x.holder) })
		return true
	})
}

// SetServing sets [Statement.Serving] in this replica's statements.
func (w *Watchlist) SetServing(serving bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.own.Serving = serving
	w.ofReplicas, w.whole = w.own.encode()
}

// Hear takes in the statement that a replica or a front has made on a connection, whose certificate must have been
// verified. A statement that is missing, as an older build's is, or malformed counts as the oldest list, which is empty.
func (w *Watchlist) Hear(from *x509.Certificate, statement []byte) {
	holder, _ := HolderOf(from)
	peers := w.witnessesLike(holder)
	if peers == nil {
		return
	}
	s, _ := decodeStatement(statement)
	w.update(func() bool {
		if w.deaf || w.own.List.revokes(holder) {
			return false
		}
		peers.add(witness{holder: holder, Statement: s})
		return true
	})
}

// StopHearing leaves only the log's list in force. It is for a replica that has caught up with the log.
func (w *Watchlist) StopHearing() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deaf, w.witnesses.heard = true, nil
}

// update makes a change under the lock. If the change may revoke a certificate, update then closes the revoked connections.
func (w *Watchlist) update(change func() (mayRevoke bool)) {
	w.mu.Lock()
	covered := map[*guard]error{}
	if change() {
		for g := range w.guards {
			if err := w.check(g.holder); err != nil {
				covered[g] = err
				w.remove(g)
			}
		}
	}
	w.mu.Unlock()
	for g, why := range covered {
		g.cut(why)
	}
}

// StatementForClients returns this replica's statement of which replicas and fronts are revoked, for [Watchlist.Hear].
func (w *Watchlist) StatementForClients() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ofReplicas
}

func (w *Watchlist) statementForPeers() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.whole
}
