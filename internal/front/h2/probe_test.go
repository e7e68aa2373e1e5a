package h2

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAQuietConnectionsProbeIsAnsweredLate(t *testing.T) {
	bulk := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, probeBytes)) }
	withPeer(t, bulk, func(p *peer) {
		_ = p.WritePing(false, probePayload)
		p.expect()
		_ = p.WritePing(false, [8]byte{})
		p.expect("pong")
		time.Sleep(maxProbeDelay)
		p.expect("pong")

		_ = p.WritePing(false, probePayload)
		p.post(1, "/")
		p.send(1, true, "")
		synctest.Wait()
		p.frames = slices.DeleteFunc(p.frames, func(frame string) bool { return frame != "pong" })
		p.expect("pong")
		_ = p.WritePing(false, probePayload)
		p.expect("pong")
	})
}
