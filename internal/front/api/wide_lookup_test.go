package api_test

import (
	"bytes"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// wideLookup commits a transaction of 256 legs, and returns a request that names it count times.
func (d *harness) wideLookup(count int) *pb.BatchLookupRequest {
	leg := &pb.Leg{Debit: client.NewID().String(), Credit: client.NewID().String(), Amount: 1}
	wide := &pb.Transaction{Id: client.NewID().String(), Legs: slices.Repeat([]*pb.Leg{leg}, 256)}
	write := &pb.SubmitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Transaction{Transaction: wide}}}}
	_, err := d.grpc(d.credentials("write")).Submit(d.Context(), connect.NewRequest(write))
	d.must(err)
	return &pb.BatchLookupRequest{Ids: slices.Repeat([]string{wide.GetId()}, count), Understands: streamcodec.PaymentsVersion}
}

// A readCounter is a backend that counts the reads that it has answered.
type readCounter struct {
	*apitest.Replica
	reads atomic.Int64
}

func (r *readCounter) Read(query replica.Query, done func(replica.Answer, error)) {
	r.Replica.Read(query, done)
	r.reads.Add(1)
}

// An encoding takes a processor, and keeps its memory even if the quota closes its connection.
func TestACertificateEncodesOneWideLookupAtATime(t *testing.T) {
	if count := encodingsAtOnce(t, 16, 16, "write", 16); count != 2 {
		t.Errorf("two certificates have %d responses being encoded", count)
	}
}

func TestOneCertificatesCallsLeaveAProcessorForOthers(t *testing.T) {
	processors := max(runtime.GOMAXPROCS(0), 2)
	if count := encodingsAtOnce(t, 4*processors, 1, "write", 1); count > processors {
		t.Errorf("%d responses are being encoded on %d processors, and all but one are one certificate's", count, processors)
	}
}

func TestASmallLookupDoesNotWaitBehindItsCertificatesWideOnes(t *testing.T) {
	if count := encodingsAtOnce(t, 4, 64, "read", 16); count != 2 {
		t.Errorf("%d responses of two sizes are being encoded", count)
	}
}

// encodingsAtOnce looks up some ids on each connection of the certificate "read", and then lastIDs with the certificate last.
// It returns how many of the responses are being encoded before any is finished.
func encodingsAtOnce(t *testing.T, connections, ids int, last string, lastIDs int) int {
	var encodings atomic.Int64
	finish := make(chan struct{})
	backend := &readCounter{Replica: &apitest.Replica{Log: apitest.NewLog(1)}}
	d := open(t, api.Options{Backend: backend}, func(s *api.Server) {
		s.BeforeEncoding(service+"BatchLookup", func() {
			encodings.Add(1)
			<-finish
		})
	})
	request, lastRequest := d.wideLookup(ids), d.wideLookup(lastIDs)
	var calls sync.WaitGroup
	lookUp := func(certificate string, request *pb.BatchLookupRequest) {
		body, err := protojson.Marshal(request)
		d.must(err)
		caller := &http.Client{Transport: &http.Transport{TLSClientConfig: d.credentials(certificate), ForceAttemptHTTP2: true}}
		calls.Go(func() {
			defer caller.CloseIdleConnections()
			response, err := caller.Post("https://"+d.address+service+"BatchLookup", "application/json", bytes.NewReader(body))
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if answer, err := io.ReadAll(response.Body); err != nil || bytes.Count(answer, []byte(`"debit"`)) != len(request.GetIds())*256 {
				t.Errorf("got %v and %.200s", err, answer)
			}
		})
	}
	for range connections {
		lookUp("read", request)
	}
	d.eventually("every call was read", func() bool {
		return backend.reads.Load() == int64(connections) && encodings.Load() >= 1
	})
	lookUp(last, lastRequest)
	d.eventually("the last call had its turn", func() bool { return encodings.Load() >= 2 })
	count := encodings.Load()
	close(finish)
	calls.Wait()
	return int(count)
}

// The answers fit in the quota once they are encoded, but not while they are messages.
func TestAnEncodedLookupIsChargedOnlyForItsBytes(t *testing.T) {
	const calls = 4
	d := open(t, api.Options{MaxHeldBytes: 12 << 20}, withoutTimeouts)
	body, err := protojson.Marshal(d.wideLookup(48))
	d.must(err)
	slow := d.rawHTTP2(d.credentials("read"), streamWindow(0))
	defer slow.close()
	before := liveHeap()
	for range calls {
		d.must(slow.WriteData(slow.post(service+"BatchLookup", "application/json"), true, body))
		slow.await(http2.FrameHeaders)
	}
	d.expectHeapWithinCharge(before)
}
