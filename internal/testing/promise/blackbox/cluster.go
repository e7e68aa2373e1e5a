//go:build linux

package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A cluster is a set of ledgerlog processes, handled as an operator would: by
// the command line, signals and the file system. One goroutine uses it.
type cluster struct {
	Options
	processors int
	addresses  []string   // for clients, by slot
	processes  []*process // by slot; nil while a replica is meant to be down
	failures   []error    // what went wrong with the experiment itself
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

// newCluster writes a cluster's description and its certificates.
func newCluster(ctx context.Context, settings Settings, options Options) (*cluster, error) {
	c := &cluster{Options: options, processors: settings.Processors, processes: make([]*process, settings.Replicas)}
	// Each run has a loopback address of its own, so that runs can use the same ports side by side.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	text := "cluster = 'check'\ncerts = 'certs'\n"
	for slot := range settings.Replicas {
		c.addresses = append(c.addresses, fmt.Sprintf("%s:%d", host, 17400+slot))
		text += fmt.Sprintf("[[replica]]\nclient = '%s'\npeer = '%s:%d'\n", c.addresses[slot], host, 17500+slot)
	}
	// Small files make checkpoints, expiry and the id index on disk common.
	text += "[storage]\nmemory = '1MiB'\nwal_file_size = '4MiB'\n"
	text += "[log]\nsegment_size = '256KiB'\ncheckpoint_interval = '1MiB'\nchunk_size = '64KiB'\n"
	text += fmt.Sprintf("retain_age = '%ds'\n", settings.RetainSeconds)
	if settings.MoveLimit {
		text += fmt.Sprintf("max_accounts = %d\n", initialLimit)
	}
	for _, dir := range []string{c.WorkDir, c.path("foreign")} {
		config := filepath.Join(dir, "cluster.toml")
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(config, []byte(text), 0o600)); err != nil {
			return nil, err
		}
		if err := c.command(ctx, "certs", "create", "--config", config); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *cluster) path(name string) string { return filepath.Join(c.WorkDir, name) }
func (c *cluster) dir(slot int) string     { return c.path("replica-" + strconv.Itoa(slot)) }
func (c *cluster) image(slot int) string   { return c.dir(slot) + ".image" }

func (c *cluster) command(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, c.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("ledgerlog %s: %w: %s", arguments[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

func (c *cluster) try(err error) {
	if err != nil {
		c.failures = append(c.failures, err)
	}
}

func (c *cluster) start(slots ...int) {
	for _, slot := range slots {
		c.try(c.startOne(slot))
	}
}

func (c *cluster) startOne(slot int) error {
	log, err := os.OpenFile(filepath.Join(c.OutDir, fmt.Sprintf("replica-%d.log", slot)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{exec.Command(c.Binary, "start", "--config", c.path("cluster.toml"), "--slot", strconv.Itoa(slot), "--dir", c.dir(slot)), make(chan struct{})}
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if c.processors > 0 {
		p.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(c.processors))
	}
	if err := p.Start(); err != nil {
		return err
	}
	go func() {
		_ = p.Wait() // signal reports an exit that nobody asked for
		close(p.exited)
	}()
	c.processes[slot] = p
	return nil
}

// UnexpectedExit is in the text of every error that reports a replica's unexpected exit. The promise check looks for it.
const UnexpectedExit = "stopped by itself"

// panicked is the exit code of a Go program that panics.
const panicked = 2

// signal sends a signal to running replicas, and returns once it has taken effect on all of them.
func (c *cluster) signal(signal syscall.Signal, slots ...int) {
	for _, slot := range slots {
		if p := c.processes[slot]; p != nil && p.Process.Signal(signal) != nil {
			<-p.exited
			c.try(fmt.Errorf("replica %d %s (%v); see its log", slot, UnexpectedExit, p.ProcessState))
			c.processes[slot] = nil
		}
	}
	for _, slot := range slots {
		p := c.processes[slot]
		switch {
		case p == nil:
		case signal == syscall.SIGSTOP:
			awaitStop(p.Process.Pid)
		case signal == syscall.SIGKILL || signal == syscall.SIGTERM:
			<-p.exited
			c.processes[slot] = nil
			if p.ProcessState.ExitCode() == panicked {
				c.try(fmt.Errorf("replica %d %s (%v); see its log", slot, UnexpectedExit, p.ProcessState))
			}
		}
	}
}

// awaitStop returns when every thread of a child has stopped, or the child has exited.
func awaitStop(pid int) {
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}

// saveImages copies the replicas' directories, each as a crash at one instant would leave it.
func (c *cluster) saveImages(slots ...int) {
	c.signal(syscall.SIGSTOP, slots...)
	for _, slot := range slots {
		c.try(os.CopyFS(c.image(slot), os.DirFS(c.dir(slot))))
	}
	c.signal(syscall.SIGCONT, slots...)
}

// forget kills replicas, and leaves each with its saved image, or else with a blank disk.
func (c *cluster) forget(slots ...int) {
	c.signal(syscall.SIGKILL, slots...)
	for _, slot := range slots {
		c.try(os.RemoveAll(c.dir(slot)))
		if err := os.Rename(c.image(slot), c.dir(slot)); !errors.Is(err, os.ErrNotExist) {
			c.try(err)
		}
	}
}
