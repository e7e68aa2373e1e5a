package clients

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// The chain is far too short to overflow the stack, which would end the test binary.
func TestRefusalsOfChainedAsynchronousCallsDoNotNest(t *testing.T) {
	knownbug.Open(t, "leads-go-async-refusals-overflow-the-stack")
	const calls = 1000
	ledger := testcluster.Start(t, 3, 0, nil).Client(client.Options{})
	ledger.Close()
	depth := make(chan int, 1)
	var pay func(left int)
	pay = func(left int) {
		if left == 0 {
			depth <- runtime.Callers(0, make([]uintptr, 10*calls))
			return
		}
		ledger.SubmitAsync(time.Time{}, testcluster.Payments(1), func([]client.Receipt, error) { pay(left - 1) })
	}
	pay(calls)
	select {
	case frames := <-depth:
		if frames >= calls {
			t.Errorf("after %d refusals the stack has %d frames", calls, frames)
		}
	case <-time.After(hangLimit):
		t.Error("a callback never ran")
	}
}

// It replaces the process's resolver, and so must not be parallel.
func TestAGoClientOutwaitsASlowNameServer(t *testing.T) {
	knownbug.Open(t, "outside-dead-first-name-server-locks-clients-out")
	c := testcluster.Start(t, 3, 0, nil)
	_, port, err := net.SplitHostPort(c.Config.ClientAddresses()[0])
	c.Must(err)
	credentials, err := client.LoadTLS(c.Config.Certs, "read")
	c.Must(err)
	credentials.ServerName = "localhost"
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	for _, delay := range []time.Duration{0, 4 * time.Second} { // a resolver tries its second server after 5 s
		net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go answerWithLoopback(ours, delay)
			return theirs, nil
		}}
		ledger, err := client.New(client.Options{Addresses: []string{"ledger.test:" + port}, TLS: credentials})
		c.Must(err)
		if _, _, err := ledger.Balance(c.Within(12*time.Second), testcluster.Alice); err != nil {
			t.Errorf("with look-ups of %v: %v", delay, err)
		}
		ledger.Close()
	}
}

// answerWithLoopback answers one DNS query, as over TCP. Every name has the address 127.0.0.1.
func answerWithLoopback(conn net.Conn, delay time.Duration) {
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	var m dnsmessage.Message
	if _, err := io.ReadFull(conn, query); err != nil || m.Unpack(query) != nil {
		return
	}
	m.Response, m.Authoritative = true, true
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
			Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
		}}
	}
	time.Sleep(delay)
	if answer, err := m.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)) // the resolver may have given up
	}
}

func TestAUUIDWhoseBytesSpellANameComesBackAsAUUID(t *testing.T) {
	knownbug.Open(t, "clients-uuid-comes-back-as-a-name")
	const sent = "33333333-3333-3333-3333-333333333333"
	if id, err := client.ParseID(sent); err != nil || id.String() != sent {
		t.Errorf("%s comes back as %v, with the error %v", sent, id, err)
	}
}
