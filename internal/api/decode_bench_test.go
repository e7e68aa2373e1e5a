package api

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// BenchmarkDecodeTransfer times one call, from its bytes to its operation and checksum.
func BenchmarkDecodeTransfer(b *testing.B) {
	const id = "0192f3a4-5b6c-7d8e-9f01-23456789abcd"
	transfer := &pb.TransferRequest{Id: id, Debit: id, Credit: id, Amount: 1, Note: &pb.TransferRequest_MemoBytes{MemoBytes: make([]byte, 32)}}
	for _, c := range []*codec{{"proto", proto.Marshal, proto.Unmarshal, nil}, {"json", marshalJSON, unmarshalJSON, nil}} {
		body, _ := c.marshal(transfer)
		run := func(name string, decode func(*pb.TransferRequest) error) {
			b.Run(c.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					request := new(pb.TransferRequest)
					if err := decode(request); err != nil {
						b.Fatal(err)
					}
					checksumOfRequest(request)
				}
			})
		}
		run("once", func(r *pb.TransferRequest) error { return c.unmarshal(body, r) })
		run("twice", func(r *pb.TransferRequest) error { return decodeTwice(c.unmarshal, body, ledger.ChecksumOf(body), r) })
	}
}
