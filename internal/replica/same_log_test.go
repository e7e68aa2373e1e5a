package replica

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A watchedLog calls a function before it opens a file of entries of the write-ahead log.
type watchedLog struct {
	vfs.FS
	beforeOpen func()
}

func (w watchedLog) Open(name string, mode vfs.Mode) (vfs.File, error) {
	if strings.HasSuffix(name, ".log") {
		w.beforeOpen()
	}
	return w.FS.Open(name, mode)
}

// diskWithACheckpoint returns a copy of the disk of slot 0.
func diskWithACheckpoint(t *testing.T) (*restartable, *memfs.FS) {
	c := &restartable{cluster: cluster{t: t, now: time.Second}}
	c.restart([]*memfs.FS{memfs.New(), memfs.New(), memfs.New(), memfs.New(), memfs.New()}, 0)
	c.runFor(time.Second)
	founder, settings := c.machines[0], statemachine.DefaultSettings()
	settings.SegmentBytes, settings.CheckpointBytes, settings.ChunkBytes = 4<<10, 8<<10, 4<<10
	founder.after(0, func() { founder.replica.Found(settings, func(vsr.LogID, error) {}) })
	c.pay(300)
	if founder.replica.machineState.Checkpoint.Base.Index == 0 {
		t.Fatal("there is no checkpoint")
	}
	return c, c.disks[0].Clone()
}

// The scan of the log and the question to the peers each wait for the other to begin.
func TestARestartAsksItsPeersOnceAndWhileItReadsItsLog(t *testing.T) {
	c, disk := diskWithACheckpoint(t)
	meet := func(began chan struct{}, other <-chan struct{}) func() {
		return sync.OnceFunc(func() {
			close(began)
			select {
			case <-other:
			case <-time.After(time.Minute):
				t.Error("the scan and the question came one after the other")
			}
		})
	}
	scanning, asking, questions := make(chan struct{}), make(chan struct{}), 0
	beforeAsking := meet(asking, scanning)
	r, err := Open(Config{
		Cluster: "test", Sites: []string{"a", "b", "c", "d", "e"}, Rand: rand.New(rand.NewPCG(1, 1)),
		FS: watchedLog{disk, meet(scanning, asking)},
		AskPeers: func(vsr.SlotSet, ...[]byte) iter.Seq2[vsr.Slot, []byte] {
			questions++
			beforeAsking()
			return func(func(vsr.Slot, []byte) bool) {}
		},
	}, &machine{c: &c.cluster})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if questions != 1 {
		t.Errorf("the peers were asked %d times", questions)
	}
}

func TestPeersAreAskedAgainIfTheLogHasAnotherRosterThanItsCheckpoint(t *testing.T) {
	var asked []vsr.SlotSet
	check := logCheck{shared: &shared{env: &machine{c: &cluster{}}, config: Config{
		Release: statemachine.ThisRelease(),
		AskPeers: func(slots vsr.SlotSet, _ ...[]byte) iter.Seq2[vsr.Slot, []byte] {
			asked = append(asked, slots|vsr.SetOf(0))
			return func(func(vsr.Slot, []byte) bool) {}
		},
	}}}
	three, five := vsr.FirstSlots(3), vsr.FirstSlots(5)
	for _, roster := range []vsr.Roster{{Members: three}, {Members: three}, {Members: five}, {Members: five, Log: vsr.LogID{2}}} {
		check.ask(roster)
	}
	if want := []vsr.SlotSet{three, five, five}; !slices.Equal(asked, want) {
		t.Errorf("asked %v, want %v", asked, want)
	}
}
