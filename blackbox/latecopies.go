package main

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// largeMemo is a size in bytes that tells a write from everything else that a client sends after its handshake.
const largeMemo = 1000

// A delayLine is a TCP proxy in front of a client port. While it is locked, bytes wait in it, as they would in a frozen machine.
type delayLine struct {
	net.Listener
	sync.RWMutex
	trap atomic.Bool  // the next large request locks the line
	rate atomic.Int64 // bytes a second, for each direction of each connection; 0 for no limit
}

// newDelayLine leads its first connection to the first target, its second to the second, and so on. The last target gets all the rest.
func newDelayLine(targets ...string) *delayLine {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	d := &delayLine{Listener: listener}
	go func() {
		for near, err := d.Accept(); err == nil; near, err = d.Accept() {
			far, err := net.Dial("tcp", targets[0])
			if len(targets) > 1 {
				targets = targets[1:]
			}
			if err != nil {
				near.Close()
				continue
			}
			go d.carry(near, far, true)
			go d.carry(far, near, false)
		}
	}()
	return d
}

func (d *delayLine) carry(in io.Reader, out io.WriteCloser, requests bool) {
	const handshakeFlights = 2 // that a client sends
	defer out.Close()
	buffer := make([]byte, 16<<10)
	for reads := 1; ; reads++ {
		size, readErr := in.Read(buffer)
		if requests && reads > handshakeFlights && size > largeMemo && d.trap.CompareAndSwap(true, false) {
			d.Lock()
		}
		if rate := d.rate.Load(); rate > 0 {
			time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
		}
		d.RLock()
		_, err := out.Write(buffer[:size])
		d.RUnlock()
		if readErr != nil || err != nil {
			return
		}
	}
}

// lateCopies delays copies of writes until their ids have expired, in each form of the API. Each copy is sent inside the
// duplicate window: either before the attempt that commits, or as a retry near the window's end.
func (c *cluster) lateCopies([]int) {
	defer c.surge(c.surgers, 4, 16, 100*time.Millisecond, false)() // history expires only at a checkpoint
	var copies sync.WaitGroup
	for _, via := range everyVia {
		for _, age := range []time.Duration{0, c.retainAge * 8 / 10} {
			at := pick(c.all()...)
			line := newDelayLine(clientAddress(at))
			defer line.Close()
			behind, err := dial([]string{line.Addr().String()}, c.certs(), "write")
			must(err)
			copies.Go(func() { c.lateCopy(line, behind[0], via, at, age) })
		}
	}
	line := newDelayLine(clientAddress(pick(c.all()...)))
	defer line.Close()
	c.lateRetryByCommand(line)
	copies.Wait()
}

// lateRetryByCommand delays a retry that the Go client sends near the end of the window. That client may send further copies by itself.
func (c *cluster) lateRetryByCommand(line *delayLine) {
	op, _ := c.transfer(0)
	op.Memo = strings.Repeat("m", largeMemo)
	next := time.Now().Add(c.retainAge * 8 / 10)
	if c.transferByCommand(op, c.retainAge/10).Answer != answered {
		return
	}
	time.Sleep(time.Until(next))
	line.trap.Store(true)
	answer := make(chan Call)
	go func() { answer <- c.transferByCommand(op, 2*c.retainAge, "--address", line.Addr().String()) }()
	expired := c.awaitExpiry(op.ID, 3*c.retainAge)
	held := !line.trap.Swap(false)
	if held {
		line.Unlock()
	}
	if call := <-answer; held && expired {
		c.observe("late-copy", false, call.Answer == answered && !call.Duplicate, "a retry that the Go client sent inside the window, and that arrived after it, ran as a new write")
	}
}

// lateCopy sends a copy of one write through a delay line, when the write is of the given age.
func (c *cluster) lateCopy(line *delayLine, behind endpoint, via string, at int, age time.Duration) {
	op, _ := c.transfer(0)
	before := c.highest.Load()
	commit := func() {
		ctx, cancel := context.WithTimeout(c.ctx, c.retainAge/10) // so that no attempt leaves after the window
		defer cancel()
		c.persist(ctx, single(write, op), new(c.anywhere()))
	}
	if age > 0 {
		next := time.Now().Add(age)
		commit()
		time.Sleep(time.Until(next))
		commit()
	}
	c.attemptAt(behind, single(balance, Op{ID: op.Debit}), via, at) // this opens the connection
	line.Lock()
	late, answer := single(write, op), make(chan Call)
	late.patience = 4 * c.retainAge
	go func() { answer <- c.attemptAt(behind, late, via, at)[0] }()
	if age == 0 {
		commit()
	}
	expired := c.awaitExpiry(op.ID, 3*c.retainAge)
	line.Unlock()
	if call := <-answer; expired {
		c.observe("late-copy", false, call.Answer == answered && !call.Duplicate,
			"a copy that left by %s when its id was %v old, and arrived after the id had expired, ran as a new write", via, age)
	}
	if expired && (via == viaGRPC || via == viaJSON) {
		retry := single(write, op)
		retry.after = &before
		call := c.attempt(retry, via, c.anywhere())[0]
		c.observe("late-copy", false, call.Answer == answered && !call.Duplicate, "a retry by %s that named `after`, and left outside the window, ran as a new write", via)
	}
}

// awaitExpiry reports whether a payment's record was seen to have expired. Its look-ups are not recorded.
func (c *cluster) awaitExpiry(id string, limit time.Duration) bool {
	for began := c.now(); c.now() < began+limit; time.Sleep(200 * time.Millisecond) {
		at := c.anywhere()
		call := c.load.exchange(c.endpoints[at], single(lookup, Op{ID: id}), viaGRPC, at)[0]
		hasBody := call.Entry.Op.Debit != ""
		if call.expired() || call.Answer == answered && !hasBody && call.Found {
			return true
		}
		if *archived && hasBody && float64(call.Entry.Position) < c.endpoints[at].standing().Oldest {
			return true // the body has come from the archive
		}
	}
	return false
}
