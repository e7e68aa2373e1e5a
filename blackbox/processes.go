package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// start starts those that are not running, and wakes those that are.
func (c *cluster) start(slots ...int) {
	for _, slot := range slots {
		c.launch(slot, slot, c.config())
	}
}

func (c *cluster) startArgs(p, slot int, config string) []string {
	args := []string{
		"start", "--config", config, "--slot", fmt.Sprint(slot), "--dir", c.data(p),
		"--listen-peer", listenAddress(p), "--listen-client", clientAddress(p),
	}
	if c.watermarks {
		args = append(args, "--watermark", c.file("watermark", p), "--watermark-on-data-device")
	}
	return args
}

func (c *cluster) launch(p, slot int, config string) {
	if old := c.processes[p]; old != nil && old.Signal(syscall.SIGCONT) == nil {
		return
	}
	// A run without watermarks is the worst case, in which the default watermark never outlives its process.
	defaults, err := filepath.Glob(c.data(p) + ".*.watermark")
	must(err)
	for _, path := range defaults {
		must(os.Remove(path))
	}
	log, err := os.OpenFile(c.log(p), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(c.binary(p), c.startArgs(p, slot, config)...)
	if c.coldWait {
		cmd.Args = append(cmd.Args, "--allow-old-disks")
	}
	if *processors > 0 {
		cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", *processors))
	}
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.change(func() { // the proxy must know the process before it dials
		if err = cmd.Start(); err == nil {
			c.owners[cmd.Process.Pid] = owner{slot, p > twin}
		}
	})
	must(err)
	started, record := &process{Process: cmd.Process, ended: make(chan struct{})}, c.Record
	c.processes[p] = started
	c.exits.Go(func() {
		_ = cmd.Wait() // the exit code and its log say why
		c.change(func() { delete(c.owners, cmd.Process.Pid) })
		signal := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() // a second SIGTERM kills too
		started.code = cmd.ProcessState.ExitCode()
		if signal != syscall.SIGKILL && signal != syscall.SIGTERM {
			text, _ := os.ReadFile(c.log(p)) // it was opened above
			text = bytes.TrimSpace(text)
			add(record, &record.Exits, Exit{record.now(), p, started.code, c.excusesOf(p), string(text[bytes.LastIndexByte(text, '\n')+1:])})
		}
		close(started.ended)
	})
}

func (c *cluster) excuse(why string, processes ...int) {
	for _, p := range processes {
		c.excuses[p].Store(new(slices.Concat(c.excusesOf(p), []string{why})))
	}
}

func (c *cluster) excusesOf(p int) []string { return *cmp.Or(c.excuses[p].Load(), new([]string)) }

// exitCode waits for a process to end.
func (c *cluster) exitCode(p int, limit time.Duration) string {
	select {
	case <-c.processes[p].ended:
		return fmt.Sprint(c.processes[p].code)
	case <-time.After(limit):
		return fmt.Sprint("still running after ", limit)
	}
}

func (c *cluster) signal(signal syscall.Signal, processes ...int) {
	for _, p := range processes {
		if c.processes[p] != nil {
			_ = c.processes[p].Signal(signal) // it may have ended
		}
	}
}

func (c *cluster) kill(processes ...int) {
	if len(processes) > 0 {
		c.note(fault, "kill %v", processes)
	}
	c.end(processes...)
}

// end is kill for what does not count as a fault.
func (c *cluster) end(processes ...int) {
	c.signal(syscall.SIGKILL, processes...)
	for _, p := range processes {
		if c.processes[p] != nil {
			<-c.processes[p].ended
		}
	}
}

func (c *cluster) freeze(processes ...int) {
	c.note(fault, "freeze %v", processes)
	c.suspend(processes...)
}

// suspend returns when every thread of the processes has stopped.
func (c *cluster) suspend(processes ...int) {
	c.signal(syscall.SIGSTOP, processes...)
	for _, p := range processes {
		if process := c.processes[p]; process != nil && process.Signal(syscall.Signal(0)) == nil {
			for errors.Is(unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
			}
		}
	}
}
