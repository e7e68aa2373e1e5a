package replica

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A noveltyRecorder notes what its machine sends that release e27a0155 never does. It loses every forwarded write.
type noveltyRecorder struct {
	*machine
	sent map[string]bool
}

func (m noveltyRecorder) SendUrgent(to vsr.Slot, parts ...[]byte) { m.Send(to, parts...) }

func (m noveltyRecorder) Send(to vsr.Slot, parts ...[]byte) {
	_, _, message, _ := decodeFrame(m.slot, bytes.Join(parts, nil))
	switch message := message.(type) {
	case vsr.Report:
		m.note("Report.Readiness", message.Readiness != 0)
	case health.Beacon:
		m.note("Beacon.Voteless", message.Voteless != 0)
	case gateway.Forward:
		m.note("a recall", message.IsRecall())
		return
	}
	m.machine.Send(to, parts...)
}

func (m noveltyRecorder) note(what string, sent bool) {
	if sent {
		m.sent[what] = true
	}
}

func TestInVersion5ReplicasSendNothingThatItsReleaseDidNot(t *testing.T) {
	knownbug.Open(t, "protocol-version-5-is-sent-newer-fields")
	sent := map[string]bool{}
	c := &restartable{cluster: cluster{t: t, now: time.Second}, release: releaseFor(t)}
	c.env = func(m *machine) Env { return noveltyRecorder{m, sent} }
	primary := c.found().primary()
	c.start((primary.slot+1)%5, memfs.New())
	c.runFor(2 * time.Second)
	c.machines[(primary.slot+2)%5].beginWrites(ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{9}, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1})
	c.runFor(time.Second)
	if version := primary.replica.state.Roster.Version; version != 5 {
		t.Fatalf("the cluster is at version %d", version)
	}
	if len(sent) > 0 {
		t.Errorf("at version 5, the replicas sent %q", slices.Sorted(maps.Keys(sent)))
	}
}
