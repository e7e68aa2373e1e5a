package front

import (
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	echoEnv = "LEDGERLOG_FRONT_BENCH_ECHO"
	// A gRPC transfer and its response have about these sizes, in TLS.
	echoRequestBytes, echoResponseBytes = 300, 110
	echoNap                             = 500 * time.Microsecond
)

// BenchmarkBareEcho is the roofline of [BenchmarkColdCalls]: the same connections, rate, sizes and delay, with only the kernel's work.
// A call is one read and one write. There is no TLS, no HTTP/2 and no replica.
func BenchmarkBareEcho(b *testing.B) {
	r := &rig{TB: b}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	defer listener.Close()
	child := exec.Command(os.Args[0], "-test.run=^TestEchoClients$")
	child.Env, child.Stderr = append(os.Environ(), echoEnv+"="+listener.Addr().String()), os.Stderr
	r.must(child.Start())
	defer child.Wait()         //nolint:errcheck // it is killed
	defer child.Process.Kill() //nolint:errcheck // it runs until then
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	r.must(err)
	defer unix.Close(epoll)
	for range benchConnections {
		conn, err := listener.Accept()
		r.must(err)
		file, err := conn.(*net.TCPConn).File() // Go's poller must not watch the socket
		r.must(err)
		conn.Close()
		fd, err := unix.Dup(int(file.Fd()))
		r.must(err)
		file.Close()
		defer unix.Close(fd)
		r.must(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)}))
	}
	echo(epoll, 2*benchConnections)
	began := processorTime()
	b.ResetTimer()
	echo(epoll, b.N)
	b.StopTimer()
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/call")
}

// echo answers so many calls, each after benchCommitTime.
func echo(epoll, calls int) {
	var events [256]unix.EpollEvent
	var buffer [4 << 10]byte
	var waiting [benchCommitTime / echoNap][]int // sockets, by the round in which they were read
	for round := 0; calls > 0; round++ {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(echoNap))), nil) // it may end early
		due := &waiting[round%len(waiting)]
		for _, fd := range *due {
			if n, _ := unix.Write(fd, buffer[:echoResponseBytes]); n == echoResponseBytes {
				calls--
			}
		}
		*due = (*due)[:0]
		count, _ := unix.EpollWait(epoll, events[:], 0)
		for _, event := range events[:max(count, 0)] {
			if n, _ := unix.Read(int(event.Fd), buffer[:]); n > 0 {
				*due = append(*due, int(event.Fd))
			}
		}
	}
}

// TestEchoClients is that benchmark's second process.
func TestEchoClients(t *testing.T) {
	address := os.Getenv(echoEnv)
	if address == "" {
		t.Skip("only BenchmarkBareEcho runs this")
	}
	conns := make([]net.Conn, benchConnections)
	var err error
	for i := 0; i < len(conns) && err == nil; i++ {
		conns[i], err = net.Dial("tcp", address)
	}
	request := make([]byte, echoRequestBytes)
	for began, i := time.Now(), 0; err == nil; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / benchRate)))
		_, err = conns[rand.N(len(conns))].Write(request) //nolint:gosec // no secret
	}
	t.Log(err) // the benchmark has closed its sockets
}
