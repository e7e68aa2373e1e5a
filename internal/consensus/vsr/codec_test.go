package vsr

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

var (
	sampleLog    = LogID{0: 0xa0, 15: 0xaf}
	sampleRoster = Roster{Log: sampleLog, Members: SetOf(0, 1, 2), Standbys: SetOf(6), Epoch: 9, Version: 2, Disks: [MaxSlots]DiskID{0x4444}, Seats: [MaxSlots]Incarnation{0x1111, 0, 0x3333, 6: math.MaxUint64}}
)

// samplePoint returns a point whose fields all differ, from each other and from another n's.
func samplePoint(n byte) Point {
	return Point{Index: 300 + Index(n), View: View(n), Hash: Hash{0: 0xb0 + n, 15: 0xc0 + n}}
}

// sampleEntries returns a log with one entry of every kind.
func sampleEntries() (log []*Entry) {
	for kind := KindOperations; kind.known(); kind++ {
		e := Entry{Point: Point{View: 5}, Kind: kind, Commit: Index(len(log) / 2), Time: 1_700_000_000_000_000_000, Age: 90_000_000_000}
		if kind.SetsRoster() {
			e.Roster = &sampleRoster
		}
		log = extend(log, e, []byte("bo"), []byte("dy"))
	}
	return log
}

// sampleMessages returns every type of message. Reports come in several, so that no two of their
// flags could be swapped unnoticed.
func sampleMessages() []Message {
	log := sampleEntries()
	progress := Progress{View: 5, Head: samplePoint(1), Durable: samplePoint(2), Commit: samplePoint(3), Sent: 1000, Gap: 7, Pulling: true}
	report := Report{Nonce: math.MaxUint64, View: 5, Log: sampleLog, Head: samplePoint(1), Commit: samplePoint(2), History: true, InTouch: true}
	return []Message{
		Prepare{View: 5, Previous: log[0].Point, Entries: log[1:3], Commit: 1, Oldest: 2, Stream: 3, Sent: 1000, Beat: true},
		Prepare{View: 5, Previous: samplePoint(1)},
		progress,
		PrepareOK{Progress: progress},
		Resign{View: 5, Commit: samplePoint(1), Successor: 2},
		HeadRequest{Ticket: 200},
		HeadReply{Asker: 0x1111, Ticket: 200, Head: 7},
		ReadRequest{Ticket: 200},
		ReadReply{Asker: 0x1111, Ticket: 200, Commit: samplePoint(1)},
		Poll{Nonce: math.MaxUint64, View: 5},
		report,
		Report{History: true, Leading: true},
		Report{Taken: true, Vouched: true},
		Report{WentBack: true, Disk: 0x4444, HeadTime: 1_700_000_000_000_000_000},
		StartViewChange{View: 5, Head: samplePoint(1)},
		DoViewChange{View: 5, Head: samplePoint(1), Commit: samplePoint(2)},
		SeatRequest{View: 5, Disk: 0x4444},
		RollCall{View: 5, Founding: true},
		RollAnswer{Caller: 0x1111, Report: report},
		Stored{View: 5, Index: 7},
		Keepalive{View: 5, Sent: 1000},
		KeepaliveOK{View: 5, Sent: 1000},
		Progress{Vouched: true},
		Poll{Blank: true},
		Report{Membership: Membership{Members: SetOf(0, 1, 15), Standbys: SetOf(2, 3), Outgoing: SetOf(0, 1, 2)}},
		ChangeRequest{View: 5, Nonce: 6, Change: Change{Epoch: 7, Add: 1, Remove: 2, Promote: 4, Demote: 8, AllowSiteMajority: true}},
		ChangeRequest{Change: Change{DryRun: true}},
		ChangeReply{Nonce: 6, Refusal: Refusal{Uninformed, SetOf(3)}},
		Prepare{Beat: true, Silences: []Silence{{Slot: 0, For: 1000}, {Slot: 15, For: 2000}}},
		Progress{Hears: SetOf(1, 15)},
		Poll{Deaf: true},
		Report{Contacts: SetOf(1, 9), Watermark: Watermark{Log: sampleLog, View: 5, Stored: samplePoint(1)}},
		Poll{CheckDisk: true, CopyAfter: samplePoint(1)},
		Report{Unchecked: true},
		LogEnd{Head: samplePoint(5), Entries: log[1:3]},
		ChangeRequest{Change: Change{AllowOldDisks: true}},
	}
}

func encoded(m Message) []byte {
	c := wire.Encoder(nil)
	bulk := Encode(&c, m, nil)
	return append(c.Encoded(), slices.Concat(bulk...)...)
}

