package archiver

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// An idlePrimary is the host of a coordinator that has nothing to archive.
type idlePrimary struct {
	Host
	now       time.Duration
	stored    statemachine.State
	committed []byte
}

func (h *idlePrimary) Now() time.Duration                { return h.now }
func (h *idlePrimary) LogAge() time.Duration             { return 0 }
func (h *idlePrimary) State() *vsr.State                 { return &vsr.State{Leading: true} }
func (h *idlePrimary) Stored() *statemachine.State       { return &h.stored }
func (h *idlePrimary) FitPeers() vsr.SlotSet             { return vsr.SetOf(1) }
func (h *idlePrimary) Commit(body []byte, _ func(error)) { h.committed = body }
func (h *idlePrimary) LogEvent(string, ...any)           {}
func (h *idlePrimary) Probe(string)                      {}

func TestAnIdleClusterAuditsItsBucket(t *testing.T) {
	f := newFixture(t, 0)
	f.backUp()
	host := &idlePrimary{stored: f.machine.State()}
	c := &New(host, Config{Rand: rand.New(rand.NewPCG(1, 1))}, f.machine).coordinator
	c.send = func(vsr.Slot, Message) {}
	audit := func(reply Message) {
		host.now += time.Minute
		c.tick()
		if c.order.Stage != uploading {
			t.Fatalf("no audit has begun at %v", host.now)
		}
		reply.Task, reply.Done = c.order.Task, true
		c.onReply(1, reply)
		c.tick()
	}
	audit(Message{Problem: "the bucket is down"})
	if c.order.Problem == "" {
		t.Error("status does not show an outage")
	}
	audit(Message{})
	if c.order.Problem != "" || c.order.Stage != idle {
		t.Errorf("after a good audit, the order is %+v", c.order)
	}
	lower := statemachine.ArchiveProgress{Serial: c.order.Progress.Serial + 1}
	audit(Message{Progress: lower})
	if !bytes.Equal(host.committed, lower.Encode()) {
		t.Error("the primary has not committed the lower progress")
	}
}

func TestAScrubThatIsBehindGoesOnWithoutAPause(t *testing.T) {
	f := newFixture(t, 0)
	f.backUp()
	host := &idlePrimary{now: time.Minute, stored: f.machine.State()}
	c := &New(host, Config{Rand: rand.New(rand.NewPCG(1, 1))}, f.machine).coordinator
	c.send = func(vsr.Slot, Message) {}
	c.tick()
	for _, behind := range []bool{true, true, false} {
		c.onReply(1, Message{Task: c.order.Task, Done: true, ScrubBehind: behind})
		c.tick()
		if goesOn := c.order.Stage == uploading; goesOn != behind {
			t.Errorf("after an uploader has said %t, the order is %+v", behind, c.order)
		}
	}
}
