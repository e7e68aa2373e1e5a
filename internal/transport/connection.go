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
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// On the wire a frame is its length, in four little-endian bytes, and then its
// bytes. An empty frame is a heartbeat.
const (
	frameHeaderBytes = 4
	recordBytes      = 16 << 10 // the most that a TLS record holds

	// maxQueuedBytes bounds what one connection has taken and not yet written. Each
	// part is charged a little extra, which bounds their number too.
	maxQueuedBytes = 2 * MaxFrameBytes
	partCostBytes  = 64

	// pushBytes is the most that a sender encrypts and writes by itself.
	pushBytes = 32 << 10

	// lingerTimeout is how long Close lets queued frames drain.
	lingerTimeout = 200 * time.Millisecond
)

var errOversized = fmt.Errorf("a frame is larger than %d bytes", MaxFrameBytes)

// A connection is a greeted socket, with a goroutine for each direction. The
// writer takes all that was queued while it was busy, so batches grow with load
// and a lone frame waits for nothing.
type connection struct {
	socket *socket
	secure *tls.Conn
	peer   vsr.Slot
	lane   lane
	log    *throttledLog
	wake   chan struct{}

	writing sync.Mutex // held by the writer while it has a batch, or by push
	records *bufio.Writer
	batch   []part

	mu          sync.Mutex
	queue       []part
	queuedBytes int // with the batch that is being written
	ended       bool
}

type part struct {
	data       []byte
	frameBytes int // if this part begins a frame
}

func (p part) cost() int { return len(p.data) + partCostBytes }

func (t *Transport) newConnection(socket *socket, secure *tls.Conn, peer vsr.Slot, lane lane) *connection {
	return &connection{
		socket: socket, secure: secure, peer: peer, lane: lane, log: &t.log,
		wake: make(chan struct{}, 1), records: bufio.NewWriterSize(secure, recordBytes),
	}
}

func (c *connection) send(parts ...[]byte) {
	c.enqueue(parts)
	signal(c.wake)
}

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
		c.queue, size = append(c.queue, part{data, size}), 0
	}
	c.queuedBytes += cost
}

// push writes a short queue on the caller's goroutine, as far as the kernel takes
// it without waiting. Waking the writer would cost more than the write does.
func (c *connection) push() {
	c.mu.Lock()
	empty, short := len(c.queue) == 0, c.queuedBytes <= pushBytes
	c.mu.Unlock()
	if empty {
		return
	}
	if !short || !c.socket.canHurry() || !c.writing.TryLock() {
		signal(c.wake)
		return
	}
	defer c.writing.Unlock()
	c.socket.hurry(true)
	err := c.writeQueue()
	if left := c.socket.hurry(false); err != nil {
		c.socket.close(err)
	} else if left {
		signal(c.wake)
	}
}

// run moves frames both ways until the socket fails or ctx ends, and says why.
func (c *connection) run(ctx context.Context, deliver func(frame []byte)) error {
	defer context.AfterFunc(ctx, c.linger)()
	var writer sync.WaitGroup
	writer.Go(func() {
		if err := c.write(ctx); err != nil {
			c.socket.close(err)
		}
	})
	c.socket.widen()
	err := readFrames(c.secure, func(frame []byte) {
		if ctx.Err() == nil {
			deliver(frame)
		}
	})
	if errors.Is(err, io.EOF) {
		err = errors.New("closed by the other end")
	}
	c.socket.close(err)
	writer.Wait()

	// A reply function may keep the connection in memory, but not its frames.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended, c.queue = true, nil
	return c.socket.cause(err)
}

func (c *connection) linger() {
	if c.lane == protocolLane {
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
		if size > MaxFrameBytes {
			return errOversized
		}
		if size == 0 {
			continue
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		deliver(frame)
	}
}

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
		err := c.writeQueue()
		c.writing.Unlock()
		if err != nil {
			return err
		}
	}
	c.writing.Lock() // for good: nothing may be pushed after the goodbye
	// The peer hangs up when it has read this far. Were we to do so first, with its
	// heartbeats unread, the kernel would throw away what we have yet to send.
	return c.secure.CloseWrite()
}

// writeQueue packs frames into full TLS records, and records into few writes.
// A bufio.Writer keeps its first error for Flush to return.
func (c *connection) writeQueue() error {
	c.mu.Lock()
	c.batch, c.queue = c.queue, c.batch[:0]
	c.mu.Unlock()
	records, batch := c.records, c.batch
	c.socket.cork()
	written := 0
	for i, p := range batch {
		if p.frameBytes > 0 {
			_, _ = records.Write(binary.LittleEndian.AppendUint32(records.AvailableBuffer(), uint32(p.frameBytes)))
		}
		_, _ = records.Write(p.data)
		batch[i] = part{}
		// A long batch on a slow link makes room as it goes.
		written += p.cost()
		if written >= corkBytes || i == len(batch)-1 {
			c.mu.Lock()
			c.queuedBytes, written = c.queuedBytes-written, 0
			c.mu.Unlock()
		}
	}
	if err := records.Flush(); err != nil {
		return err
	}
	return c.socket.uncork()
}
