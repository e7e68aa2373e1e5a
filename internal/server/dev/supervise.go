package dev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	pollPeriod = 50 * time.Millisecond
	// restartDelay is long enough to see in `status` that a replica is gone.
	restartDelay = time.Second
	stopTimeout  = 5 * time.Second
)

func pathOf(dir string, slot vsr.Slot, suffix string) string {
	return filepath.Join(dir, pki.ReplicaName(int(slot))+suffix)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// Wipe asks the cluster that runs in dir to kill a replica and destroy its data,
// and waits until it has. It first calls allow, which may refuse. Wipes take turns, so allow sees the effect of every earlier wipe.
func Wipe(ctx context.Context, dir string, slot vsr.Slot, allow func() error) error {
	turn, err := awaitTurn(ctx, dir)
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := allow(); err != nil {
		return err
	}
	request := pathOf(dir, slot, ".wipe")
	if err := os.WriteFile(request, nil, 0o644); err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Minute); exists(request); time.Sleep(pollPeriod) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("no `ledgerlog dev` in %s has wiped the replica", dir), os.Remove(request))
		}
	}
	return nil
}

// awaitTurn takes the lock that is held during a wipe.
func awaitTurn(ctx context.Context, dir string) (io.Closer, error) {
	turns, err := vfs.OS(filepath.Join(dir, "wipe.lock"))
	if err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(pollPeriod) {
		if lock, err := turns.Lock(); !errors.Is(err, vfs.ErrLocked) {
			return lock, err
		}
	}
	return nil, ctx.Err()
}

// supervise keeps one replica running until ctx ends.
func (c *Cluster) supervise(ctx context.Context, slot vsr.Slot) {
	dir, request := c.options.Dir, pathOf(c.options.Dir, slot, ".wipe")
	os.Remove(request) // a request left from an earlier run must not wipe the replica now
	name := pki.ReplicaName(int(slot))
	for ctx.Err() == nil {
		err := c.run(ctx, name, func() bool { return exists(request) }, "start", "--slot", strconv.Itoa(int(slot)),
			"--dir", pathOf(dir, slot, ""), "--watermark", pathOf(dir, slot, ".mark"), "--watermark-on-data-device")
		if exists(request) && ctx.Err() == nil {
			if err = os.RemoveAll(pathOf(dir, slot, "")); err == nil {
				fmt.Fprintf(c.options.Out, "Wiped replica %d, and started it again.\n", slot)
				os.Remove(request)
				continue
			}
		}
		if strings.Contains(string(lastLine(pathOf(dir, slot, ".log"))), vsr.ErrRemoved.Error()) {
			fmt.Fprintf(c.options.Out, "Replica %d has been removed from the cluster, and stays stopped.\n", slot)
			return
		}
		c.reportExit(ctx, fmt.Sprintf("replica %d", slot), name, err)
	}
}

// reportExit tells the user that a process has ended, and returns when it is time to start another.
func (c *Cluster) reportExit(ctx context.Context, title, name string, err error) {
	// Wait before reporting the exit. Ctrl-C also reaches the processes, perhaps before it ends ctx.
	select {
	case <-ctx.Done():
		return
	case <-time.After(restartDelay):
	}
	if err == nil {
		err = errors.New("it was told to stop")
	}
	log := filepath.Join(c.options.Dir, name+".log")
	err = fmt.Errorf("%s ended (%w). The last line of %s is:\n  %s", title, err, log, lastLine(log))
	fmt.Fprintf(c.options.Out, "Restarting: %v\n", err)
	select {
	case c.failures <- err:
	default:
	}
}

// run starts a verb of this program, and waits for it to exit. It stops the process when ctx ends, and kills
// the process once mustDie returns true. The name is that of the process's files.
func (c *Cluster) run(ctx context.Context, name string, mustDie func() bool, args ...string) error {
	dir := c.options.Dir
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	child := exec.CommandContext(ctx, program, append(args, "--config", filepath.Join(dir, ConfigName), "--stop-with-stdin")...)
	child.Stdout, child.Stderr, child.WaitDelay = log, log, stopTimeout
	lifeline, err := child.StdinPipe()
	if err != nil {
		return err
	}
	child.Cancel = lifeline.Close
	if err := child.Start(); err != nil {
		return err
	}
	pid := filepath.Join(dir, name+".pid")
	os.WriteFile(pid, fmt.Appendln(nil, child.Process.Pid), 0o644) //nolint:errcheck // only a convenience
	defer os.Remove(pid)

	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(pollPeriod):
			if mustDie() {
				child.Process.Kill() //nolint:errcheck // it may have ended already
			}
		}
	}
}

func lastLine(path string) []byte {
	text, _ := os.ReadFile(path)
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}
