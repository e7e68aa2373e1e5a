package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// corruptInLogs flips one bit of a write in the logs of some stopped machines.
func (s *script) corruptInLogs(write string, machines []*machine) {
	s.corruptBytesInLogs(s.writes[write].ID[:], machines)
}

// corruptBytesInLogs flips a bit of some bytes in the files of entries. It spares the control file, which may name the log too.
func (s *script) corruptBytesInLogs(target []byte, machines []*machine) {
	for _, m := range machines {
		for _, block := range blocksOf(m.disk.fs) {
			content, _ := vfs.ReadFile(m.disk.fs, block.file)
			if at := bytes.Index(content, target); at >= 0 && path.Dir(block.file) == "wal" && path.Base(block.file) != "promise" {
				content[at] ^= 1
				must(m.disk.fs.Overwrite(block.file, content))
			}
		}
		m.disk.everDamaged = true
		s.forget(m.slot)
	}
}

func TestAColdStartMendsCorruptLogsFromAWholeOne(t *testing.T) {
	t.Parallel()
	for _, corrupt := range []int{3, 4} {
		s := &script{t: t}
		s.playLines("cluster 5", "write w at 0", "write x at 0", "write y at 0", "wait 2", "kill all")
		s.corruptInLogs("w", s.machines[:corrupt])
		s.playLines("start all", "await reached disk has lost a part of its log", "expect commit")
	}
}

func TestAColdStartMendsLogsThatHaveLostTheirFounding(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 5 watermarks", "write w at 0", "write x at 0", "await vouched all", "wait 2", "kill all")
	s.corruptBytesInLogs(s.oracle.committed.Roster.Log[:], s.machines[:3])
	s.playLines("start all", "await reached disk has lost a part of its log", "expect commit")
}

// unsharedWrites leaves w on every log, and x, y and z only on the first three.
func unsharedWrites(t *testing.T) *script {
	s := &script{t: t}
	s.playLines("cluster 5", "write w at 0", "wait 2", "isolate 3,4", "write x at 0", "write y at 0", "write z at 0", "kill all", "mend")
	return s
}

// No intact copy of x is left.
func TestAColdStartMendsNoLogFromAShorterOne(t *testing.T) {
	t.Parallel()
	s := unsharedWrites(t)
	s.corruptInLogs("x", s.machines[:3])
	s.playLines("start all", "never leader all", "never leader all")
}

// The whole logs have the damaged entry, but only the corrupt logs have the writes after it.
func TestAColdStartJoinsAWholeLogToTheEntriesPastAHole(t *testing.T) {
	t.Parallel()
	s := unsharedWrites(t)
	s.corruptInLogs("w", s.machines[:3])
	s.playLines("start all", "expect commit", "heal")
}

func TestCorruptLogsFillEachOthersHoles(t *testing.T) {
	t.Parallel()
	s := unsharedWrites(t)
	s.corruptInLogs("w", s.machines[3:])
	s.corruptInLogs("x", s.machines[:2])
	s.corruptInLogs("y", s.machines[2:3])
	s.playLines("start all", "expect commit", "heal")
}

func TestMendingOutlastsRestartsAtAnyMoment(t *testing.T) {
	t.Parallel()
	for _, moment := range []string{"wait 1", "await probe end of a better log is copied", "await probe stranded entries join the log"} {
		s := unsharedWrites(t)
		s.corruptInLogs("w", s.machines[:3])
		s.playLines("start all", moment, "power-cut all", "start all", "expect commit", "heal")
	}
}

// A copy may be of any age, so the end of its log shows nothing.
func TestCopiesOfLogsWithHolesAreNotMended(t *testing.T) {
	t.Parallel()
	s := unsharedWrites(t)
	s.corruptInLogs("w", s.machines[:3])
	s.playLines("start all", "wait 1", "kill all", "as-copy 0,1,2", "start all", "never leader all", "never leader all")
}

// Holes fall at random, in logs of many files and unequal lengths, and the power fails again meanwhile.
// Replica 4 always has an intact copy of each damaged write.
func TestRandomHolesAreMendedWithoutLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		r, s := rand.New(rand.NewPCG(seed, 1)), &script{t: t}
		s.playLines("cluster 5 watermarks")
		for _, name := range []string{"a", "b", "c"} {
			s.playLines("write "+name+" at 0", fmt.Sprintf("load %d at 0", 1+r.IntN(10)))
		}
		s.playLines("wait 2", "isolate 3,4", "write x at 0")
		for i := range 1 + r.IntN(20) {
			s.playLines(fmt.Sprintf("write later%d at 0", i))
		}
		s.playLines("kill all", "mend")
		for slot := range 3 + r.IntN(2) {
			s.corruptInLogs(pick(r, "a", "b", "c"), s.machines[slot:slot+1])
		}
		for range r.IntN(4) {
			s.playLines("start all")
			s.runFor(time.Duration(r.Int64N(int64(8 * election))))
			s.playLines("power-cut all")
		}
		s.playLines("start all", "expect votes all", "heal")
	}
}
