package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/image"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"ledgerlog": main}) }

// TestScripts runs the scripts in testdata against real replica processes.
func TestScripts(t *testing.T) {
	params := scriptParams()
	params.Dir = "testdata"
	testscript.Run(t, params)
}

func scriptParams() testscript.Params {
	return testscript.Params{
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("LEDGERLOG_DEV_PORT", "0")
			env.Values[testKey{}] = env.T()
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"await": await, "exits": exits, "ports": ports, "addresses": addresses, "post": post, "killpid": killPID, "corrupt": corrupt,
			"despite": despite, "capture": capture, "knownbug": knownBug, "mute": mute, "dialled": dialled, "unpack": unpack,
			"watermarked": watermarked,
			"rebind":      rebind,
		},
	}
}

// knownbug NAME marks the script as expected to fail, because of an open bug.
func knownBug(ts *testscript.TestScript, _ bool, args []string) {
	knownbug.Open(ts.Value(testKey{}).(knownbug.Test), args[0])
}

// testKey is the key of a script's own test among the script's values.
type testKey struct{}

// await PATTERN COMMAND... repeats a command until its output matches.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_ = ts.Exec(args[1], args[2:]...)
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("the output never matched %q", args[0])
}

// despite PATTERN CODE COMMAND... repeats a command only while it fails with an error that matches, which must be one
// that a paused replica rightly causes. The first other result must have the exit code.
func despite(ts *testscript.TestScript, _ bool, args []string) {
	transient := regexp.MustCompile(args[0])
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		got := "exit status 0"
		if err := ts.Exec(args[2], args[3:]...); err != nil {
			got = err.Error()
		}
		if got == "exit status 1" && transient.MatchString(ts.ReadFile("stderr")) {
			continue
		}
		if got != "exit status "+args[1] {
			ts.Fatalf("got %s, want exit status %s", got, args[1])
		}
		return
	}
	ts.Fatalf("the error still matches %q", args[0])
}

// exits CODE COMMAND... runs a command that must fail in just this way.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	if err := ts.Exec(args[1], args[2:]...); fmt.Sprint(err) != "exit status "+args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
}

// ports FILE... sets $PORT0 to $PORT11 to free addresses, and expands them in the files.
func ports(ts *testscript.TestScript, _ bool, files []string) {
	held, release, err := loopback.Hold(0, 12)
	ts.Defer(release)
	ts.Check(err)
	for i, address := range held {
		ts.Setenv(fmt.Sprint("PORT", i), address)
	}
	for _, file := range files {
		ts.Check(os.WriteFile(ts.MkAbs(file), []byte(os.Expand(ts.ReadFile(file), ts.Getenv)), 0o644))
	}
}

// addresses FILE sets $CLIENT0 and so on from a cluster's description.
func addresses(ts *testscript.TestScript, _ bool, args []string) {
	cluster, err := config.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	for slot, address := range cluster.ClientAddresses() {
		ts.Setenv(fmt.Sprint("CLIENT", slot), address)
	}
}

// capture NAME PATTERN sets a variable to the pattern's first group in the last command's output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	found := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if found == nil {
		ts.Fatalf("the output does not match %q", args[1])
	}
	ts.Setenv(args[0], found[1])
}

// post ADDRESS/PATH JSON stands in for curl.
func post(ts *testscript.TestScript, _ bool, args []string) {
	response, err := http.Post("http://"+args[0], "application/json", strings.NewReader(args[1]))
	ts.Check(err)
	defer response.Body.Close()
	_, err = io.Copy(ts.Stdout(), response.Body)
	ts.Check(err)
}

// mutedListeners holds the listeners of mute, by address.
var mutedListeners sync.Map

// mute ADDRESS listens and never answers, like a frozen replica.
func mute(ts *testscript.TestScript, _ bool, args []string) {
	listener, err := net.Listen("tcp", args[0])
	ts.Check(err)
	mutedListeners.Store(args[0], listener)
	ts.Defer(func() { listener.Close() })
}

// dialled ADDRESS waits for a connection to an address that is muted.
func dialled(ts *testscript.TestScript, _ bool, args []string) {
	stored, _ := mutedListeners.Load(args[0])
	listener := stored.(*net.TCPListener)
	ts.Check(listener.SetDeadline(time.Now().Add(2 * time.Minute)))
	conn, err := listener.Accept()
	ts.Check(err)
	ts.Defer(func() { conn.Close() })
}

// watermarked DIR... waits until each running replica's directory records that its watermark names its log.
func watermarked(ts *testscript.TestScript, _ bool, dirs []string) {
	deadline := time.Now().Add(2 * time.Minute)
	for _, dir := range dirs {
		disk, err := vfs.ReadOnly(ts.MkAbs(dir))
		ts.Check(err)
		for {
			log, err := wal.Inspect(disk, vsr.Base{})
			if err == nil && log.Disk.Watermarked {
				break
			}
			if time.Now().After(deadline) {
				ts.Fatalf("%s never recorded its watermark: %v", dir, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// killpid FILE kills the process whose id is in the file.
func killPID(ts *testscript.TestScript, _ bool, args []string) {
	pid, err := strconv.Atoi(strings.TrimSpace(ts.ReadFile(args[0])))
	ts.Check(err)
	process, err := os.FindProcess(pid)
	ts.Check(err)
	ts.Check(process.Kill())
}

// corrupt GLOB flips a bit near the start of each file.
func corrupt(ts *testscript.TestScript, _ bool, args []string) {
	files, _ := filepath.Glob(ts.MkAbs(args[0]))
	if len(files) == 0 {
		ts.Fatalf("no file matches")
	}
	for _, file := range files {
		data := []byte(ts.ReadFile(file))
		data[9] ^= 1
		ts.Check(os.WriteFile(file, data, 0o644))
	}
}

// rebind DIR... makes copies of data directories pass for their originals, as images of whole devices do.
func rebind(ts *testscript.TestScript, _ bool, dirs []string) {
	for _, dir := range dirs {
		ts.Check(image.Rebind(ts.MkAbs(dir)))
	}
}
