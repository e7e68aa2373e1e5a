package api_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"runtime"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

func (d *harness) credentials(name string) *tls.Config {
	config, err := client.LoadTLS(d.certs, name)
	d.must(err)
	return config
}

// liveHeap returns the size of the heap once the process has stopped allocating. A collection
// keeps all that is allocated while it runs, and pools fill again meanwhile. So a figure that is
// taken while the server still reads what a test has sent includes garbage.
func liveHeap() int64 {
	const quietBytes, maxTries = 64 << 10, 100
	var before, after runtime.MemStats
	for range maxTries {
		runtime.ReadMemStats(&before)
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&after)
		if after.TotalAlloc-before.TotalAlloc < quietBytes {
			break
		}
	}
	return int64(after.HeapAlloc)
}

// A memoryAttack makes the server hold about a mebibyte, and returns once it does or has
// been cut off.
type memoryAttack func(d *harness, config *tls.Config)

// unfinished is a frame of a mebibyte, but for its last byte.
var unfinished = append([]byte{0, 0, 0x10, 0, 0}, make([]byte, 1<<20-1)...)

// h2 returns a client that accepts only a little of each answer.
func (d *harness) h2(config *tls.Config) *http.Client {
	transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 512}}
	d.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func unfinishedCall(procedure, kind string) memoryAttack {
	return func(d *harness, config *tls.Config) {
		body, sender := io.Pipe()
		d.Cleanup(func() { sender.Close() })
		request, err := http.NewRequestWithContext(d.Context(), http.MethodPost, "https://"+d.address+procedure, body)
		d.must(err)
		request.Header.Set("Content-Type", kind)
		web := d.h2(config)
		go func() {
			if response, err := web.Do(request); err == nil {
				response.Body.Close()
			}
			body.Close()
		}()
		_, _ = sender.Write(unfinished)
	}
}

func unreadTails(d *harness, config *tls.Config) {
	tails := rpc.NewLedgerServiceClient(d.h2(config), "https://"+d.address, connect.WithGRPC())
	for range 6 {
		if stream, err := tails.Tail(d.Context(), connect.NewRequest(&pb.TailRequest{})); err == nil {
			stream.ResponseHeader() // waits for the page to be on its way
		}
	}
}

func unreadAnswers(d *harness, config *tls.Config) {
	stream := rpc.NewLedgerServiceClient(d.h2(config), "https://"+d.address, connect.WithGRPC()).Stream(d.Context())
	page, _ := d.replica.Records(1, 0)
	_ = stream.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: bytes.Repeat(page[0].Op.ID[:], streamcodec.MaxIDs/2)})
	stream.ResponseHeader()
}

var memoryAttacks = map[string]memoryAttack{
	"unfinished frames":   func(d *harness, config *tls.Config) { _, _ = d.bareWith(config).Write(unfinished) },
	"unfinished messages": unfinishedCall(service+"Stream", "application/grpc"),
	"unfinished bodies":   unfinishedCall(service+"Submit", "application/json"),
	"unread answers":      unreadAnswers,
	"unread tails":        unreadTails,
}

// The heap is the whole process's, so this test runs beside no other, and allows for
// what the attacker's own connections take.
func TestAClientThatHoldsMemoryIsBoundedAndCostsOthersNothing(t *testing.T) {
	const limit, attemptedBytes = 16 << 20, 128 << 20
	for name, memoryAttack := range memoryAttacks {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{MaxHeldBytes: limit})
			d.replica.Log.Commit(transfers(50, ledger.MaxMemoBytes))
			// One innocent client has another certificate, and is slow to send a large request.
			// The other has the attacker's, and is prompt.
			slow, twin := d.bareWith(d.credentials("admin")), d.bareWith(d.credentials("write"))
			large := streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(900, ledger.MaxMemoBytes)})
			_, err := slow.Write(large[:len(large)-1])
			d.must(err)

			before := liveHeap()
			for range attemptedBytes >> 20 {
				memoryAttack(d, d.credentials("write"))
				if answer := d.ask(twin, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)}); answer.GetFailure() != nil {
					t.Fatal(answer)
				}
			}
			held := liveHeap() - before
			t.Logf("the heap has grown by %d MiB", held>>20)
			if held > 2*limit {
				t.Errorf("that is far beyond the limit of %d MiB", limit>>20)
			}

			_, err = slow.Write(large[len(large)-1:])
			d.must(err)
			if answer, err := slow.Receive(); err != nil || answer.GetFailure() != nil {
				t.Errorf("the slow innocent client got %v, %v", answer, err)
			}
		})
	}
}

func TestIdleStreamsCountToo(t *testing.T) {
	d := open(t, api.Options{Plaintext: true, MaxHeldBytes: 4 << 20})
	streams := d.grpc(nil)
	for range 200 {
		stream := streams.Stream(t.Context())
		_ = stream.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING})
		if _, err := stream.Receive(); err != nil {
			return
		}
	}
	t.Error("the server holds 200 streams in 4 MiB")
}

// If any bytes stayed charged, a well-behaved client would be evicted sooner or later.
func TestFinishedRequestsReleaseTheirMemory(t *testing.T) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{Plaintext: true, MaxHeldBytes: 16 << 20})
			e, ops := connect(d), transfers(50, ledger.MaxMemoBytes)
			for range 400 {
				for verb, payload := range map[pb.Verb][]byte{
					pb.Verb_VERB_SUBMIT: ops, pb.Verb_VERB_LOOKUPS: bytes.Repeat(ops[1:17], 50), pb.Verb_VERB_PROBE: nil, pb.Verb_VERB_READ_LOG: {0},
				} {
					d.replica.Log.Commit(ops) // so that a page is never waited for
					if answer := d.ask(e, &pb.StreamRequest{Tag: 1, Verb: verb, Payload: payload}); answer.GetFailure() != nil {
						t.Fatal(answer)
					}
				}
			}
		})
	}
}

func TestOneCertificateCannotTakeTheLogFromTheOthers(t *testing.T) {
	d := open(t, api.Options{}, withoutTimeouts)
	d.replica.Log.Commit(transfers(4, ledger.MaxMemoBytes))
	attacker := rpc.NewLedgerServiceClient(d.h2(d.credentials("write")), "https://"+d.address, connect.WithGRPC())
	for range 1024 {
		stream, err := attacker.Tail(t.Context(), connect.NewRequest(&pb.TailRequest{}))
		d.must(err)
		stream.ResponseHeader()
	}
	for name, admitted := range map[string]bool{"write": false, "read": true} {
		if _, err := d.grpc(d.credentials(name)).ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{})); (err == nil) != admitted {
			t.Errorf("the %s certificate got %v", name, err)
		}
	}
}
