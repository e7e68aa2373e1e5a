package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// Striping spreads one ordered stream of bytes over several TCP connections, called stripes, as
// Multipath TCP and GridFTP do. Each stripe has its own congestion window and its own socket
// buffers, so n stripes carry n times as much over a path that is long or loses packets.
//
// The sender cuts the stream into numbered fragments, and gives each to a stripe that can send
// it at once. The receiver puts the fragments back in order. If any stripe fails, the whole
// connection ends, as it would without stripes.
//
// On the wire a fragment is its number in eight bytes, its length in two, and then its bytes.
// Numbers start at 1. Number 0 is a heartbeat, and any other empty fragment ends the stream.
const (
	// maxStripes is enough for 120,000 transfers a second over 20 ms with 1% loss, where one
	// connection without BBR carries about 0.9 MB/s.
	maxStripes = 32

	fragmentHeaderBytes = 10
	// maxFragmentBytes is half of a congestion window at 1% loss. A larger fragment would wait
	// for several round trips on one stripe, and hold up all that follow it.
	maxFragmentBytes = 8 << 10
	// drainedBytes is how little unsent data a stripe must hold to be given another fragment.
	drainedBytes = 2 << 10
	// maxEarlyFragments bounds the fragments that wait for an earlier one. It covers a
	// retransmission timeout of 200 ms at 80 MB/s.
	maxEarlyFragments = 2048
)

var errBadFragment = errors.New("a fragment is too large, or has a number that was already used")

// A fragmentBuffer has room for any fragment. Without their reuse, a striped copy made twice the garbage at both ends.
type fragmentBuffer [fragmentHeaderBytes + maxFragmentBytes]byte

var fragmentBuffers = sync.Pool{New: func() any { return new(fragmentBuffer) }}

// newFragment returns an empty slice, which its last user should pass to freeFragment.
func newFragment() []byte { return fragmentBuffers.Get().(*fragmentBuffer)[:0] }

func freeFragment(b []byte) { fragmentBuffers.Put((*fragmentBuffer)(b[:cap(b)])) }

// A stripe is one of the TCP connections that carry a striped stream.
type stripe struct {
	socket *socket
	secure *tls.Conn
}

// A splitter is the sending end of a striped stream. Only one goroutine may write to it.
type splitter struct {
	fragments  chan []byte     // unbuffered, so a fragment goes only to a stripe that is waiting for one
	closed     <-chan struct{} // closed when the connection has ended
	lastNumber uint64
	pacer      pacer // paces the stream as a whole
}

// Write blocks while every stripe is busy.
func (s *splitter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		size := s.pacer.take(min(len(data)-written, maxFragmentBytes))
		err = s.emit(data[written : written+size])
		written += size
	}
	return written, err
}

// end tells the receiver that the stream is complete.
func (s *splitter) end() error { return s.emit(nil) }

func (s *splitter) emit(data []byte) error {
	s.lastNumber++
	fragment := binary.LittleEndian.AppendUint64(newFragment(), s.lastNumber)
	fragment = binary.LittleEndian.AppendUint16(fragment, uint16(len(data)))
	select {
	case s.fragments <- append(fragment, data...):
		return nil
	case <-s.closed:
		return net.ErrClosed
	}
}

// sendOn sends fragments on one stripe until the stripe fails or the connection ends. The stripe
// takes a fragment only when the kernel has sent the last, so a stripe that is recovering from a
// loss leaves the work to the others.
func (s *splitter) sendOn(to stripe) error {
	to.socket.limitUnsent(drainedBytes)
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := to.socket.awaitDrained(); err != nil {
			return err
		}
		var fragment []byte
		select {
		case fragment = <-s.fragments:
			heartbeat.Reset(heartbeatInterval)
		case <-heartbeat.C:
			fragment = append(newFragment(), make([]byte, fragmentHeaderBytes)...)
		case <-s.closed:
			return net.ErrClosed
		}
		if _, err := to.secure.Write(fragment); err != nil {
			return err
		}
		freeFragment(fragment)
	}
}

// A joiner is the receiving end of a striped stream: a reorder buffer that is read as one stream.
//
// It cannot deadlock when full. Each stripe carries its fragments in order, so the next fragment
// of the stream is never behind one that must wait for room.
type joiner struct {
	mu         sync.Mutex
	arrived    sync.Cond         // signalled when the next fragment arrives
	hasRoom    sync.Cond         // signalled when a fragment is taken
	early      map[uint64][]byte // by number
	nextNumber uint64
	stopped    bool

	// Only the reader uses these.
	current, unread []byte // the fragment that is being read, and the rest of it
}

func newJoiner() *joiner {
	j := &joiner{early: map[uint64][]byte{}, nextNumber: 1}
	j.arrived.L, j.hasRoom.L = &j.mu, &j.mu
	return j
}

// receiveFrom takes in one stripe's fragments until the stripe fails or the joiner is stopped.
func (j *joiner) receiveFrom(from io.Reader) error {
	var header [fragmentHeaderBytes]byte
	for {
		if _, err := io.ReadFull(from, header[:]); err != nil {
			return err
		}
		number, size := binary.LittleEndian.Uint64(header[:]), binary.LittleEndian.Uint16(header[8:])
		if size > maxFragmentBytes {
			return errBadFragment
		}
		data := newFragment()[:size]
		if _, err := io.ReadFull(from, data); err != nil {
			return err
		}
		if number == 0 {
			freeFragment(data)
			continue
		}
		if err := j.add(number, data); err != nil {
			return err
		}
	}
}

func (j *joiner) add(number uint64, data []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for number >= j.nextNumber+maxEarlyFragments && !j.stopped {
		j.hasRoom.Wait()
	}
	switch {
	case j.stopped:
		return net.ErrClosed
	case number < j.nextNumber || j.early[number] != nil:
		return errBadFragment
	case number == j.nextNumber:
		j.arrived.Signal()
	}
	j.early[number] = data
	return nil
}

// Read returns the stream's bytes in order. After stop, it returns those that have no gap before them.
func (j *joiner) Read(p []byte) (int, error) {
	if len(j.unread) == 0 {
		j.current = j.takeNext()
		j.unread = j.current
	}
	if len(j.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(p, j.unread)
	j.unread = j.unread[n:]
	if len(j.unread) == 0 {
		freeFragment(j.current)
	}
	return n, nil
}

// takeNext waits for the next fragment. It returns nothing at the end of the stream.
func (j *joiner) takeNext() []byte {
	j.mu.Lock()
	defer j.mu.Unlock()
	for j.early[j.nextNumber] == nil && !j.stopped {
		j.arrived.Wait()
	}
	data := j.early[j.nextNumber]
	delete(j.early, j.nextNumber)
	j.nextNumber++
	j.hasRoom.Broadcast()
	return data
}

// stop ends every wait.
func (j *joiner) stop() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.stopped = true
	j.arrived.Broadcast()
	j.hasRoom.Broadcast()
}
