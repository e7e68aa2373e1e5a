package replica

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

var sender = vsr.Sender{Slot: 2, Incarnation: 77, Voter: true, Log: vsr.LogID{9}}

func encodeFrame(from vsr.Sender, message any) []byte {
	switch m := message.(type) {
	case gateway.Forward:
		return append(m.AppendHeader(header(forwardChannel, from)), m.Body...)
	case gateway.Result:
		return m.Append(header(resultChannel, from))
	case gateway.Usage:
		return m.Append(header(usageChannel, from))
	case health.Beacon:
		return m.Append(clock.Reading{}.Append(header(beaconChannel, from)))
	case Rebuild:
		return append(header(rebuildChannel, from), m...)
	default:
		return bytes.Join(vsr.Encode(clock.Reading{}.Append(header(protocolChannel, from)), m.(vsr.Message)), nil)
	}
}

func sampleMessages() []any {
	op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 5}
	point := vsr.Point{Index: 7, View: 3, Hash: vsr.Hash{4}}
	entry := vsr.Entry{
		Point: vsr.Point{Index: 8, View: 3}, Parent: point.Hash, Kind: vsr.KindSeat, Commit: 6, Time: 11,
		Roster: &vsr.Roster{Log: sender.Log, Seats: [vsr.MaxSlots]vsr.Incarnation{1, 0, 77}},
	}.Seal([]byte("body"))
	progress := vsr.Progress{View: 3, Head: entry.Point, Durable: point, Commit: point, Sent: 5, Gap: 2, Pulling: true}
	report := vsr.Report{Nonce: 1, View: 3, Log: sender.Log, Head: entry.Point, Commit: point, History: true, Leading: true}
	attempt := gateway.Attempt{GatewayID: 1, Batch: 2, Serial: 3}
	return []any{
		gateway.Forward{Attempt: attempt, To: 4, View: 5, Horizon: 6, TimeLeft: 7, Kind: vsr.KindOperations, Count: 1, Body: op.Append(nil)},
		gateway.Result{Attempt: attempt, Verdict: gateway.Committed, Horizon: 4, Receipts: []ledger.Receipt{
			{Position: 9, Time: 100, Outcome: ledger.Applied},
			{Position: 2, Time: 40, Outcome: ledger.IDConflict, Duplicate: true},
		}},
		health.Beacon{
			Sent: 1, Echo: 2, Role: status.Follower, Eligible: true, QuorumRTT: 3, Applied: 5, Backlogged: true, Position: 4,
			Hashes:      health.HashSamples{Latest: health.HashSample{Index: 64, Hash: 6, Position: 70}, Confirmed: health.HashSample{Index: 32, Hash: 7}},
			Checkpoints: health.HashSamples{Latest: health.HashSample{Index: 9, Hash: 8}, Confirmed: health.HashSample{Index: 5, Hash: 1}},
		},
		health.Beacon{Replication: health.ReplicationReport{
			Done: 5, DoneBytes: 600, Bottleneck: status.LinkBottleneck,
			Lags: [vsr.MaxSlots]status.Lag{1: {CatchUp: 7}, 3: {CatchUp: 8, Lagging: true, Bottleneck: status.DiskBottleneck}},
		}},
		health.Beacon{Revocations: health.RevocationDigest{SettingsVersion: 7, ListHash: 8}},
		health.Beacon{Role: status.Recovering, Rebuild: &status.Rebuild{
			Phase: status.Segments, BytesDone: 7, BytesLeft: 8, BytesPerSecond: 9, BytesByDonor: []int64{3, 0, 4}, TimeLeft: 1, FallingBehind: true,
		}},
		gateway.Usage{Busy: true, Holdings: []flow.Holding{{Tenant: 1 << 63, Bytes: 900}, {Tenant: 2, Bytes: 1}}},
		Rebuild("opaque"),
		vsr.Prepare{View: 3, Previous: point, Entries: []*vsr.Entry{entry}, Commit: 6, Oldest: 1, Stream: 2, Round: 4, Sent: 5, Beat: true},
		progress,
		vsr.Keepalive{View: 3, Sent: 5},
		vsr.KeepaliveOK{View: 3, Sent: 5},
		vsr.PrepareOK{Progress: progress, Round: 4},
		vsr.Resign{View: 3, Commit: point, Successor: 1},
		vsr.ReadRequest{Ticket: 5},
		vsr.ReadReply{Asker: 77, Ticket: 5, Commit: point},
		vsr.Poll{Nonce: 1, View: 3},
		report,
		vsr.StartViewChange{View: 7, Head: point},
		vsr.DoViewChange{View: 7, Head: entry.Point, Commit: point},
		vsr.SeatRequest{View: 3},
		vsr.RollCall{View: 7, Founding: true},
		vsr.RollAnswer{Caller: 5, Report: report},
	}
}

func TestFramesRoundTrip(t *testing.T) {
	for _, want := range sampleMessages() {
		from, got, err := DecodeFrame(sender.Slot, encodeFrame(sender, want))
		if err != nil || from != sender || !reflect.DeepEqual(got, want) {
			t.Errorf("sent %#v, received %#v from %+v: %v", want, got, from, err)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(encodeFrame(sender, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		from, message, err := DecodeFrame(sender.Slot, frame)
		if err != nil {
			return
		}
		if _, again, err := DecodeFrame(sender.Slot, encodeFrame(from, message)); err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("%#v came back as %#v: %v", message, again, err)
		}
	})
}
