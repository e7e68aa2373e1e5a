package replica

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// BenchmarkCommitFrames encodes and decodes the four frames that one commit needs.
func BenchmarkCommitFrames(b *testing.B) {
	var messages []any
	for _, m := range sampleMessages() {
		switch m.(type) {
		case gateway.Forward, vsr.Prepare, vsr.PrepareOK, gateway.Result:
			messages = append(messages, m)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		for _, m := range messages {
			if _, _, err := DecodeFrame(sender.Slot, encodeFrame(sender, m)); err != nil {
				b.Fatal(err)
			}
		}
	}
}
