package pki

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

func TestMaxSlotsMatchesTheProtocol(t *testing.T) {
	if MaxSlots != vsr.MaxSlots {
		t.Fatalf("MaxSlots is %d here and %d in package vsr", MaxSlots, vsr.MaxSlots)
	}
}
