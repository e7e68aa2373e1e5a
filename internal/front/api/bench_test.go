//go:build unix

package api_test

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// instant is a replica that costs next to nothing, so that only the API server is measured.
type instant struct{ *apitest.Replica }

func (instant) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	receipts := make([]ledger.Receipt, w.Count)
	for i := range receipts {
		receipts[i] = ledger.Receipt{Position: ledger.Position(1<<30 + i), Time: 1 << 60, Outcome: ledger.Applied}
	}
	done(receipts, nil)
}

// A dialer opens one connection, and returns a function that commits a batch over it.
type dialer func(d *harness, config *tls.Config, batch int) func() error

func submitter(e batchStream, batch int) func() error {
	request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(batch, 32)}
	return func() error {
		if err := e.Send(request); err != nil {
			return err
		}
		_, err := e.Receive()
		return err
	}
}

var protocols = []struct {
	name string
	open dialer
}{
	{"grpc-messages", func(d *harness, config *tls.Config, batch int) func() error {
		stock, request := d.grpc(config), new(pb.SubmitRequest)
		for range batch {
			transfer := &pb.TransferRequest{Id: uuid, Debit: uuid, Credit: uuid, Amount: 1, Note: &pb.TransferRequest_MemoData{MemoData: make([]byte, 32)}}
			request.Operations = append(request.Operations, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}})
		}
		return func() error {
			_, err := stock.Submit(d.Context(), connect.NewRequest(request))
			return err
		}
	}},
	{"grpc-exchange", func(d *harness, config *tls.Config, batch int) func() error {
		return submitter(d.stream(config), batch)
	}},
	{"bare-exchange", func(d *harness, config *tls.Config, batch int) func() error {
		return submitter(d.bareWith(config), batch)
	}},
	{"go-client", func(d *harness, config *tls.Config, batch int) func() error {
		c, ops := d.client(config), make([]client.Op, batch)
		for i := range ops {
			ops[i] = client.Transfer{ID: client.NewID(), Debit: client.NewID(), Credit: client.NewID(), Amount: 1, Memo: make([]byte, 32)}.Op()
		}
		return func() error {
			_, err := c.Submit(d.Context(), ops)
			return err
		}
	}},
}

// BenchmarkProtocols reports the processor time for one transfer, and the memory for
// one connection, of both ends together, over TLS.
func BenchmarkProtocols(b *testing.B) {
	for _, shape := range []struct{ connections, batch int }{{2000, 1}, {40, 500}} {
		for _, protocol := range protocols {
			b.Run(fmt.Sprintf("%dx%d/%s", shape.connections, shape.batch, protocol.name), func(b *testing.B) {
				measure(b, protocol.open, shape.connections, shape.batch)
			})
		}
	}
}

func measure(b *testing.B, connect dialer, connections, batch int) {
	d := open(b, api.Options{Backend: instant{&apitest.Replica{Log: apitest.NewLog(1)}}})
	config, err := client.LoadTLS(d.certs, "write")
	d.must(err)
	before, commits := memoryInUse(), make([]func() error, connections)
	for i := range commits {
		commits[i] = connect(d, config, batch)
		d.must(commits[i]())
	}
	memory, began := memoryInUse()-before, processorTime()
	b.ResetTimer()
	var sent atomic.Int64
	var callers sync.WaitGroup
	for _, commit := range commits {
		callers.Go(func() {
			for sent.Add(1) <= int64(b.N) {
				if err := commit(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric(float64(processorTime()-began)/float64(b.N*batch), "cpu-ns/transfer")
	b.ReportMetric(float64(memory)/float64(connections)/1024, "KiB/connection")
}

func processorTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func memoryInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkSingleCalls sends one transfer a call, as fast as one goroutine can,
// with a thousand under way.
func BenchmarkSingleCalls(b *testing.B) {
	d := open(b, api.Options{Backend: instant{&apitest.Replica{Log: apitest.NewLog(1)}}})
	config, err := client.LoadTLS(d.certs, "write")
	d.must(err)
	c, underWay := d.client(config), make(chan struct{}, 1000)
	ops := []client.Op{client.Transfer{ID: client.NewID(), Debit: client.NewID(), Credit: client.NewID(), Amount: 1, Memo: make([]byte, 32)}.Op()}
	done := func(_ []client.Receipt, err error) {
		<-underWay
		if err != nil {
			b.Error(err)
		}
	}
	b.ReportAllocs()
	began := processorTime()
	for b.Loop() {
		underWay <- struct{}{}
		c.SubmitAsync(time.Time{}, ops, done)
	}
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/transfer")
	for range cap(underWay) {
		underWay <- struct{}{}
	}
}
