package pki

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"
	"sync"
)

// A Watchlist holds the revocations in force, and the open connections that a later revocation
// must close. The zero value is ready for use.
//
// It has two sources. A replica enforces the list in its own log. A client has no log, and a replica that
// is starting may have an old one or none, so both also enforce a newer list that they hear from replicas.
type Watchlist struct {
	mu     sync.Mutex
	guards map[*guard]struct{}

	own               Statement
	ofReplicas, whole []byte // own, encoded

	witnesses witnesses
	heard     Revocations // nil unless the witnesses' list is newer than own
	deaf      bool        // StopHearing has been called
}

// A guard is one open connection on the watchlist.
type guard struct {
	holder Holder
	der    []byte          // the holder's certificate, if the holder is a replica
	cut    func(why error) // closes the connection
}

// Guard watches the certificate of an open connection until release is called. If the certificate
// is revoked before then, Guard calls cut, once. If it is revoked already, Guard calls cut before
// it returns. cut must not block.
func (w *Watchlist) Guard(cert *x509.Certificate, cut func(why error)) (release func()) {
	holder, _ := HolderOf(cert)
	if holder.Role != RoleReplica {
		return w.GuardHolder(holder, cut)
	}
	return w.add(&guard{holder: holder, der: cert.Raw, cut: cut})
}

// GuardHolder is like Guard, for a client's certificate that has been read already.
func (w *Watchlist) GuardHolder(holder Holder, cut func(why error)) (release func()) {
	return w.add(&guard{holder: holder, cut: cut})
}

func (w *Watchlist) add(g *guard) (release func()) {
	w.mu.Lock()
	if w.guards == nil {
		w.guards = map[*guard]struct{}{}
	}
	err := w.check(g.holder)
	if err == nil {
		w.guards[g] = struct{}{}
	}
	w.mu.Unlock()
	if err != nil {
		g.cut(err)
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.guards, g)
	}
}

// CheckRevocation returns an error if the revocations in force cover a certificate.
func (w *Watchlist) CheckRevocation(cert *x509.Certificate) error {
	holder, err := HolderOf(cert)
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(err, w.check(holder))
}

func (w *Watchlist) check(h Holder) error {
	return cmp.Or(w.heard.CheckHolder(h), w.own.List.CheckHolder(h))
}

// Enforce replaces the list that comes from this replica's log, as of an entry. It closes the guarded
// connections whose certificates the list revokes, and later handshakes refuse those certificates.
// The caller must not modify the list afterwards.
func (w *Watchlist) Enforce(list Revocations, index uint64) {
	w.update(func() {
		w.own = Statement{list, index}
		w.ofReplicas, w.whole = w.own.encode()
		w.witnesses = slices.DeleteFunc(w.witnesses, func(x witness) bool { return list.revokes(x.holder) })
	})
}

// Hear takes in the statement that a replica has made on a connection, whose certificate must have been
// verified. It ignores a statement that is missing, as an older build's is, or that is malformed.
func (w *Watchlist) Hear(from *x509.Certificate, statement []byte) {
	holder, _ := HolderOf(from)
	s, _ := decodeStatement(statement)
	if holder.Role != RoleReplica || s.Index == 0 {
		return
	}
	w.update(func() {
		if !w.deaf && !w.own.List.revokes(holder) {
			w.witnesses = w.witnesses.with(witness{holder, s})
		}
	})
}

// StopHearing leaves only the log's list in force. It is for a replica that has caught up with the log.
func (w *Watchlist) StopHearing() {
	w.update(func() { w.deaf, w.witnesses = true, nil })
}

// update makes a change under the lock, and then closes the connections that are revoked after it.
func (w *Watchlist) update(change func()) {
	w.mu.Lock()
	ownBefore, heardBefore := w.own.List, w.heard
	change()
	w.heard = nil
	if believed := w.witnesses.believed(); believed.Index > w.own.Index {
		w.heard = believed.List
	}
	covered := map[*guard]error{}
	if !maps.Equal(ownBefore, w.own.List) || !maps.Equal(heardBefore, w.heard) {
		for g := range w.guards {
			if err := w.check(g.holder); err != nil {
				covered[g] = err
				delete(w.guards, g)
			}
		}
	}
	w.mu.Unlock()
	for g, why := range covered {
		g.cut(why)
	}
}

// StatementForClients returns this replica's statement of which replicas are revoked, for [Watchlist.Hear].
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
