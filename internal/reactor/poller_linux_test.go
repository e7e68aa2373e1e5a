package reactor

import (
	"net"
	"testing"
)

// A watched is the server's end of a connection. resumed gets a value each time that it is resumed.
type watched struct {
	*Watch
	server, client net.Conn
	resumed        chan struct{}
}

func watchOne(t *testing.T, poller *Poller) *watched {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	w := &watched{resumed: make(chan struct{}, 8)}
	if w.client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if w.server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.client.Close(); w.server.Close() })
	w.Watch = poller.Watch(w.server, func() { w.resumed <- struct{}{} })
	return w
}

func TestAParkedConnectionIsResumedOnce(t *testing.T) {
	causes := map[string]func(*Poller, *watched){
		"bytes arrive":      func(_ *Poller, w *watched) { _, _ = w.client.Write([]byte("x")) },
		"the client leaves": func(_ *Poller, w *watched) { w.client.Close() },
		"the server closes": func(_ *Poller, w *watched) { w.server.Close(); w.Close() },
		"the poller closes": func(p *Poller, _ *watched) { p.Close() },
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			var pool Pool
			defer pool.Close()
			poller := NewPoller(&pool)
			defer poller.Close()
			w, idle := watchOne(t, poller), watchOne(t, poller)
			idle.Park()

			w.Park()
			cause(poller, w)
			<-w.resumed
			w.Park() // the cause still holds, although it came before this call
			<-w.resumed
			if w.parked.Load() || len(w.resumed) > 0 {
				t.Error("the connection was resumed more often than it was parked")
			}
			if !idle.parked.Load() && name != "the poller closes" {
				t.Error("an idle connection was resumed")
			}
		})
	}
}

func TestMoreConnectionsThanOnePollReturnsAreAllResumed(t *testing.T) {
	var pool Pool
	defer pool.Close()
	poller := NewPoller(&pool)
	defer poller.Close()
	var all []*watched
	for range 3 * eventsPerPoll {
		all = append(all, watchOne(t, poller))
		all[len(all)-1].Park()
	}
	poller.mu.Lock() // so that the events pile up
	for _, w := range all {
		_, _ = w.client.Write([]byte("x"))
	}
	poller.mu.Unlock()
	for _, w := range all {
		<-w.resumed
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
