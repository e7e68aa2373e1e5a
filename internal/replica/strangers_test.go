package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

func (c *restartable) requireNoPeerCalledSilent() {
	c.runFor(5 * time.Second)
	var reports []status.Report
	var said []string
	for _, m := range c.machines {
		report := m.replica.Status()
		reports, said = append(reports, status.Report{Replica: &report}), append(said, report.Notice)
	}
	text := strings.Join(slices.Concat(said, status.Assess(reports...).Advice), "\n")
	if strings.Contains(text, "no word from") || strings.Contains(text, "hears nothing") || !strings.Contains(text, "does not recognise") {
		c.t.Errorf("all five run and are connected, and status says:\n%s", text)
	}
}

// Each disk loses the entries of a cold start, but not the hard state that names its generation.
func TestPeersThatHaveLostTheirGenerationAreNotCalledSilent(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	disks := c.images()
	c.restart(c.images(), 0)
	c.pay(1)
	for slot, later := range c.images() {
		hardState, err := vfs.ReadFile(later, "wal/promise")
		if err == nil {
			err = errors.Join(disks[slot].Overwrite("wal/promise", hardState), wal.Rebind(disks[slot]))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	c.restart(disks, 0)
	c.requireNoPeerCalledSilent()
}
