package wal

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestAStartDoesNotHideThatTheWholeLogWasLost(t *testing.T) {
	disk := memfs.New()
	checkpoint := vsr.Base{Point: vsr.Point{Index: 7, View: 16}}
	checkpoint.Roster.Seats[0] = 1
	log, _, err := Open(disk, checkpoint, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if report, err := Inspect(disk, checkpoint); err != nil || !report.ForgotEarlier {
		t.Errorf("got %+v, %v", report, err)
	}
}
