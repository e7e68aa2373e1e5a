package api_test

import (
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestATruncatedBodyWithoutALengthCommitsNothing(t *testing.T) {
	knownbug.Open(t, "ports-truncated-body-commits")
	d := open(t, api.Options{Plaintext: true})
	leg := &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: "leg", Debit: "a", Credit: "b", Amount: 1}}}
	whole, err := proto.Marshal(&pb.SubmitRequest{Operations: []*pb.Operation{leg, leg}})
	d.must(err)
	c := d.rawHTTP2(nil)
	defer c.close()
	d.must(c.WriteData(c.post(service+"Submit", "application/proto"), true, whole[:len(whole)/2]))
	c.await(http2.FrameHeaders, http2.FrameRSTStream)
	if _, ops := d.replica.Seen(); ops != 0 {
		t.Errorf("%d operations were committed", ops)
	}
}
