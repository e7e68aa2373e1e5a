//go:build linux

package lab

import (
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/faultfs"
)

// resizeDisk gives a member's disk a size, which lasts through restarts and wipes. A size of
// zero lifts the limit.
func (d *stepRun) resizeDisk(m *member, bytes int64) error {
	if bytes != 0 {
		d.note(recording.Limited, m)
	} else {
		defer d.note(recording.Enlarged, m)
	}
	d.locked(func() { m.diskCapacity = bytes })
	if !m.instance.alive() {
		return nil
	}
	if err := m.canFail(); err != nil {
		return err
	}
	return m.instance.control.Call("Disk.Resize", bytes, nil)
}

// exhaustDisk is another program that takes all of a disk's free space, once.
func (d *stepRun) exhaustDisk(m *member) error {
	return d.resizeDisk(m, max(faultfs.DirBytes(m.dir), 1))
}

// setRetention sets the size of retained history, as an operator would, and confirms it.
func (d *stepRun) setRetention() error {
	operator, err := d.operator(d.runningAddresses()...)
	if err != nil {
		return err
	}
	defer operator.Close()
	return operator.ShortenRetention(d.ctx, int64(d.Size), d.scenario.settings().RetainAge, func(string) bool { return true })
}

// tightestRetention is the least history that the cluster is told to keep at any time.
func (s *Scenario) tightestRetention() recording.Retention {
	keep := recording.Retention{Bytes: s.settings().RetainBytes, Age: s.settings().RetainAge}
	for _, step := range s.Steps {
		size := int64(step.Size)
		tighter := size != 0 && (keep.Bytes == 0 || size < keep.Bytes)
		if step.Do == "retention" && tighter {
			keep.Bytes = size
		}
	}
	return keep
}
