package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The time on receipts is right while at most two clocks of five are wrong. This tests that limit from both sides, with a step that is small enough to be believed.

const clocksJump = 200 * election

// jumpAndCorrect sets some clocks ahead, commits the write "during", corrects the clocks, and commits the write "after".
func jumpAndCorrect(t *testing.T, slots ...string) *script {
	s := &script{t: t}
	s.playLines("cluster 5")
	for _, slot := range slots {
		s.playLines("skew " + slot + " 200")
	}
	s.playLines("wait 3", "write during at 0", "expect committed during")
	for _, slot := range slots {
		s.playLines("skew " + slot + " -200")
	}
	s.playLines("wait 10", "write after at 0", "expect committed after")
	return s
}

// dateOf returns the time on a write's receipt, on the scale of the true time.
func (s *script) dateOf(write string) time.Duration {
	return time.Unix(0, s.writes[write].receipts[0].Time).Sub(epoch)
}

func (s *script) requireRightDate(write string) {
	s.t.Helper()
	if lead := s.dateOf(write) - s.now; lead > clock.MaxLead || lead < -election {
		s.t.Errorf("the receipt of %q is dated %v ahead", write, lead)
	}
}

func TestTwoClocksThatJumpAheadMisdateNoReceipt(t *testing.T) {
	t.Parallel()
	for _, slots := range [][]string{{"0", "1"}, {"3", "4"}} { // with the primary, and without
		jumpAndCorrect(t, slots...).requireRightDate("after")
	}
}

func TestAfterThreeClocksJumpedAheadTheTimeStandsStillUntilRealTimeCatchesUp(t *testing.T) {
	t.Parallel()
	for _, slots := range [][]string{{"0", "1", "2"}, {"2", "3", "4"}} {
		s := jumpAndCorrect(t, slots...)
		s.playLines("wait 100", "write later at 0", "expect committed later")
		during, after, later := s.dateOf("during"), s.dateOf("after"), s.dateOf("later")
		if during < clocksJump || after < during || later < after || later > during+time.Microsecond {
			t.Errorf("with the clocks of %v ahead by %v, receipts are dated %v, and then %v and %v", slots, clocksJump, during, after, later)
		}
		s.playLines("wait 100", "write last at 0", "expect committed last")
		s.requireRightDate("last")
	}
}

func TestAStepOfEveryClockMisdatesNoReceipt(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 5", "skew 0,1,2,3,4 100000", "wait 3", "write during at 0", "expect committed during")
	s.requireRightDate("during")
	s.playLines("kill 0", "expect leader 1,2,3,4", "start 0", "expect votes 0", "write later at 0", "expect committed later")
	s.requireRightDate("later")
}

func TestAColdStartWithEveryClockAheadMisdatesNoReceipt(t *testing.T) {
	knownbug.Open(t, "protocol-time-stands-still-after-clocks-were-ahead")
	s := &script{t: t}
	s.playLines("cluster 5", "kill 0,1,2,3,4", "skew 0,1,2,3,4 100000", "start 0,1,2,3,4", "expect votes 0,1,2,3,4", "write after at 0", "expect committed after")
	s.requireRightDate("after")
}

// Two fast clocks are most of the three members that the rebuild first goes by.
func TestARebuildThatReplaysASmallerRosterSpreadsNoFastClock(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3 standbys=2 watermarks", "flood 0", "wait 30", "await vouched 0,1,2,3,4", "change at 0 promote=3,4", "expect members 0,1,2,3,4", "skew 0,1 200", "kill 4", "wait 3")
	s.playLines("wipe 1", "narrow 1000000", "start 1", "expect votes 1", "write after at 2", "expect committed after")
	s.requireRightDate("after")
}
