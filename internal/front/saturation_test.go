package front

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ledgerlog/ledgerlog/client"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// keepBusy fills each round of the front's thread with short tasks, until stop is called.
func (r *rig) keepBusy() (stop func()) {
	var stopped atomic.Bool
	var task func()
	task = func() {
		for began := time.Now(); time.Since(began) < 200*time.Microsecond; { // too short to be left behind
		}
		if !stopped.Load() {
			r.Thread().Go(task)
		}
	}
	for range 1250 { // so a round of the thread takes 250 ms
		r.Thread().Go(task)
	}
	return func() { stopped.Store(true) }
}

func TestAFrontThatStaysSaturatedSendsAwayTheClientsThatItRefuses(t *testing.T) {
	r := newRig(t)
	r.start(r.addReplica(0, r.log).address)
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	conn, err := dialBlind(r.openPort(), secured)
	r.must(err)
	defer conn.Close()
	r.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	defer r.keepBusy()()
	go func() {
		for headers := headersOf(rpc.LedgerServiceGetBalanceProcedure); conn.call(headers, "GetBalance") == nil; {
			time.Sleep(10 * time.Millisecond)
		}
	}()

	framer := http2.NewFramer(io.Discard, conn)
	framer.ReadMetaHeaders = hpack.NewDecoder(4<<10, nil)
	for refused, sentAway := false, false; !refused || !sentAway; {
		frame, err := framer.ReadFrame()
		r.must(err)
		switch frame := frame.(type) {
		case *http2.GoAwayFrame:
			sentAway = true
		case *http2.MetaHeadersFrame:
			refused = refused || slices.ContainsFunc(frame.Fields, func(f hpack.HeaderField) bool { return strings.Contains(f.Value, "saturated") })
		}
	}
}
