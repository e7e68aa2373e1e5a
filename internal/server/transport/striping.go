package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
)

// This file adds stripes to a connection that is in use, without losing or reordering a frame.
//
// The dialler opens each stripe with the usual handshake, and then sends the name of the
// connection that the stripe is to join. Between two frames it writes stripesFollow on that
// connection. From then on its frames travel as fragments, and the connection's own socket is one
// of the stripes. Only the dialler's direction is striped, because the other carries only replies.
const (
	stripesFollow       = math.MaxUint32 // in place of a frame's length
	connectionNameBytes = 16
)

var (
	errStripesFollow = errors.New("the frames continue in stripes")
	errCannotJoin    = errors.New("a stripe's connection has ended, or has too many stripes")
)

// A stripeSet is the sockets that a connection has besides its own.
type stripeSet struct {
	mu      sync.Mutex
	sockets []*socket
}

func (set *stripeSet) add(s *socket) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	if 1+len(set.sockets) == maxStripes {
		return false
	}
	set.sockets = append(set.sockets, s)
	return true
}

// sockets returns all of a connection's sockets, with its own first.
func (c *connection) sockets() []*socket {
	c.stripes.mu.Lock()
	defer c.stripes.mu.Unlock()
	return slices.Concat([]*socket{c.socket}, c.stripes.sockets)
}

// name returns bytes that both ends derive from the TLS session, and that nobody else knows.
func (c *connection) name() []byte {
	state := c.secure.ConnectionState()
	name, _ := state.ExportKeyingMaterial("ledgerlog stripes", nil, connectionNameBytes) // cannot fail in TLS 1.3
	return name
}

// runStripe makes a socket one of the connection's stripes, and runs carry on it. A failure of
// either the stripe or the connection ends both.
func (c *connection) runStripe(s *socket, carry func() error) {
	if !c.stripes.add(s) {
		s.close(errCannotJoin)
		return
	}
	var carrier sync.WaitGroup
	carrier.Go(func() { c.socket.close(carry()) })
	<-c.socket.closed
	s.close(c.socket.reason)
	carrier.Wait()
}

// dialStripe adds a stripe to a connection that this replica dialled, and returns when the stripe
// ends. If the stripe cannot be made, the connection goes on without it.
func (t *Transport) dialStripe(p *peer, c *connection) {
	added, err := t.dial(p, c.address, stripeClass, dialTimeout)
	if err != nil {
		return
	}
	_, err = added.secure.Write(c.name())
	if err == nil {
		_, err = io.ReadFull(added.secure, make([]byte, 1))
	}
	if err != nil {
		added.socket.close(err)
		return
	}
	c.stripesWanted.Store(true)
	c.runStripe(added.socket, func() error { return c.splitter.sendOn(stripe{added.socket, added.secure}) })
}

// acceptStripe joins an accepted stripe to the connection that it names, and returns when the
// stripe ends. It answers with one byte, so that the dialler sends nothing on a stripe that is refused.
func (t *Transport) acceptStripe(p *peer, added *connection) {
	name := make([]byte, connectionNameBytes)
	done := t.limitHandshake(added.socket)
	_, err := io.ReadFull(added.secure, name)
	done()
	c := p.accepted.find(func(c *connection) bool { return bytes.Equal(c.name(), name) })
	if err != nil || c == nil {
		added.socket.close(errCannotJoin)
		return
	}
	c.runStripe(added.socket, func() error {
		if _, err := added.secure.Write([]byte{0}); err != nil {
			return err
		}
		added.socket.addReadBuffer(2 * maxFragmentBytes)
		return c.joiner.receiveFrom(added.secure)
	})
}

// beginStriping moves the outgoing frames from the connection's own socket to its splitter. The
// writer calls it between two frames.
func (c *connection) beginStriping() error {
	_, _ = c.records.Write(binary.LittleEndian.AppendUint32(nil, stripesFollow))
	if err := errors.Join(c.records.Flush(), c.socket.uncork()); err != nil {
		return err
	}
	c.splitter.pacer = c.socket.takePacer()
	c.records.Reset(c.splitter)
	c.striped = true
	c.helpers.Go(func() { c.socket.close(c.splitter.sendOn(stripe{c.socket, c.secure})) })
	return nil
}

// readStripes delivers the frames that come after stripesFollow.
func (c *connection) readStripes(deliver func(frame []byte)) error {
	c.helpers.Go(func() { c.socket.close(c.joiner.receiveFrom(c.secure)) })
	return readFrames(c.joiner, deliver)
}
