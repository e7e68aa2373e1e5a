package front

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// One front's part of the reference load.
const (
	benchConnections = 8000
	benchRate        = 12_000
	benchCommitTime  = 4 * time.Millisecond
	surroundingsEnv  = "LEDGERLOG_FRONT_BENCH_CERTS"
)

// BenchmarkColdCalls measures a front's processor time for a gRPC call on a connection that has been idle for long.
// The clients and a replica that does no work run in a second process. Give it a count, such as -benchtime 200000x.
func BenchmarkColdCalls(b *testing.B) {
	for _, method := range []string{"Transfer", "GetBalance"} {
		b.Run(method, func(b *testing.B) { benchmarkColdCalls(b, method) })
	}
}

func benchmarkColdCalls(b *testing.B, method string) {
	r := newRig(b)
	child := exec.Command(os.Args[0], "-test.run=^TestSurroundings$")
	child.Env, child.Stderr = append(os.Environ(), surroundingsEnv+"="+r.certs, "GOMAXPROCS=2"), os.Stderr
	orders, _ := child.StdinPipe()
	reports, _ := child.StdoutPipe()
	r.must(child.Start())
	defer child.Wait() //nolint:errcheck // it ends with its input
	defer orders.Close()
	ask := func(order any) (report string) {
		fmt.Fprintln(orders, order)
		_, err := fmt.Fscanln(reports, &report)
		r.must(err)
		return report
	}
	r.start(ask(method))
	before := liveBytes()
	ask(r.openPort())
	ask(2 * benchConnections)
	perConnection, began, switches := (liveBytes()-before)/benchConnections, processorTime(), contextSwitches()
	b.ReportAllocs()
	b.ResetTimer()
	ask(b.N)
	b.StopTimer()
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/call")
	b.ReportMetric(float64(contextSwitches()-switches)/float64(b.N), "switches/call")
	b.ReportMetric(float64(perConnection), "live-B/connection")
	if stats := r.Stats(); stats.Writes.Answered+stats.Balances.Answered != int64(b.N+2*benchConnections) {
		b.Errorf("not every call was answered: %+v", stats)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestSurroundings is the benchmark's second process.
func TestSurroundings(t *testing.T) {
	certs := os.Getenv(surroundingsEnv)
	if certs == "" {
		t.Skip("only BenchmarkColdCalls runs this")
	}
	r, orders := &rig{TB: t, certs: certs}, bufio.NewScanner(os.Stdin)
	var answered atomic.Int64
	f := r.addReplica(0, apitest.NewLog(1))
	f.onWrite(commitInRounds(&answered))
	f.AfterRead = func() { answered.Add(1) }
	opening := ledger.Op{Kind: ledger.OpenAccount, ID: benchAccount, Currency: [3]byte{'E', 'U', 'R'}}
	f.Log.Commit(opening.Append(nil))
	orders.Scan()
	method := orders.Text()
	headers := headersOf("/" + rpc.LedgerServiceName + "/" + method)
	fmt.Println(f.address)
	orders.Scan()
	conns := r.dialAll(orders.Text())
	fmt.Println("connected")
	for sent := int64(0); orders.Scan(); fmt.Println("done") {
		var count int
		fmt.Sscan(orders.Text(), &count) //nolint:errcheck // the parent wrote it
		for began, i := time.Now(), 0; i < count; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / benchRate)))
			r.must(conns[rand.N(len(conns))].call(headers, method)) //nolint:gosec // no secret
		}
		sent += int64(count)
		r.eventually("every call is answered", func() bool { return answered.Load() == sent })
		time.Sleep(50 * time.Millisecond)
	}
}

// commitInRounds answers writes as a cluster does: together, once a millisecond, after benchCommitTime.
func commitInRounds(answered *atomic.Int64) func(replica.Write, onDone, func()) bool {
	type pending struct {
		done onDone
		due  time.Time
	}
	queue := make(chan pending, 1<<16)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			p.done([]ledger.Receipt{{Position: ledger.Position(1<<30 + answered.Add(1)), Time: time.Now().UnixNano(), Outcome: ledger.Applied}}, nil)
		}
	}()
	return func(_ replica.Write, done onDone, _ func()) bool {
		queue <- pending{done, time.Now().Add(benchCommitTime).Truncate(time.Millisecond)}
		return true
	}
}

// A blindConn sends what grpc-go would, and leaves the responses in the kernel's buffer.
type blindConn struct {
	*tls.Conn
	stream uint32
}

func dialBlind(address string, secured *tls.Config) (*blindConn, error) {
	secured = secured.Clone()
	secured.ServerName, secured.NextProtos, secured.CurvePreferences = "localhost", []string{"h2"}, []tls.CurveID{tls.X25519}
	conn, err := tls.Dial("tcp", address, secured)
	if err != nil {
		return nil, err
	}
	_, err = io.WriteString(conn, http2.ClientPreface)
	return &blindConn{conn, 1}, errors.Join(err, http2.NewFramer(conn, nil).WriteSettings())
}

func (r *rig) dialAll(address string) []*blindConn {
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	conns := make([]*blindConn, benchConnections)
	var dials errgroup.Group
	dials.SetLimit(16)
	for i := range conns {
		dials.Go(func() (err error) {
			conns[i], err = dialBlind(address, secured)
			return err
		})
	}
	r.must(dials.Wait())
	return conns
}

var benchAccount = ledger.ID(client.NewID())

func headersOf(procedure string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	for i, field := range [][2]string{
		{":method", "POST"}, // is dropped, with the update of the table's size
		{":method", "POST"},
		{":scheme", "https"},
		{":path", procedure},
		{":authority", "ledgerlog"},
		{"content-type", "application/grpc"},
		{"user-agent", "grpc-go/1.80.0"},
		{"te", "trailers"},
		{"grpc-timeout", "9999871u"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // a buffer takes everything
		if i == 0 {
			block.Reset()
		}
	}
	return block.Bytes()
}

func (c *blindConn) call(headers []byte, method string) error {
	id := func() string { return ledger.ID(client.NewID()).String() }
	body := streamcodec.AppendFrame(nil, &pb.TransferRequest{Id: id(), Debit: id(), Credit: id(), Amount: 100, Note: &pb.TransferRequest_MemoData{MemoData: make([]byte, 32)}})
	if method == "GetBalance" {
		body = streamcodec.AppendFrame(nil, &pb.GetBalanceRequest{Id: benchAccount.String()})
	}
	frame := func(b []byte, kind http2.FrameType, flags http2.Flags, payload []byte) []byte {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind)), byte(flags))
		return append(binary.BigEndian.AppendUint32(b, c.stream), payload...)
	}
	_, err := c.Write(frame(frame(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, headers), http2.FrameData, http2.FlagDataEndStream, body))
	c.stream += 2
	return err
}

func contextSwitches() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // as above
	return usage.Nvcsw
}
