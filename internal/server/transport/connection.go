package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

// On the wire a frame is its length, in four little-endian bytes, and then its
// bytes. An empty frame is a heartbeat.
const (
	frameHeaderBytes = 4
	recordBytes      = 16 << 10 // the most that a TLS record holds

	// maxQueuedBytes bounds the data that one connection has queued and not yet written. Each
	// part also counts as partCostBytes more, which bounds the number of parts.
	maxQueuedBytes = 2 * MaxFrameBytes
	partCostBytes  = 64

	// maxUnsentBytes bounds the data that waits in the kernel. The rest waits in the connection's
	// queue, from where stripes can take it over if the socket becomes slow.
	maxUnsentBytes = 2 * corkBytes

	// pushBytes is the most that push encrypts and writes on the caller's goroutine.
	pushBytes = 32 << 10

	// lingerTimeout is how long Close lets queued frames drain.
	lingerTimeout = 200 * time.Millisecond
)

var errOversized = fmt.Errorf("a frame is larger than %d bytes", MaxFrameBytes)

// A connection carries frames to and from one peer, after the handshake. It has a goroutine for
// each direction. The writer sends everything that was queued while it was busy, so batches grow
// with the load and a single frame is never delayed.
type connection struct {
	socket  *socket
	secure  *tls.Conn
	peer    vsr.Slot
	address string // where it was dialled; empty if it was accepted
	class   trafficClass
	version uint8 // of the framing, as the handshake agreed it
	log     *throttledLog
	wake    chan struct{} // signals the writer

	link    atomic.Pointer[status.Link] // the latest report of watchLink, if any
	helpers sync.WaitGroup              // the goroutines that run waits for

	stripes       stripeSet
	stripesWanted atomic.Bool // the writer should begin striping, or has
	splitter      *splitter
	joiner        *joiner

	writing sync.Mutex    // held by the writer, or by push, while it writes a batch
	records *bufio.Writer // gathers frames into full TLS records
	batch   []part        // the parts that are being written
	striped bool          // records go to the splitter

	mu          sync.Mutex
	queue       []part // the parts that wait to be written
	queuedBytes int    // the cost of queue and of the unwritten part of batch
	ended       bool   // run has returned, so new frames are dropped
}

// A part is a piece of a frame. The sender's slices are queued without being copied.
type part struct {
	data       []byte
	frameBytes int // the whole frame's length if this is its first part, and otherwise 0
}

func (p part) cost() int { return len(p.data) + partCostBytes }

func (t *Transport) newConnection(socket *socket, secure *tls.Conn, peer vsr.Slot, class trafficClass, version uint8) *connection {
	t.chooseCongestionControl(socket, class)
	socket.limitUnsent(maxUnsentBytes)
	return &connection{
		socket: socket, secure: secure, peer: peer, class: class, version: version, log: &t.log,
		wake: make(chan struct{}, 1), records: bufio.NewWriterSize(secure, recordBytes),
		splitter: &splitter{fragments: make(chan []byte), closed: socket.closed}, joiner: newJoiner(),
	}
}

func (c *connection) send(parts ...[]byte) {
	c.enqueue(parts)
	signal(c.wake)
}

// enqueue queues a frame without waking the writer. It drops the frame if the queue is full.
func (c *connection) enqueue(parts [][]byte) {
	size := 0
	for _, data := range parts {
		size += len(data)
	}
	if size > MaxFrameBytes {
		c.log.print(slog.LevelError, "dropped a frame", int(c.peer), "peer", c.peer, "error", errOversized)
		return
	}
	cost := size + len(parts)*partCostBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	if size == 0 || c.ended || c.queuedBytes+cost > maxQueuedBytes {
		return
	}
	for _, data := range parts {
		c.queue = append(c.queue, part{data, size})
		size = 0 // only the first part carries the frame's length
	}
	c.queuedBytes += cost
}

// push sends the queued frames. If they are few, it writes them on the caller's goroutine without
// blocking, because waking the writer would cost more than the write. The writer sends whatever
// the kernel does not accept at once.
func (c *connection) push() {
	c.mu.Lock()
	empty, short := len(c.queue) == 0, c.queuedBytes <= pushBytes
	c.mu.Unlock()
	if empty {
		return
	}
	if !short || c.stripesWanted.Load() || !c.socket.canWriteNonBlocking() || !c.writing.TryLock() {
		signal(c.wake)
		return
	}
	defer c.writing.Unlock()
	if c.striped {
		signal(c.wake)
		return
	}
	c.socket.setNonBlocking(true)
	err := c.writeQueue(false)
	if left := c.socket.setNonBlocking(false); err != nil {
		c.socket.close(err)
	} else if left {
		signal(c.wake)
	}
}

