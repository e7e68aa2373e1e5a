//go:build linux

package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	east = Node{"replica-0", "east"}
	west = Node{"replica-1", "west"}
)

const gigabit = 125_000_000

// A bench is a network with one route, from east to west.
type bench struct {
	*Network
	t        testing.TB
	listener net.Listener
	address  string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newBench(t testing.TB, shape Shape) *bench {
	b := &bench{t: t, Network: must(New([]Link{{[2]string{"east", "west"}, shape}}, 1))}
	b.listener = must(net.Listen("tcp", "127.0.0.1:0"))
	b.address = must(b.Add(Route{east, west, "127.0.0.1:0", b.listener.Addr().String()}))
	t.Cleanup(func() { b.Close(); b.listener.Close() })
	return b
}

// connect returns both ends of a connection that has carried one byte.
func (b *bench) connect() (near, far net.Conn) {
	near = must(net.Dial("tcp", b.address))
	far = must(b.listener.Accept())
	b.t.Cleanup(func() { near.Close(); far.Close() })
	send(near, far, "!")
	return near, far
}

func send(from, to net.Conn, text string) {
	must(from.Write([]byte(text)))
	must(io.ReadFull(to, make([]byte, len(text))))
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(30 * time.Millisecond))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v, want silence", n, err)
	}
	_ = conn.SetReadDeadline(time.Time{})
}

func TestBytesArriveIntactAndNoFasterThanTheCap(t *testing.T) {
	for name, inbound := range map[string]int64{"between sites": 0, "at the receiver": gigabit / 4} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, Shape{RoundTrip: 4 * time.Millisecond, Jitter: time.Millisecond, BytesPerSecond: gigabit, Queue: 2 * time.Millisecond})
			b.Limit(west.Name, Shape{BytesPerSecond: inbound, Queue: 2 * time.Millisecond})
			sent := make([]byte, 3<<20)
			must(rand.Read(sent))
			const connections = 3
			received, started := make(chan []byte), time.Now()
			for range connections {
				near, far := b.connect()
				go func() { must(near.Write(sent)); near.Close() }()
				go func() { received <- must(io.ReadAll(far)) }()
			}
			for range connections {
				if !bytes.Equal(<-received, sent) {
					t.Error("the bytes changed on the way")
				}
			}
			rate := float64(connections*len(sent)) / time.Since(started).Seconds()
			if rate > gigabit || inbound > 0 && rate > float64(inbound) {
				t.Errorf("%.0f bytes a second is above the shared cap", rate)
			}
		})
	}
}

func TestNothingIsEarly(t *testing.T) {
	b := newBench(t, Shape{RoundTrip: 2 * time.Millisecond})
	b.Limit(west.Name, Shape{RoundTrip: time.Millisecond})
	near, far := b.connect()
	for range 20 {
		started := time.Now()
		send(near, far, "ping")
		send(far, near, "pong")
		if took := time.Since(started); took < 3*time.Millisecond {
			t.Fatalf("a round trip took only %v", took)
		}
	}
	if stats := b.Stats(); stats.Writes != 41 || stats.Bytes[Path{west.Name, east.Name}] != 80 {
		t.Errorf("stats are %+v", stats)
	}
}

func TestFlowsTakeTurnsAtAFullQueue(t *testing.T) {
	const length = 10 * time.Millisecond
	var queue bottleneck
	queue.set(gigabit, length)
	var bulk, live stage
	bulk.push(packet{bytes: 100 << 20})
	for bulk.next() < time.Second/2 {
		bulk.pass(&queue)
	}
	live.push(packet{100, time.Second / 2})
	if waited := live.pass(&queue).due - time.Second/2; waited < length || waited > length+100*time.Microsecond {
		t.Errorf("a small packet waited %v behind a flood, want one full queue", waited)
	}
}

func TestACutWorksOneWayAndHeals(t *testing.T) {
	b := newBench(t, Shape{})
	near, far := b.connect()
	b.Cut([]Path{{east.Name, west.Name}})
	must(near.Write([]byte("late")))
	send(far, near, "heard")
	near.Close()
	expectSilence(t, far)
	b.Cut(nil)
	if got := must(io.ReadAll(far)); string(got) != "late" {
		t.Errorf("got %q", got)
	}
}

func TestHeldBytesOutliveTheirSender(t *testing.T) {
	b := newBench(t, Shape{RoundTrip: time.Millisecond})
	near, far := b.connect()
	b.Hold(east.Name)
	must(near.Write([]byte("old vote")))
	near.Close()
	for range 2 {
		must(far.Write([]byte("to the dead")))
		expectSilence(t, far)
	}
	b.connect() // the successor is heard
	if held := b.Release(east.Name); held != 8 {
		t.Errorf("released %d bytes", held)
	}
	if got, _ := io.ReadAll(far); string(got) != "old vote" {
		t.Errorf("got %q", got)
	}
}

func TestDropAndRefusal(t *testing.T) {
	b := newBench(t, Shape{RoundTrip: time.Millisecond})
	near, far := b.connect()
	if dropped := b.Drop([]Path{{east.Name, west.Name}}); dropped != 1 {
		t.Errorf("dropped %d connections", dropped)
	}
	b.listener.Close()
	for _, conn := range []net.Conn{near, far, must(net.Dial("tcp", b.address))} {
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Error("a dead connection gave a byte")
		}
		conn.Close()
	}
}

// BenchmarkRoundTrip measures a 2 ms link from outside: idle, and beside a flood
// that keeps its 10 ms queue full.
func BenchmarkRoundTrip(b *testing.B) {
	for _, name := range []string{"idle", "flooded"} {
		b.Run(name, func(b *testing.B) {
			network := newBench(b, Shape{RoundTrip: 2 * time.Millisecond, Jitter: 0, BytesPerSecond: gigabit, Queue: 10 * time.Millisecond})
			near, far := network.connect()
			if name == "flooded" {
				source, sink := network.connect()
				go func() { _, _ = io.Copy(io.Discard, sink) }()
				go func() {
					for block, err := make([]byte, 1<<20), error(nil); err == nil; {
						_, err = source.Write(block)
					}
				}()
			}
			var trips []time.Duration
			for b.Loop() {
				started := time.Now()
				send(near, far, "ping")
				send(far, near, "pong")
				trips = append(trips, time.Since(started))
			}
			slices.Sort(trips)
			stats := network.Stats()
			b.ReportMetric(float64(trips[len(trips)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(trips[len(trips)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(stats.LateP50.Microseconds()), "late-p50-µs")
			b.ReportMetric(float64(stats.LateP99.Microseconds()), "late-p99-µs")
			b.ReportMetric(float64(stats.Bytes[Path{east.Name, west.Name}])*8e-6/b.Elapsed().Seconds(), "Mbit/s")
		})
	}
}

// BenchmarkGoTimer shows why the emulator does not use time.Sleep.
func BenchmarkGoTimer(b *testing.B) {
	for b.Loop() {
		time.Sleep(72 * time.Microsecond)
	}
}

func TestRunningOutOfDescriptorsIsReported(t *testing.T) {
	b := newBench(t, Shape{})
	b.connect()
	if b.Stats().OutOfDescriptors {
		t.Fatal("one connection starved it")
	}
	socket := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(socket)
	var limit unix.Rlimit
	must(0, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	must(0, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	defer func() { must(0, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()

	address := netip.MustParseAddrPort(b.address)
	must(0, unix.Connect(socket, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	for began := time.Now(); !b.Stats().OutOfDescriptors; runtime.Gosched() {
		if time.Since(began) > time.Minute {
			t.Fatal("it said nothing")
		}
	}
}
