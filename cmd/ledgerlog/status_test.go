package main

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func TestARebuildIsShownAsABar(t *testing.T) {
	copying := &status.Rebuild{
		Phase: status.Segments, BytesDone: 3 << 30, BytesLeft: 9 << 30, BytesPerSecond: 100 << 20,
		BytesByDonor: []int64{0, 1 << 30, 2 << 30}, TimeLeft: 101 * time.Second,
	}
	got := overview{Cluster: "test", LogID: "log", Members: []status.Member{{Slot: 4, Rebuild: copying}}}.String()
	want := `
Replica 4  ██████░░░░░░░░░░░░░░░░░░  25%  segments: 3 GiB of 12 GiB at 100 MiB/s, 1m41s left
           1 GiB from replica 1, 2 GiB from replica 2`
	if !strings.HasSuffix(got, want) {
		t.Errorf("got:\n%s", got)
	}
}
