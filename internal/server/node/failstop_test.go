package node_test

import (
	"errors"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const plantedPanic = "planted by the test"

// A panickingFS panics when a call of Records opens a file.
type panickingFS struct{ vfs.FS }

func (fs panickingFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	if strings.Contains(string(debug.Stack()), "(*Node).Records") {
		panic(plantedPanic)
	}
	return fs.FS.Open(name, mode)
}

// recovering runs a call as an HTTP server runs a handler.
func recovering(call func()) {
	defer func() { _ = recover() }()
	call()
}

// Each case runs in a child process, and returns only if its panic was swallowed.
var panics = map[string]func(*cluster){
	"loop": func(c *cluster) {
		// A replica that is not ready answers a read inside the loop. If the loop is busy,
		// the read runs on another goroutine, and no caller is there to recover.
		lonely := c.start(0, c.disks[0].Clone(), c.listen("127.0.0.1:0"))
		for swallowed := false; !swallowed; {
			time.Sleep(time.Millisecond)
			swallowed = true
			recovering(func() {
				lonely.Read(replica.Query{}, func(replica.Answer, error) {
					if stack := string(debug.Stack()); strings.Contains(stack, "recovering") && strings.Contains(stack, "(*loop).turn") {
						panic(plantedPanic)
					}
				})
				swallowed = false
			})
		}
	},
	"tail": func(c *cluster) {
		for account := range uint64(400) {
			c.open(0, account+1)
		}
		check(c.t, c.nodes[2].Shutdown(c.t.Context()))
		c.nodes[2] = c.start(2, panickingFS{c.disks[2]}, c.listen(c.addresses[2]))
		c.awaitVotes()
		check(c.t, c.nodes[2].AwaitRecord(c.t.Context(), 1))
		recovering(func() { _, _ = c.nodes[2].Records(1, 1<<20) })
	},
}

func TestAPanicEndsTheProcessThoughTheCallerRecovers(t *testing.T) {
	if name := os.Getenv("LEDGERLOG_TEST_PANIC"); name != "" {
		panics[name](newCluster(t))
		os.Exit(3)
	}
	for name := range panics {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "LEDGERLOG_TEST_PANIC="+name, "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		exit, _ := errors.AsType[*exec.ExitError](err)
		if exit == nil || exit.ExitCode() != 2 {
			t.Errorf("%s: the process ended with %v, want the status of a panic:\n%s", name, err, output)
		}
		for _, want := range []string{"panic: " + plantedPanic, "failstop_test.go"} {
			if !strings.Contains(string(output), want) {
				t.Errorf("%s: the output lacks %q:\n%s", name, want, output)
			}
		}
	}
}
