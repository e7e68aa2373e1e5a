package sim

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// The protocol allows any message to arrive late or twice. The network's own
// duplicates follow their originals within an election timeout, which is too soon
// for the roster to have changed much. The faults in this file replay messages after
// the roster has changed, and keep a voter from hearing that it has changed.

// A recording keeps copies of protocol messages, which are also delivered as usual. It keeps only
// the latest message of each kind that each incarnation sent to each slot, so that heartbeats don't
// displace a rare request.
type recording struct {
	tap    *rule // sees every frame, and holds none
	copies rule
}

// record starts a recording of the protocol messages that a set of slots sends.
func (w *world) record(from slotSet) *recording {
	r := &recording{}
	r.tap = w.intercept(func(p *packet) bool {
		if _, ok := p.message.(vsr.Message); ok && from.has(p.from.slot) {
			r.keep(p)
		}
		return false
	})
	return r
}

func (r *recording) keep(p *packet) {
	r.copies.held = slices.DeleteFunc(r.copies.held, func(earlier *packet) bool {
		return earlier.sender == p.sender && earlier.to == p.to && kindOf(earlier.message) == kindOf(p.message)
	})
	r.copies.held = append(r.copies.held, p)
}

// replay delivers most of a recording again.
func (w *world) replay(r *recording) {
	w.release(&r.copies, func(*packet) bool { return w.chance(0.8) })
}

// replayMessages records some replicas while one of them restarts, and replays the
// recording after each of the next few changes of the roster.
func (w *world) replayMessages(t *task, m *machine) {
	recorded := only(m.slot) | w.some(w.rand.IntN(w.plan.slots), w.everyone())
	w.note("messages from %v are recorded", recorded)
	recording := w.record(recorded)
	w.inject(&fault{run: (*world).crash}, m)
	for range 2 + w.rand.IntN(4) {
		before := w.oracle.committed.RosterAt
		if !t.await(8*election, func() bool { return w.oracle.committed.RosterAt != before }) {
			break
		}
		t.sleep(w.upTo(election))
		w.note("messages from %v are replayed", recorded)
		w.probes["sim: message is replayed after a roster change"]++
		w.replay(recording)
	}
	w.removeRule(recording.tap)
}

// unseatUnnoticed makes a voter lose its seat while it is cut off. The voter then returns, but
// receives nothing that would reveal the loss. It is asked to vote in an election that cannot be
// won without its vote. Its earlier messages are replayed along the way.
func (w *world) unseatUnnoticed(t *task, m *machine) {
	recording := w.record(only(m.slot))
	// A replayed poll from an earlier process makes the primary vacate a silent slot
	// without the usual wait, so there are two restarts.
	for range 2 {
		w.kill(m, killed)
		w.reseat(t, m.slot)
	}
	w.removeRule(recording.tap)
	voter := m.process
	if voter == nil || !w.seated(m.slot) {
		return
	}
	incarnation := voter.state.Incarnation
	unseated := func() bool { return !w.oracle.committed.Roster.Has(m.slot, incarnation) }

	w.replay(recording)
	t.sleep(w.upTo(election))
	reconnect := w.isolate(only(m.slot))
	t.sleep(2 * election)
	w.release(&recording.copies, func(p *packet) bool { return p.sender.Incarnation != incarnation })
	t.await(10*election, unseated)
	t.sleep(w.upTo(election))

	// From here on no entry reaches anyone, and no other news of a commit reaches the voter.
	news := w.intercept(func(p *packet) bool {
		prepare, _ := p.message.(vsr.Prepare)
		kind := kindOf(p.message)
		return len(prepare.Entries) > 0 || p.to == m.slot && (kind == "Report" || kind == "Rebuild")
	})
	reconnect()
	t.sleep(election)
	unaware := unseated() && !voter.dead && voter.state.Voter
	if primary := w.primary(); primary != nil && unaware {
		w.probes["sim: unseated voter returns unaware"]++
		w.forceElection(t, only(primary.slot)|only(m.slot))
	}
	w.removeRule(news)
}

// forceElection isolates a bare quorum that includes the given slots, and drops heartbeats until
// that quorum has had time to elect a primary.
func (w *world) forceElection(t *task, including slotSet) {
	quorum := including | w.some(w.members().size()/2+1-including.size(), w.members()&^including)
	reconnect := w.isolate(quorum)
	heartbeats := w.intercept(func(p *packet) bool {
		kind := kindOf(p.message)
		return kind == "Prepare" || kind == "Keepalive"
	})
	t.sleep(4 * election)
	w.removeRule(heartbeats)
	reconnect()
}
