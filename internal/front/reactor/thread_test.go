package reactor

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

func startThread(t *testing.T) *Thread {
	t.Helper()
	thread, err := NewThread()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(thread.Close)
	return thread
}

// adoptedPair returns both ends of a TCP connection, of which the thread has adopted the first.
func adoptedPair(t *testing.T, thread *Thread) (near, far net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if far, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if near, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	if near, err = thread.Adopt(near); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestEachProducersTasksRunOnceAndInOrder(t *testing.T) {
	const producers, tasks = 4, 2000
	thread := startThread(t)
	var ran [producers][]int
	var all sync.WaitGroup
	all.Add(producers * tasks)
	for p := range producers {
		go func() {
			for i := range tasks {
				thread.Go(func() { ran[p] = append(ran[p], i); all.Done() })
			}
		}()
	}
	all.Wait()
	for p, order := range ran {
		if len(order) != tasks || !slices.IsSorted(order) {
			t.Errorf("producer %d: %d tasks ran, sorted: %v", p, len(order), slices.IsSorted(order))
		}
	}
}

func TestARescuedThreadGoesOnBesideABlockedTask(t *testing.T) {
	thread := startThread(t)
	unblock, ran := make(chan struct{}), make(chan struct{})
	thread.Go(func() { <-unblock })
	thread.Go(func() { close(ran) }) // would panic if the first goroutine ran it again
	for waiting := true; waiting; {
		thread.Rescue()
		select {
		case <-ran:
			waiting = false
		case <-time.After(longTask):
		}
	}
	close(unblock)
	later := make(chan struct{})
	thread.Go(func() { close(later) })
	<-later
}

func TestAServedSocketCarriesEveryByteBesideASilentOne(t *testing.T) {
	thread := startThread(t)
	silent, _ := adoptedPair(t, thread)
	go Serve(silent, func() { _, _ = io.ReadAll(silent) })

	near, far := adoptedPair(t, thread)
	sent := bytes.Repeat([]byte("0123456789"), 400_000)
	go func() {
		_, _ = far.Write(sent)
		far.Close()
	}()
	var got []byte
	var err error
	Serve(near, func() { got, err = io.ReadAll(near) })
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestClosingASocketEndsItsReadAndItsWrite(t *testing.T) {
	near, far := adoptedPair(t, startThread(t))
	failures := make(chan error, 2)
	go Serve(near, func() {
		_, err := near.Read(make([]byte, 1))
		failures <- err
	})
	go func() {
		_, err := near.Write(make([]byte, 64<<20))
		failures <- err
	}()
	if _, err := far.Read(make([]byte, 1)); err != nil { // the write has begun, and can never finish
		t.Fatal(err)
	}
	near.Close()
	for range 2 {
		if <-failures == nil {
			t.Error("a call on a closed socket succeeded")
		}
	}
}

func TestLagShowsAThreadThatDoesNotGetToItsSockets(t *testing.T) {
	thread, began, release := startThread(t), make(chan struct{}), make(chan struct{})
	thread.Go(func() {
		close(began)
		<-release
	})
	<-began
	thread.Lag()
	const busy = 50 * time.Millisecond
	time.Sleep(busy)
	if lag := thread.Lag(); lag < busy {
		t.Errorf("the lag is %v", lag)
	}
	close(release)
	for thread.Lag() >= busy {
		time.Sleep(time.Millisecond)
	}
}

func TestSocketsAreReadThoughEveryTaskLeavesAndAddsAnother(t *testing.T) {
	thread := startThread(t)
	near, far := adoptedPair(t, thread)
	serving, read := make(chan struct{}), make(chan struct{})
	go Serve(near, func() {
		close(serving)
		_, _ = near.Read(make([]byte, 1)) // any end will do
		close(read)
	})
	<-serving
	gaveUp := make(chan struct{})
	var task func()
	began := time.Now()
	task = func() {
		select {
		case <-read:
		default:
			if time.Since(began) > 30*time.Second {
				close(gaveUp)
				return
			}
			thread.Go(task)
			thread.Leave()
		}
	}
	thread.Go(func() {
		_, _ = far.Write([]byte{1}) // a failure shows below
		task()
	})
	select {
	case <-read:
	case <-gaveUp:
		t.Error("the socket was never read")
	}
}