// run sends and receives frames until the socket fails or ctx ends, and returns the reason.
func (c *connection) run(ctx context.Context, deliver func(frame []byte)) error {
	defer context.AfterFunc(ctx, c.linger)()
	c.helpers.Go(func() {
		if err := c.write(ctx); err != nil {
			c.socket.close(err)
		}
		<-c.socket.closed
		c.joiner.stop()
	})
	c.socket.addReadBuffer(readBufferBytes)
	deliverUnlessClosing := func(frame []byte) {
		if ctx.Err() == nil {
			deliver(frame)
		}
	}
	var err error
	reactor.Serve(c.socket.Conn, func() { err = readFrames(c.secure, deliverUnlessClosing) })
	if errors.Is(err, errStripesFollow) {
		err = c.readStripes(deliverUnlessClosing)
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("closed by the other end")
	}
	c.socket.close(err)
	c.helpers.Wait()

	// The receiver may keep a reply function, and so this connection, for long. Drop the frames.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	c.queue = nil
	return c.socket.cause(err)
}

// linger closes the socket when the transport closes. A protocol connection first gets
// lingerTimeout to send its queued frames.
func (c *connection) linger() {
	if c.class == protocolClass {
		timer := time.NewTimer(lingerTimeout)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-c.socket.closed:
		}
	}
	c.socket.close(context.Canceled)
}

func readFrames(r io.Reader, deliver func(frame []byte)) error {
	var header [frameHeaderBytes]byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header[:])
		if size == stripesFollow {
			return errStripesFollow
		}
		if size > MaxFrameBytes {
			return errOversized
		}
		if size == 0 {
			continue
		}
		frame := newFrame(int(size))
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		deliver(frame)
	}
}

// newFrame allocates a frame. A large frame ends at a page boundary, since Go starts each large
// allocation at one. A rebuild's chunk is the end of its frame, so it can then be written with
// direct I/O and no copy. That copy took 0.4 s of processor for each gigabyte.
func newFrame(size int) []byte {
	const pageBytes, largeBytes = 4 << 10, 64 << 10
	if size < largeBytes {
		return make([]byte, size)
	}
	padding := -size & (pageBytes - 1)
	return make([]byte, padding+size)[padding:]
}

// write is the writer goroutine. It sends queued frames and heartbeats.
func (c *connection) write(ctx context.Context) error {
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for last := false; !last; {
		beat := false
		select {
		case <-c.wake:
		case <-heartbeat.C:
			beat = true
		case <-ctx.Done():
			last = true
		case <-c.socket.closed:
			return nil
		}
		c.writing.Lock()
		if beat {
			_, _ = c.records.Write(make([]byte, frameHeaderBytes))
		}
		err := c.writeQueue(true)
		c.writing.Unlock()
		if err != nil {
			return err
		}
	}
	c.writing.Lock() // never unlocked: nothing may be pushed after the close below
	if c.striped {
		return c.splitter.end()
	}
	// Close only our sending side. The peer closes the connection when it has read everything. If
	// we closed it first, with the peer's heartbeats unread, the kernel would reset the
	// connection and discard the data that it has not sent yet.
	return c.secure.CloseWrite()
}

// writeQueue writes all queued frames. It packs frames into full TLS records, and records into
// few system calls. It ignores the errors of Write, because a bufio.Writer keeps its first error
// and Flush returns it. It begins striping only if it mayBlock.
func (c *connection) writeQueue(mayBlock bool) error {
	c.mu.Lock()
	c.batch, c.queue = c.queue, c.batch[:0]
	c.mu.Unlock()
	records, batch := c.records, c.batch
	if !c.striped {
		c.socket.cork()
	}
	written := 0
	for i, p := range batch {
		if p.frameBytes > 0 {
			if mayBlock && !c.striped && c.stripesWanted.Load() {
				if err := c.beginStriping(); err != nil {
					return err
				}
			}
			_, _ = records.Write(binary.LittleEndian.AppendUint32(records.AvailableBuffer(), uint32(p.frameBytes)))
		}
		_, _ = records.Write(p.data)
		if len(p.data) == 0 {
			_ = records.Flush() // see [Transport.Send]
		}
		batch[i] = part{}
		// Release queue space as we go, because a long batch on a slow link takes a long time.
		written += p.cost()
		if written >= corkBytes || i == len(batch)-1 {
			c.mu.Lock()
			c.queuedBytes -= written
			written = 0
			c.mu.Unlock()
		}
	}
	if err := records.Flush(); err != nil || c.striped {
		return err
	}
	return c.socket.uncork()
}
