package api

import (
	"container/list"
	"sync"
)

// lobbyPlaces is how many connections may be open beyond those that are seated.
const lobbyPlaces = 256

// A hall bounds the open connections so that nobody can shut anybody else out.
//
// Every connection enters the lobby, where it can shake hands and ask about status,
// health and metrics. Nobody is refused there. When the hall is full, whoever has most
// in the lobby loses their oldest. So an operator gets an answer even with the very
// certificate that has filled the replica.
//
// A connection needs a seat to call on the ledger. When all are taken, it gets the newest
// of whoever has most, if that evens things out. So one certificate may use every seat,
// until another wants some.
type hall struct {
	seats int

	mu            sync.Mutex
	lobby, seated roll
}

// A roll is connections by their holder, oldest first.
type roll struct {
	byHolder map[string]*list.List
	count    int
}

// A place is where a guest is in the hall, and is guarded by its lock.
type place struct {
	roll   *roll // nil once it has left
	holder string
	entry  *list.Element
}

func newHall(seats int) *hall {
	return &hall{seats: seats, lobby: roll{byHolder: map[string]*list.List{}}, seated: roll{byHolder: map[string]*list.List{}}}
}

// enter returns the guest that must be closed to make room, if any.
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

// recognise files a guest in the lobby anew, under the holder that it has proved to be.
func (h *hall) recognise(g *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.place.vacate() {
		h.lobby.add(g)
	}
}

// seat reports whether the guest has a seat, and returns the one that lost it, if any.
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

func (r *roll) largest() (largest *list.List) {
	for _, guests := range r.byHolder {
		if largest == nil || guests.Len() > largest.Len() {
			largest = guests
		}
	}
	return largest
}

// vacate reports whether the place was still held.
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
