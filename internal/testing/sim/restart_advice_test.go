package sim

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestStatusDoesNotBlameASoundNetworkAfterAFollowersRestart(t *testing.T) {
	t.Parallel()
	wantNoBlameOfTheNetwork(t, "kill 2", "wait 5", "start 2")
}

func TestStatusDoesNotBlameASoundNetworkAfterThePrimarysRestart(t *testing.T) {
	knownbug.Open(t, "operator-status-blames-the-network-after-a-restart")
	wantNoBlameOfTheNetwork(t, "kill 0", "start 0")
}

func wantNoBlameOfTheNetwork(t *testing.T, lines ...string) {
	s := &script{t: t}
	s.playLines("cluster 5", "wait 10")
	s.playLines(lines...)
	var advice string
	if s.runUntil(10*election, func() bool {
		advice = strings.Join(s.askStatus().Advice, "\n")
		return strings.Contains(advice, "network")
	}) {
		t.Errorf("after %q, status says:\n%s", lines, advice)
	}
}
