package h2

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func (p *peer) noteSettings(frame http2.Frame) {
	if f, ok := frame.(*http2.SettingsFrame); ok && !f.IsAck() {
		p.unacknowledged++
		if limit, set := f.Value(http2.SettingMaxConcurrentStreams); set {
			p.streamLimit = int(limit)
		}
	}
}

// acknowledge answers every SETTINGS frame that the server has sent.
func (p *peer) acknowledge() {
	synctest.Wait()
	p.mu.Lock()
	count := p.unacknowledged
	p.unacknowledged = 0
	p.mu.Unlock()
	for range count {
		_ = p.WriteSettingsAck()
	}
	synctest.Wait()
}

func (p *peer) expectLimit(want int) {
	p.t.Helper()
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streamLimit != want {
		p.t.Errorf("the client may open %d streams, want %d", p.streamLimit, want)
	}
}

// callFor makes a call every 10 ms, as grpc-go. Of each four calls, it resets some with a code once they have been answered.
func (p *peer) callFor(d time.Duration, resetOfFour int, code http2.ErrCode) {
	p.callAs("payroll grpc-go/1.86.0", d, resetOfFour, code)
}

func (p *peer) callAs(userAgent string, d time.Duration, resetOfFour int, code http2.ErrCode) {
	for i := range int(d / (10 * time.Millisecond)) {
		synctest.Wait()
		id := (p.conn.lastStream + 1) | 1
		p.post(id, "/echo", "user-agent", userAgent)
		p.send(id, true, "x")
		time.Sleep(10 * time.Millisecond)
		if i%4 < resetOfFour {
			_ = p.WriteRSTStream(id, code)
		}
	}
}

// The client's acknowledgements wait behind its requests, as on a link that its resends have filled.
func TestAClientWhoseCallsExpireInItsOwnQueueIsPausedUntilThatHasDrained(t *testing.T) {
	withPeer(t, nil, func(p *peer) {
		p.acknowledge()
		for _, seconds := range []time.Duration{4, 8, 16, 16} {
			p.callFor(time.Second, 4, http2.ErrCodeCancel)
			p.expectLimit(0)

			p.frames = nil
			p.callFor(10*time.Millisecond, 0, 0)
			synctest.Wait()
			if len(p.frames) != 3 {
				t.Errorf("a request that was on its way got %q, want a whole response", p.frames)
			}
			p.callFor(6*time.Second, 4, http2.ErrCodeCancel)
			p.expectLimit(0)

			p.acknowledge()
			_ = p.WriteSettingsAck() // one too many
			time.Sleep(seconds * time.Second)
			p.expectLimit(MaxStreams)
			p.acknowledge()
		}
	})
}

func TestAClientIsNotPausedForCancellationsOrAQueueAlone(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip, queue time.Duration
		resetOfFour      int
		code             http2.ErrCode
	}{
		"a near client that cancels every call":    {0, 400 * time.Millisecond, 4, http2.ErrCodeCancel},
		"a distant client that cancels every call": {time.Second, 400 * time.Millisecond, 4, http2.ErrCodeCancel},
		"a queue in which few calls expire":        {0, 3 * time.Second, 1, http2.ErrCodeCancel},
		"a queue, and resets that cancel nothing":  {0, 3 * time.Second, 4, http2.ErrCodeNo},
	} {
		t.Run(name, func(t *testing.T) {
			withPeer(t, nil, func(p *peer) {
				time.Sleep(c.roundTrip)
				for range 3 {
					p.acknowledge()
					p.callFor(c.roundTrip+c.queue, c.resetOfFour, c.code)
					p.expectLimit(MaxStreams)
				}
			})
		})
	}
}

// All but the last are built on net/http, which would dial a connection for each call that waits.
func TestAClientThatMayDialRatherThanWaitIsNeverPaused(t *testing.T) {
	for _, userAgent := range []string{"Go-http-client/2.0", "connect-go/1.19.1 (go1.26.8)", "grpc-go-connect/1.19.1 (go1.26.8)", ""} {
		t.Run(userAgent, func(t *testing.T) {
			withPeer(t, nil, func(p *peer) {
				p.acknowledge()
				p.callAs(userAgent, time.Second, 4, http2.ErrCodeCancel)
				p.expectLimit(MaxStreams)
			})
		})
	}
}
