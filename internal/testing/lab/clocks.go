//go:build linux

package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// A ClockError says how wrong a machine's wall clock is. The zero ClockError is a correct clock.
type ClockError struct {
	Offset time.Duration `help:"How far the wall clock was ahead at --clock-since."`
	Drift  float64       `help:"Seconds that it gains each second; -1 stops it."`
	Since  int64         `help:"A true time, in Unix nanoseconds."`
}

func (e ClockError) flags() []string {
	return []string{fmt.Sprint("--clock-offset=", e.Offset), fmt.Sprint("--clock-drift=", e.Drift), fmt.Sprint("--clock-since=", e.Since)}
}

// worst returns the largest error that the clock could reach within a run.
func (e ClockError) worst() time.Duration {
	const longestRun = 24 * time.Hour
	return e.Offset + time.Duration(e.Drift*float64(longestRun))
}

// A faultyClock is a replica's wall clock, which the lab sets through net/rpc.
type faultyClock struct{ wrong atomic.Pointer[ClockError] }

func newFaultyClock(e ClockError) *faultyClock {
	c := &faultyClock{}
	c.wrong.Store(&e)
	return c
}

func (c *faultyClock) Set(e ClockError, _ *bool) error {
	c.wrong.Store(&e)
	return nil
}

func (c *faultyClock) now() time.Time {
	now, e := time.Now(), c.wrong.Load()
	return now.Add(e.Offset + time.Duration(e.Drift*float64(now.UnixNano()-e.Since)))
}

// setClock changes a machine's wall clock. The change survives restarts of the process.
func (c *cluster) setClock(m *member, offset time.Duration, drift float64) error {
	if !m.faultyDisk {
		return errors.New("its clock cannot be set; instrument it first")
	}
	if m.instance.alive() && !m.running() {
		return errors.New("it is paused")
	}
	wrong := ClockError{Offset: offset, Drift: drift, Since: time.Now().UnixNano()}
	c.locked(func() { m.clock = wrong })
	c.journal.Event(recording.Event{Time: recording.Now(), Kind: recording.ClockSet, Slot: m.slot, Offset: wrong.worst()})
	if !m.instance.alive() {
		return nil
	}
	return m.instance.control.Call("Clock.Set", wrong, nil)
}

func (d *stepRun) setWrongClock(m *member) error {
	return d.setClock(m, d.Ahead.Duration-d.Behind.Duration, d.Drift)
}

// correctClock sets a machine's clock to the true time, if the clock is wrong.
func (c *cluster) correctClock(m *member) error {
	if m.clock.Offset == 0 && m.clock.Drift == 0 {
		return nil
	}
	return c.setClock(m, 0, 0)
}

// drawClockFault returns steps that make up to f clocks wrong, or all the clocks, or none.
func drawClockFault(random *rand.Rand, slots int) (steps []Step) {
	moment, day := config.Duration{Duration: 5 * time.Second}, config.Duration{Duration: 24 * time.Hour}
	switch random.IntN(8) {
	case 0:
		// After a forward jump the log's time stays ahead for the length of the jump, so the jump
		// is short.
		jumps := []Step{{Do: "set-clock", On: "all", Ahead: moment}, {Do: "set-clock", On: "all", Behind: day}}
		steps = append(steps, jumps[random.IntN(len(jumps))])
	case 1, 2, 3:
		faults := []Step{{Ahead: day}, {Behind: day}, {Drift: -1}, {Drift: 100}}
		step := faults[random.IntN(len(faults))]
		for _, slot := range random.Perm(slots)[:slots/2] {
			step.Do, step.On = "set-clock", slotWord(slot)
			steps = append(steps, step)
		}
	}
	return steps
}

func reportsSkew(s *status.Replica) bool {
	return s.Slot < len(s.Peers) && s.Peers[s.Slot].ClockSkew != nil && s.Peers[s.Slot].ClockSkew.Abs() > status.MaxClockSkew
}
