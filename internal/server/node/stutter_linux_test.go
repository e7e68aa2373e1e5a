package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

// runsInChild reports whether this is a process of the test's own, which the test may pause.
// If not, it runs the test in such a process.
func runsInChild(t *testing.T) bool {
	const variable = "LEDGERLOG_TEST_CHILD"
	if os.Getenv(variable) != "" {
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
	child.Env = append(os.Environ(), variable+"=1", "TMPDIR="+t.TempDir())
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	return false
}

// pauseProcess stops every thread of this process for a while.
func pauseProcess(t *testing.T, length time.Duration) {
	script := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]f; kill -CONT %[1]d", os.Getpid(), length.Seconds())
	check(t, exec.Command("sh", "-c", script).Run())
}

func TestALoopThatFinishesNoTurnBetweenPausesIsNotReady(t *testing.T) {
	if !runsInChild(t) {
		return
	}
	c := newCluster(t)
	isReady := func() bool { return c.nodes[2].Status().Ready }
	c.awaitLayout(2)
	release := c.hangLoop(2)
	defer release()
	// Eight pauses make 3 s. The rest are for a busy machine, which may not run the watchdog after each.
	for pauses := 0; isReady(); pauses++ {
		if pauses == 20 {
			t.Fatal("the loop has finished no turn for 8 s, and the replica is still ready")
		}
		pauseProcess(t, 400*time.Millisecond)
		time.Sleep(10 * time.Millisecond)
	}
	release()
	c.eventually("the replica is ready again", isReady)
}

func TestOneLongPauseIsNoStuckLoop(t *testing.T) {
	if !runsInChild(t) {
		return
	}
	c := newCluster(t)
	c.awaitLayout(2)
	defer c.hangLoop(2)() // so that the watchdog runs before the loop does
	pauseProcess(t, 4*time.Second)
	time.Sleep(10 * time.Millisecond)
	if c.nodes[2].Status().Role == status.Stuck {
		t.Error("the process has only just resumed, and the replica is not live")
	}
}
