package api_test

import (
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func crcOf(message []byte) string { return fmt.Sprintf("%x", crc32.ChecksumIEEE(message)) }

func TestACallWithACRCIsRefusedIfItsIDFlipsBeforeItIsDecoded(t *testing.T) {
	for moment, d := range map[string]*harness{
		"never":             open(t, api.Options{Plaintext: true}),
		"before it is read": openFlipping(t, "Transfer", "before it is read"),
		"in the RPC library": open(t, api.Options{Plaintext: true}, func(s *api.Server) {
			s.CorruptLibrarysCopy(service+"Transfer", flipID)
		}),
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+d.address+service+"Transfer", strings.NewReader(payRent))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Ledgerlog-Crc32": {crcOf([]byte(payRent))}}
		response, err := http.DefaultClient.Do(request)
		d.must(err)
		answer, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if want := map[bool]string{true: "APPLIED", false: "corrupted"}[moment == "never"]; !strings.Contains(string(answer), want) {
			t.Errorf("with a flip %s, got %s", moment, answer)
		}
	}
}

// A small call takes the shortcut, and a large one the RPC library.
func TestAGRPCCallIsServedOnlyIfItMatchesItsCRC(t *testing.T) {
	d := open(t, api.Options{})
	stub := d.grpc(d.credentials("write"))
	transfer := &pb.TransferRequest{Id: "rent", Debit: "a", Credit: "b", Amount: 1}
	large := new(pb.SubmitRequest)
	for i := range 4000 {
		large.Operations = append(large.Operations, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: proto.CloneOf(transfer)}})
		large.Operations[i].GetTransfer().Id = fmt.Sprint("rent-", i)
	}
	for _, flipped := range []bool{true, false} {
		claim := func(header http.Header, message proto.Message) {
			sent, _ := proto.Marshal(message)
			if flipped {
				flipID(sent)
			}
			header.Set("Ledgerlog-Crc32", crcOf(sent))
		}
		one, many := connect.NewRequest(transfer), connect.NewRequest(large)
		claim(one.Header(), transfer)
		claim(many.Header(), large)
		_, oneErr := stub.Transfer(t.Context(), one)
		_, manyErr := stub.Submit(t.Context(), many)
		for _, err := range []error{oneErr, manyErr} {
			if flipped && connect.CodeOf(err) != connect.CodeUnavailable || !flipped && err != nil {
				t.Errorf("flipped: %t; got %v", flipped, err)
			}
		}
		if _, ops := d.replica.Seen(); flipped && ops > 0 {
			t.Errorf("%d operations have reached the replica", ops)
		}
	}
}

func TestAReceiptThatFlipsAsItIsEncodedIsNotSent(t *testing.T) {
	knownbug.Open(t, "api-flipped-bit-changes-a-stock-answer")
	d := open(t, api.Options{Plaintext: true}, func(s *api.Server) {
		s.CorruptResponses(service+"Transfer", func(m proto.Message) { m.(*pb.TransferResponse).Receipt.Outcome ^= 2 })
	})
	if status, answer := d.post(service+"Transfer", payRent); status == http.StatusOK && !strings.Contains(answer, "APPLIED") {
		t.Errorf("the applied payment was answered with %s", answer)
	}
}
