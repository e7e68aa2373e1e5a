package reactor

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// A port is one thread with its pool. Nothing calls Rescue, so a task that holds the thread hangs the test.
type port struct {
	*testing.T
	thread   *Thread
	pool     Pool
	listener net.Listener
}

func newPort(t *testing.T) *port {
	p := &port{T: t}
	var err error
	p.thread, err = NewThread()
	p.must(err)
	p.listener, err = net.Listen("tcp", "127.0.0.1:0")
	p.must(err)
	t.Cleanup(func() { p.listener.Close(); p.thread.Close(); p.pool.Close() })
	return p
}

func (p *port) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *port) accept() (server, client net.Conn) {
	client, err := net.Dial("tcp", p.listener.Addr().String())
	p.must(err)
	server, err = p.listener.Accept()
	p.must(err)
	p.Cleanup(func() { client.Close(); server.Close() })
	return server, client
}

func (p *port) connect() (*Conn, net.Conn) {
	server, client := p.accept()
	conn := p.thread.Take(server, &p.pool)
	p.Cleanup(func() { conn.Close() })
	if _, err := conn.TryRead(make([]byte, 8)); !errors.Is(err, ErrDrained) {
		p.Fatalf("a new connection gave %v", err)
	}
	return conn, client
}

// echo serves a connection as the client port does.
func echo(c *Conn) {
	buffer := make([]byte, 1000)
	for {
		n, err := c.TryRead(buffer)
		if errors.Is(err, ErrDrained) {
			c.Park(func() { echo(c) })
			return
		} else if err != nil {
			c.Close()
			return
		}
		_, _ = c.Write(buffer[:n])
	}
}

func (p *port) expectEcho(client net.Conn, size int) {
	sent := bytes.Repeat([]byte("0123456"), size)[:size]
	go func() {
		_, _ = client.Write(sent)
		_ = client.(*net.TCPConn).CloseWrite() // often in the same event as the last bytes
	}()
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, sent) {
		p.Errorf("%d of %d bytes came back, with %v", len(got), size, err)
	}
}

func TestAParkedConnectionIsResumedOnce(t *testing.T) {
	for name, cause := range map[string]func(server, client net.Conn){
		"bytes arrive":      func(_, client net.Conn) { _, _ = client.Write([]byte("x")) },
		"the client leaves": func(_, client net.Conn) { client.Close() },
		"the server closes": func(server, _ net.Conn) { server.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			p, resumed := newPort(t), make(chan struct{}, 8)
			server, client := p.connect()
			idle, _ := p.connect()
			resume := func() { resumed <- struct{}{} }
			idle.Park(resume)
			server.Park(resume)
			cause(server, client)
			<-resumed
			server.Park(resume) // the cause still holds, although it came before this call
			<-resumed

			other, otherClient := p.connect()
			echo(other)
			p.expectEcho(otherClient, 1)
			if len(resumed) > 0 {
				t.Error("a connection was resumed without a cause, or twice")
			}
		})
	}
}

func TestEveryByteOfManyConnectionsIsServed(t *testing.T) {
	p := newPort(t)
	var clients []net.Conn
	for range minNap/napPerSocket + 100 {
		server, client := p.connect()
		echo(server)
		clients = append(clients, client)
	}
	done := make(chan struct{})
	for i, client := range clients {
		go func() {
			p.expectEcho(client, []int{1, 999, 1000, 1001, 5 * LightBytes}[i%5])
			done <- struct{}{}
		}()
	}
	for range clients {
		<-done
	}
}

func TestSlowClientsDelayNoOther(t *testing.T) {
	p, ended := newPort(t), make(chan error)
	large := make([]byte, 32<<20)
	mute, _ := p.connect()
	deaf, deafClient := p.connect()
	late, _ := p.connect()
	p.must(late.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
	for _, wait := range []func([]byte) (int, error){mute.Read, deaf.Write, late.Write} {
		p.thread.Go(func() {
			_, err := wait(large)
			ended <- err
		})
	}
	server, client := p.connect()
	echo(server)
	p.expectEcho(client, 10)

	if err := <-ended; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the write with a deadline got %v", err)
	}
	_, err := io.CopyN(io.Discard, deafClient, int64(len(large)))
	p.must(errors.Join(err, <-ended))
	mute.Close()
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read got %v", err)
	}
}

func TestWhenReadableWaitsForTheFirstByte(t *testing.T) {
	p, readable := newPort(t), make(chan net.Conn, 2)
	silent, _ := p.accept()
	server, client := p.accept()
	for _, conn := range []net.Conn{silent, server} {
		defer p.thread.WhenReadable(conn, func() { readable <- conn })()
	}
	_, err := client.Write([]byte("x"))
	p.must(err)
	if <-readable != server || HungUp(server) {
		t.Error("the wrong connection was reported")
	}
	client.Close()
	_, err = io.ReadAll(server)
	if err != nil || !HungUp(server) || len(readable) > 0 {
		t.Errorf("after the client has left, the error is %v, and there are %d more reports", err, len(readable))
	}
}

func TestABlockedJobDelaysNoOther(t *testing.T) {
	var pool Pool
	defer pool.Close()
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	for range 2 * maxIdleWorkers {
		pool.Go(func() { started <- struct{}{}; <-release })
		<-started
	}
}

func TestAFullUrgentSocketHoldsUpNoOtherTask(t *testing.T) {
	thread := startThread(t)
	near, far := adoptedPair(t, thread)
	near.(*Socket).urgent = true
	sent, written := make([]byte, 32<<20), make(chan error, 1)
	for i := range sent {
		sent[i] = byte(i / 251)
	}
	thread.Go(func() {
		_, err := near.Write(sent)
		written <- err
	})
	ran := make(chan struct{})
	thread.Go(func() { close(ran) })
	<-ran
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(far, got); err != nil || <-written != nil || !bytes.Equal(got, sent) {
		t.Errorf("the bytes differ: %v", err)
	}
}
