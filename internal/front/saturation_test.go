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
	for i := range roundTime / taskTime {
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
