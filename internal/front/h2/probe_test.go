package h2

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProbeIsAnsweredOnceForAQuarterOfAWindowAndNeverByATimer(t *testing.T) {
	half := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, probeBytes/2)) }
	withPeer(t, half, func(p *peer) {
		fetch := func(stream uint32) {
			p.post(stream, "/")
			p.send(stream, true, "")
			synctest.Wait()
			p.frames = slices.DeleteFunc(p.frames, func(frame string) bool { return frame != "pong" })
		}
		_ = p.WritePing(false, probePayload)
		p.expect()
		_ = p.WritePing(false, [8]byte{}) // a keepalive
		p.expect("pong")
		fetch(1)
		time.Sleep(time.Hour)
		p.expect()
		fetch(3)
		p.expect("pong")

		// In a bulk transfer the bytes are ahead of the probe, which must then measure the link alone.
		fetch(5)
		fetch(7)
		p.expect()
		_ = p.WritePing(false, probePayload)
		p.expect("pong")
		_ = p.WritePing(false, probePayload)
		p.expect()
	})
}
