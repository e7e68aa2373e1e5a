package api

import (
	"container/list"
	"sync"
)

// extraConnections is how many connections may be open beyond the limit. They leave room for
// pending connections even when the limit of admitted ones is reached.
const lobbyPlaces = 256

// A connLimiter shares a fixed number of connections max-min fairly among tenants, so that no
// tenant can lock another out.
//
// A connection starts as pending. A pending connection can complete its handshake and ask for
// status, health and metrics. A new connection is never refused. If too many are open, the tenant
// with the most pending connections loses its oldest. So an operator gets an answer even with the
// same certificate that has filled the replica.
//
// A connection must be admitted before it uses LedgerService. At the limit, it replaces the
// newest connection of the tenant that has the most, if that makes the shares more equal. So one
// tenant may use the whole limit until another tenant needs a part.
type hall struct {
	seats int // on admitted connections

	mu            sync.Mutex
	lobby, seated roll
}

// A connSet groups connections by tenant. Each tenant's list is ordered oldest first.
type roll struct {
	byHolder map[string]*list.List
	count    int // connections, over all tenants
}

// A connEntry records where a connection is in the limiter. The limiter's lock guards it.
type place struct {
	roll   *roll // nil once the connection has been removed
	holder string
	entry  *list.Element
}

func newHall(seats int) *hall {
	return &hall{seats: seats, lobby: roll{byHolder: map[string]*list.List{}}, seated: roll{byHolder: map[string]*list.List{}}}
}

// add records a new connection as pending. It returns the connection that the caller must close
// to make room, if any.
func (h *hall) enter(g *guest) (ousted *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lobby.add(g)
	if h.lobby.count+h.seated.count > h.seats+lobbyPlaces {
		ousted = h.lobby.largest().Front().Value.(*guest)
		ousted.place.vacate()
	}
	return ousted
}

// reassign moves a pending connection to the tenant that its handshake has identified.
func (h *hall) recognise(g *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.place.vacate() {
		h.lobby.add(g)
	}
}

// admit tries to move a connection from pending to admitted, and reports whether it is now
// admitted. It also returns the connection that the caller must close to make room, if any.
func (h *hall) seat(g *guest) (ok bool, ousted *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.place.roll != &h.lobby {
		return g.place.roll != nil, nil
	}
	if h.seated.count >= h.seats {
		most, own := h.seated.largest(), 0
		if guests := h.seated.byHolder[g.holder]; guests != nil {
			own = guests.Len()
		}
		if own+1 >= most.Len() {
			return false, nil
		}
		ousted = most.Back().Value.(*guest)
		ousted.place.vacate()
	}
	g.place.vacate()
	h.seated.add(g)
	return true, ousted
}

func (h *hall) leave(g *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	g.place.vacate()
}

func (r *roll) add(g *guest) {
	if r.byHolder[g.holder] == nil {
		r.byHolder[g.holder] = list.New()
	}
	g.place = place{r, g.holder, r.byHolder[g.holder].PushBack(g)}
	r.count++
}

// largest returns the connections of the tenant that has the most.
func (r *roll) largest() (largest *list.List) {
	for _, guests := range r.byHolder {
		if largest == nil || guests.Len() > largest.Len() {
			largest = guests
		}
	}
	return largest
}

// remove takes the connection out of its set, and reports whether it was still in one.
func (p *place) vacate() bool {
	r := p.roll
	if r == nil {
		return false
	}
	guests := r.byHolder[p.holder]
	guests.Remove(p.entry)
	if guests.Len() == 0 {
		delete(r.byHolder, p.holder)
	}
	r.count--
	*p = place{}
	return true
}
