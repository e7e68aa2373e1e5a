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
	return &connection{socket: socket, secure: secure, peer: peer, lane: lane, log: &t.log, wake: make(chan struct{}, 1)}
}

func (c *connection) send(parts ...[]byte) {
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
	signal(c.wake)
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
	records := bufio.NewWriterSize(c.secure, recordBytes)
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	var batch []part
	for last := false; !last; {
		select {
		case <-c.wake:
		case <-heartbeat.C:
			_, _ = records.Write(make([]byte, frameHeaderBytes))
		case <-ctx.Done():
			last = true
		case <-c.socket.closed:
			return nil
		}
		c.mu.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.mu.Unlock()
		if err := c.writeBatch(records, batch); err != nil {
			return err
		}
	}
	// The peer hangs up when it has read this far. Were we to do so first, with its
	// heartbeats unread, the kernel would throw away what we have yet to send.
	return c.secure.CloseWrite()
}

// writeBatch packs frames into full TLS records, and records into few writes.
// A bufio.Writer keeps its first error for Flush to return.
func (c *connection) writeBatch(records *bufio.Writer, batch []part) error {
	c.socket.cork()
	written := 0
	for i, p := range batch {
		if p.frameBytes > 0 {
			_, _ = records.Write(binary.LittleEndian.AppendUint32(records.AvailableBuffer(), uint32(p.frameBytes)))
		}
		_, _ = records.Write(p.data)
		batch[i] = part{}
		// A long batch on a slow link makes room as it goes.
		if written += p.cost(); written >= corkBytes || i == len(batch)-1 {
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
