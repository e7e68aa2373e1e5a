package replica

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An outboxRig records the frames that an outbox sends.
type outboxRig struct {
	Env
	outbox
	now  time.Duration
	sent [][]byte
}

func newOutboxRig() *outboxRig {
	rig := &outboxRig{now: time.Second}
	rig.outbox = outbox{env: rig, clock: clock.New(0, vsr.Membership{Members: vsr.FirstSlots(3)}, time.Second)}
	return rig
}

func (rig *outboxRig) Send(_ vsr.Slot, parts ...[]byte) {
	rig.sent = append(rig.sent, bytes.Join(parts, nil))
}

func (rig *outboxRig) put(from vsr.Sender, m vsr.Message) {
	bulk := vsr.Encode(rig.begin(1), m, nil)
	rig.add(envelope{to: 1, from: from, channel: protocolChannel, lingers: vsr.ServesReads(m)}, bulk...)
}

// step ends a step after a pause, and returns the messages of each frame that has left since the last call.
func (rig *outboxRig) step(t *testing.T, pause time.Duration, busy bool) (frames [][]any) {
	t.Helper()
	rig.now += pause
	rig.endStep(rig.now, busy)
	for _, frame := range rig.sent {
		var messages []any
		for _, single := range Unbundle(frame) {
			_, m, err := DecodeFrame(sender.Slot, single)
			if err != nil {
				t.Fatal(err)
			}
			messages = append(messages, m)
		}
		frames = append(frames, messages)
	}
	rig.sent = nil
	return frames
}

func TestAStepsMessagesShareAFrameUnlessThatWouldChangeThem(t *testing.T) {
	first, last := vsr.Stored{View: 1, Index: 1}, vsr.Stored{View: 1, Index: 2}
	entry := vsr.Entry{Point: vsr.Point{Index: 1, View: 1}, Kind: vsr.KindOperations}
	large := vsr.Prepare{View: 1, Entries: []*vsr.Entry{entry.Seal(make([]byte, 100<<10))}}
	furtherOn, reborn := sender, sender
	furtherOn.Standing.Index++
	reborn.Incarnation++
	for name, test := range map[string]struct {
		from   vsr.Sender
		middle vsr.Message
		frames int
	}{
		"small messages":      {sender, first, 1},
		"a commit in between": {furtherOn, first, 2},
		"another incarnation": {reborn, first, 3},
		"a large message":     {sender, large, 3},
	} {
		rig := newOutboxRig()
		rig.put(sender, first)
		rig.put(test.from, test.middle)
		rig.put(sender, last)
		frames := rig.step(t, 0, true)
		if len(frames) != test.frames || !reflect.DeepEqual(slices.Concat(frames...), []any{first, test.middle, last}) {
			t.Errorf("%s: got %d frames with %d messages", name, len(frames), len(slices.Concat(frames...)))
		}
	}
}

func TestAReadsMessageLingersOnlyWhileFramesFlow(t *testing.T) {
	request, stored := vsr.HeadRequest{Ticket: 1}, vsr.Stored{View: 1, Index: 1}
	flowing := func(gap time.Duration) *outboxRig {
		rig := newOutboxRig()
		for range 20 {
			rig.put(sender, stored)
			rig.step(t, gap, true)
		}
		rig.put(sender, request)
		return rig
	}
	expect := func(what string, got [][]any, want ...[]any) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	rig := flowing(steadyGap / 2)
	expect("while frames flow", rig.step(t, 0, true))
	rig.put(sender, stored)
	expect("with the next frame", rig.step(t, steadyGap/2, true), []any{request, stored})

	rig = flowing(steadyGap / 2)
	rig.step(t, 0, true)
	expect("once it has waited", rig.step(t, maxLinger, true), []any{request})
	expect("when no step may follow", flowing(steadyGap/2).step(t, 0, false), []any{request})
	expect("when frames are rare", flowing(2*steadyGap).step(t, 0, true), []any{request})
	expect("when frames have stopped", flowing(steadyGap/2).step(t, 2*steadyGap, true), []any{request})
}

func TestABundleThatIsCutShortEndsInAMalformedMessage(t *testing.T) {
	rig := newOutboxRig()
	rig.put(sender, vsr.Stored{View: 1, Index: 1})
	rig.put(sender, vsr.Stored{View: 1, Index: 2})
	rig.endStep(rig.now, false)
	whole := rig.sent[0]
	for cut := 1; cut < 9; cut++ { // within the second message, or its prefix
		frames := Unbundle(whole[:len(whole)-cut])
		if _, _, err := DecodeFrame(sender.Slot, frames[len(frames)-1]); len(frames) != 2 || err == nil {
			t.Errorf("without its last %d bytes, a bundle gives %d messages and %v", cut, len(frames), err)
		}
	}
}