// The encodings in testdata/encodings are on disks and on the wire. This test also decodes each.
func TestGoldenEncodings(t *testing.T) {
	datadriven.RunTest(t, "testdata/encodings", func(t *testing.T, d *datadriven.TestData) string {
		var out strings.Builder
		record := func(name string, b []byte, value, decoded any, err error) {
			if err != nil || !reflect.DeepEqual(value, decoded) {
				t.Fatalf("%s decodes as %+v (%v), want %+v", name, decoded, err, value)
			}
			fmt.Fprintln(&out, name)
			for line := range slices.Chunk(b, 48) {
				fmt.Fprintf(&out, "  %x\n", line)
			}
		}
		switch d.Cmd {
		case "entries":
			for _, e := range sampleEntries() {
				decoded, _, err := DecodeEntry(e.Encoded())
				record(e.Kind.String(), e.Encoded(), e, decoded, err)
			}
		case "base":
			base := Base{Point: samplePoint(1), Time: -2, Age: 3, Roster: sampleRoster, RosterAt: samplePoint(2)}
			r := wire.NewReader(base.Append(nil))
			record("base", base.Append(nil), base, ReadBase(r), r.Finish())
		case "sender":
			sender := Sender{Slot: 2, Incarnation: 0x0102030405060708, Voter: true, Log: sampleLog}
			encoder := wire.Encoder(nil)
			sender.Walk(&encoder)
			decoded, decoder := Sender{Slot: 2}, wire.Decoder(encoder.Encoded())
			decoded.Walk(&decoder)
			record("sender", encoder.Encoded(), sender, decoded, decoder.Finish())
		case "messages":
			for _, m := range sampleMessages() {
				decoded, err := Decode(new(wire.Codec), encoded(m))
				record(reflect.TypeOf(m).Name()+when(Urgent(m), " (urgent)"), encoded(m), m, decoded, err)
			}
		default:
			d.Fatalf(t, "unknown directive %q", d.Cmd)
		}
		return out.String()
	})
}

func TestEveryMessageHasASample(t *testing.T) {
	for tag, m := range messages {
		if !slices.ContainsFunc(sampleMessages(), func(sample Message) bool { return int(encoded(sample)[0]) == tag }) {
			t.Errorf("add a %T to sampleMessages", m)
		}
	}
}

func TestDecodeRejectsBadMessages(t *testing.T) {
	log := sampleEntries()
	bad := map[string][]byte{
		"an unknown tag":                      {byte(len(messages))},
		"a view that could overflow":          encoded(Poll{View: math.MaxInt64}),
		"a slot that does not fit":            append(encoded(Resign{Successor: 1})[:2], 0x80, 0x02, 0),
		"entries that do not follow Previous": encoded(Prepare{View: 5, Entries: log[1:]}),
		"entries that are not consecutive":    encoded(Prepare{View: 5, Entries: []*Entry{log[0], log[2]}}),
		"an entry from a later view":          encoded(Prepare{View: 4, Entries: log}),
	}
	for i, m := range sampleMessages() {
		b := encoded(m)
		bad[fmt.Sprintf("sample %d with an extra byte", i)] = append(slices.Clip(b), 0)
		bad[fmt.Sprintf("sample %d without its last byte", i)] = b[:len(b)-1]
	}
	for name, b := range bad {
		if m, err := Decode(new(wire.Codec), b); err == nil {
			t.Errorf("%s decodes as %+v", name, m)
		}
	}
}

func TestAnyDamageToAnEntryIsDetected(t *testing.T) {
	for _, e := range sampleEntries() {
		for bit := range 8 * len(e.Encoded()) {
			b := slices.Clone(e.Encoded())
			b[bit/8] ^= 1 << (bit % 8)
			if _, _, err := DecodeEntry(b); !errors.Is(err, ErrBadEntry) {
				t.Fatalf("a %v entry with bit %d flipped: %v", e.Kind, bit, err)
			}
			if _, _, err := DecodeEntry(e.Encoded()[:bit/8]); !errors.Is(err, ErrBadEntry) {
				t.Fatalf("a %v entry cut to %d bytes: %v", e.Kind, bit/8, err)
			}
		}
	}
}

// An intact entry from a later version of the program must not be taken for corruption.
func TestAnUnknownEntryIsNotCorrupt(t *testing.T) {
	// The second kind is known, but needs a roster that this entry lacks.
	for _, kind := range []Kind{200, KindSeat} {
		b := slices.Clone(sampleEntries()[0].Encoded())
		b[hashBytes+4] = byte(kind)
		hash := xxh3.Hash128(b[hashBytes:]).Bytes()
		copy(b, hash[:])
		if _, _, err := DecodeEntry(b); !errors.Is(err, wire.ErrUnknownFormat) {
			t.Errorf("%v: %v", kind, err)
		}
	}
}
