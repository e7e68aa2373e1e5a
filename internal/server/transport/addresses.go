package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// SetAddresses says where to dial a peer. The addresses are tried in turn, and a certificate
// proves who answers, so a wrong address costs only time. With no address the peer is not dialled,
// but may still connect. A connection to an address that is no longer listed is closed.
func (t *Transport) SetAddresses(slot vsr.Slot, addresses ...string) {
	p := t.peer(slot)
	if p == nil || !p.addresses.set(addresses) {
		return
	}
	for class := range numClasses {
		if c := p.dialled[class].Load(); c != nil {
			p.closeIfMisplaced(c)
		}
		signal(p.redial[class])
	}
}

// TryOtherAddress reports that the wrong process answers urgent frames for a slot. If another of the slot's addresses
// completes a handshake, every connection moves there. Otherwise nothing changes, because the wrong process may be the
// only one. The call does not block. Repeat it for as long as the wrong process answers.
func (t *Transport) TryOtherAddress(slot vsr.Slot) { t.requestProbe(slot, (*peer).otherAddress) }

// TryFirstAddress is like [Transport.TryOtherAddress], but only ever moves the connections to the slot's first address.
func (t *Transport) TryFirstAddress(slot vsr.Slot) { t.requestProbe(slot, (*peer).unusedFirstAddress) }

func (t *Transport) requestProbe(slot vsr.Slot, choose func(*peer) string) {
	if p := t.peer(slot); p != nil {
		select {
		case p.probe <- choose:
		default: // a probe is under way, or has just ended
		}
	}
}

// probeOnDemand serves requestProbe until the transport closes. It pauses after each probe, so that the
// caller has time to hear from the process that was found.
func (t *Transport) probeOnDemand(p *peer) {
	for {
		select {
		case choose := <-p.probe:
			if address := choose(p); address != "" {
				t.probeAddress(p, address)
			}
			t.sleep(dialTimeout, nil)
		case <-t.ctx.Done():
			return
		}
	}
}

// otherAddress returns the address after the one that carries urgent frames, or "".
func (p *peer) otherAddress() string {
	current, list := p.dialled[urgentClass].Load(), p.addresses.get()
	if current == nil || len(list) < 2 {
		return ""
	}
	return list[(slices.Index(list, current.address)+1)%len(list)]
}

// unusedFirstAddress returns the first address if some connection goes to another, and otherwise "".
func (p *peer) unusedFirstAddress() string {
	list := p.addresses.get()
	for class := range numClasses {
		if c := p.dialled[class].Load(); c != nil && slices.Index(list, c.address) > 0 {
			return list[0]
		}
	}
	return ""
}

// probeAddress moves every connection to an address, if a handshake there succeeds.
func (t *Transport) probeAddress(p *peer, other string) {
	// A connection of the urgent class makes neither end report the other as up or down.
	probe, err := t.dial(p, other, urgentClass, dialTimeout)
	if err != nil {
		return
	}
	probe.socket.close(net.ErrClosed)
	for class := range numClasses {
		p.found[class].Store(&other)
		if c := p.dialled[class].Load(); c != nil {
			p.closeIfMisplaced(c)
		}
	}
}

var errMoved = errors.New("the peer is no longer at this address")

// closeIfMisplaced closes a dialled connection if its address is not listed, or if a probe has found the peer elsewhere.
func (p *peer) closeIfMisplaced(c *connection) {
	found := p.found[c.class].Load()
	if !slices.Contains(p.addresses.get(), c.address) || found != nil && *found != c.address {
		c.socket.close(errMoved)
	}
}

// An addressList is a peer's addresses. It is safe for concurrent use.
type addressList struct {
	mu   sync.Mutex
	list []string // replaced, and never changed in place
}

func (a *addressList) get() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.list
}

// set replaces the list, without empty or repeated addresses, and reports whether it has changed.
func (a *addressList) set(addresses []string) (changed bool) {
	list := slices.Compact(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == "" }))
	a.mu.Lock()
	defer a.mu.Unlock()
	changed = !slices.Equal(a.list, list)
	a.list = list
	return changed
}

// A rotation chooses which of a peer's addresses one connection dials next. It stays with an
// address until that has been failing for dialTimeout. A peer that restarts is then found again
// at once, even if each dial of its other address would have to time out.
type rotation struct {
	list     []string  // the addresses, when one was last chosen
	current  int       // an index in list
	moveOnAt time.Time // a failure after this time moves on to the next address
}

// choose returns the address to dial, or "" if there is none. A new list is tried from its start.
// If found is a listed address, the rotation goes on from there.
func (r *rotation) choose(list []string, found *string) string {
	if !slices.Equal(r.list, list) {
		*r = rotation{list: list}
	}
	if found != nil && slices.Contains(list, *found) {
		r.current = slices.Index(list, *found)
	}
	if len(list) == 0 {
		return ""
	}
	return list[r.current]
}

// lost notes that a connection to the chosen address has ended.
func (r *rotation) lost() { r.moveOnAt = time.Now().Add(dialTimeout) }

// failed notes that a dial of the chosen address has failed.
func (r *rotation) failed() {
	if !time.Now().Before(r.moveOnAt) {
		r.current = (r.current + 1) % len(r.list)
		r.moveOnAt = time.Now().Add(dialTimeout)
	}
}
