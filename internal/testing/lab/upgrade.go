//go:build linux

package lab

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// install gives a member the next release, which exists only in tests, or this release. A member
// that is down stays down. One that is running is restarted, as soon as status says that this is safe.
func (d *stepRun) install(m *member, next bool) error {
	if m.nextRelease == next {
		return errors.New("it has that release already")
	}
	m.nextRelease = next
	if !m.instance.alive() {
		return nil
	}
	if err := d.command("", "status", "--safe-to-stop", strconv.Itoa(m.slot)); err != nil {
		return err
	}
	return d.restart(m)
}

// startTooOld starts a member that has been rolled back too late, and requires that it stop by
// itself, with the reason that the step gives.
func (d *stepRun) startTooOld(m *member) error {
	m.mustStop = true
	err := d.start(m)
	m.mustStop = false
	if err != nil {
		return err
	}
	select {
	case <-m.instance.exited:
	case <-time.After(stopTimeout):
		return errors.New("it is still running")
	}
	d.halt(m)
	if last := exitReason(d.logPath(slotWord(m.slot))); d.Refused == "" || !strings.Contains(last, d.Refused) {
		return fmt.Errorf("it stopped for another reason: %s", last)
	}
	return nil
}

func (d *stepRun) finalize() error {
	return d.command(d.Refused, append([]string{"upgrade", "finalize"}, strings.Fields(d.Flags)...)...)
}
