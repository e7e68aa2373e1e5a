package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Slot 3 goes away during the first init after a salvage, and a second init reaches a replica that is
// still blank. That replica then copies the salvaged log, and founds the cluster when slot 3 returns.
func TestAFounderThatWasBlankKeepsTheSalvagedSettings(t *testing.T) {
	c, survivor := diskWithACheckpoint(t)
	if _, err := salvage.Run(survivor, vsr.LogID{2}, statemachine.Options{}, salvage.News{}); err != nil {
		t.Fatal(err)
	}
	c.restart([]*memfs.FS{survivor, memfs.New(), memfs.New(), memfs.New(), memfs.New()}, 0)
	c.runFor(time.Second)
	salvaged, founder := c.machines[0], c.machines[1]
	want := salvaged.replica.machine.State().Settings
	salvaged.after(0, func() { salvaged.replica.Found(statemachine.DefaultSettings(), func(vsr.LogID, error) {}) })
	if !c.within(time.Second, func() bool { return salvaged.replica.state.Leading }) || founder.replica.applied() > 0 {
		t.Fatal("the salvaged replica does not lead a blank one")
	}

	c.cutOff = vsr.SetOf(3)
	result := errors.New("init has not returned")
	founder.after(0, func() {
		founder.replica.Found(statemachine.DefaultSettings(), func(_ vsr.LogID, err error) { result = err })
	})
	if !c.within(3*time.Second, func() bool { return founder.replica.applied() > 0 && !salvaged.replica.state.Leading }) {
		t.Fatal("the first init has not failed after one copy")
	}
	c.cutOff = 0
	c.pay(1)
	if result != nil {
		t.Fatal(result)
	}
	for _, m := range c.machines {
		if got := m.replica.machine.State().Settings; !bytes.Equal(got.Encode(), want.Encode()) {
			t.Errorf("slot %d has the settings %+v, and the salvaged log had %+v", m.slot, got, want)
		}
	}
}
