package sequencer

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

func TestTheReplayFilterPassesOvertakenAttemptsOnce(t *testing.T) {
	var f replayFilter
	expect := func(want bool, gatewayID, batch, serial uint64, what string) {
		t.Helper()
		if f.pass(gateway.Attempt{GatewayID: gatewayID, Batch: batch, Serial: serial}) != want {
			t.Fatalf("%s passes: %t", what, !want)
		}
	}
	expect(true, 1, 5, 7, "a second attempt")
	expect(false, 1, 5, 6, "the first attempt of that batch")
	expect(true, 1, 1, 2, "an overtaken attempt")
	expect(false, 1, 1, 2, "its copy")
	expect(true, 1, 1, 8, "a later attempt of the overtaken batch")
	expect(true, 2, 1, 2, "another gateway's attempt")
	for i := range uint64(windowAttempts) {
		expect(true, 1, 10+2*i, 11+2*i, "an attempt in order")
	}
	expect(false, 1, 1, 8, "a copy of an attempt that has left the window")
	expect(false, 1, 5, 6, "an attempt whose successor has left the window")
}
