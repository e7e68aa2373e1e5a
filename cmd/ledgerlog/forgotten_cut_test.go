package main

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAnAuditOfAForgottenIDSaysThatTheCutIsMissing(t *testing.T) {
	knownbug.Open(t, "operator-cut-verify-of-an-expired-cut-exits-3")
	runOnRelease(t, "forgotten-cut", "forgotten-21020fdc", 4)
}
