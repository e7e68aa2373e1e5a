package api

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// BenchmarkDecodeBatch times a batch of 1,000 transfers, and the part of that which looks for unknown fields.
func BenchmarkDecodeBatch(b *testing.B) {
	const id = "0192f3a4-5b6c-7d8e-9f01-23456789abcd"
	transfer := &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: id, Debit: id, Credit: id, Amount: 1}}}
	batch := &pb.SubmitRequest{Operations: slices.Repeat([]*pb.Operation{transfer}, 1000)}
	body, _ := proto.Marshal(batch)
	for name, step := range map[string]func() error{
		"whole": func() error {
			return decodeTwice(unmarshalProto, body, ledger.ChecksumOf(body), new(pb.SubmitRequest))
		},
		"fields": func() error { return writeRequests[proto.MessageName(batch)].check(body) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := step(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkDecodeTransfer times one call, from its bytes to its operation and checksum.
func BenchmarkDecodeTransfer(b *testing.B) {
	const id = "0192f3a4-5b6c-7d8e-9f01-23456789abcd"
	transfer := &pb.TransferRequest{Id: id, Debit: id, Credit: id, Amount: 1, Note: &pb.TransferRequest_MemoData{MemoData: make([]byte, 32)}}
	for _, c := range []*codec{{"proto", proto.Marshal, unmarshalProto, nil}, {"json", wirejson.Marshal, unmarshalJSON, nil}} {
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
