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

// keepBusy fills each round of the front's thread with short tasks, until stop is called. A round takes 250 ms,
// on a busy machine too. Rounds of seconds would end the front's knowledge of revocations, and so its service.
func (r *rig) keepBusy() (stop func()) {
	const roundTime, taskTime = 250 * time.Millisecond, 200 * time.Microsecond // a task is too short to be left behind
	var stopped atomic.Bool
	var roundEnds atomic.Pointer[time.Time]
	roundEnds.Store(new(time.Now()))
	for i := range 2 * roundTime / taskTime { // the thread's helper takes half
		var task func()
		task = func() {
			began := time.Now()
			if i == 0 {
				roundEnds.Store(new(began.Add(roundTime)))
			}
			for time.Since(began) < taskTime && time.Until(*roundEnds.Load()) > 0 {
			}
			if !stopped.Load() {
				r.Thread().Go(task)
			}
		}
		r.Thread().Go(task)
	}
	return func() { stopped.Store(true) }
}

func TestAFrontThatStaysSaturatedSendsAwayTheClientsThatItRefuses(t *testing.T) {
	began := time.Now()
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
	// The call that sends the client away must get its refusal after the GOAWAY, so that its retry goes elsewhere.
	// On a starved machine the front can stop serving first, for want of revocations, and then sends GOAWAY at any moment.
	var refused, refusedAfterGoAway, sentAway, stoppedServing bool
	for !refusedAfterGoAway && !(refused && sentAway && stoppedServing) {
		frame, err := framer.ReadFrame()
		r.must(err)
		switch frame := frame.(type) {
		case *http2.GoAwayFrame:
			sentAway = true
			if elapsed := time.Since(began); elapsed < 3*time.Second {
				t.Errorf("the client was sent away after only %v", elapsed)
			}
		case *http2.MetaHeadersFrame:
			saturated := slices.ContainsFunc(frame.Fields, func(f hpack.HeaderField) bool { return strings.Contains(f.Value, "saturated") })
			unavailable := slices.ContainsFunc(frame.Fields, func(f hpack.HeaderField) bool { return f.Name == "grpc-status" && f.Value == "14" })
			switch {
			case saturated && !unavailable:
				t.Fatalf("the refusal %v is not UNAVAILABLE", frame.Fields)
			case saturated:
				refused, refusedAfterGoAway = true, sentAway
			case unavailable:
				stoppedServing = true
			}
		}
	}
}
