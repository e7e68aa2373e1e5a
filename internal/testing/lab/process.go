//go:build linux

package lab

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A process is a child process of the lab. It cannot outlive the lab, however the lab exits.
type process struct {
	command *exec.Cmd
	control *rpc.Client // served by ledgerlab's own verbs only
	exited  chan struct{}
}

// controlDescriptor is where a child finds its end of the control connection.
const controlDescriptor = 3

// spawn starts a program, and appends its output to a log.
func spawn(logPath string, argv ...string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer ours.Close()
	defer theirs.Close()
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}

	p := &process{command: exec.Command(argv[0], argv[1:]...), control: rpc.NewClient(conn), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.ExtraFiles = log, log, []*os.File{theirs}
	// A separate process group keeps Ctrl-C from reaching the child, so that the lab can shut it
	// down in order.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := p.command.Start(); err != nil {
		return nil, errors.Join(err, p.control.Close())
	}
	go func() {
		_ = p.command.Wait() // the outcome is in ProcessState
		_ = p.control.Close()
		close(p.exited)
	}()
	return p, nil
}

func (p *process) alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// freeze returns once every thread has stopped, which a signal alone doesn't promise.
func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	for p.alive() && !p.frozen() {
		time.Sleep(200 * time.Microsecond)
	}
}

func (p *process) frozen() bool {
	threads, _ := os.ReadDir(p.proc("task"))
	for _, thread := range threads {
		if fields := statFields(p.proc("task/" + thread.Name() + "/stat")); len(fields) > 0 && fields[0] != "T" {
			return false
		}
	}
	return true
}

func (p *process) proc(name string) string {
	return fmt.Sprintf("/proc/%d/%s", p.command.Process.Pid, name)
}

// statFields returns what follows the command's name in a stat file.
func statFields(path string) []string {
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
}

// A usage is what a process has used so far.
type usage struct {
	cpu        time.Duration
	memory     int64 // resident now
	peakMemory int64
}

func (p *process) usage() (u usage) {
	if !p.alive() {
		// Its rusage has a peak too, but that may be the lab's own, from before exec.
		return usage{cpu: p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()}
	}
	const tick = 10 * time.Millisecond // fixed by the kernel's interface
	if fields := statFields(p.proc("stat")); len(fields) > 12 {
		user, _ := strconv.Atoi(fields[11])
		system, _ := strconv.Atoi(fields[12])
		u.cpu = time.Duration(user+system) * tick
	}
	text, _ := os.ReadFile(p.proc("status"))
	for line := range strings.Lines(string(text)) {
		var kibibytes int64
		if _, err := fmt.Sscanf(line, "VmRSS: %d", &kibibytes); err == nil {
			u.memory = kibibytes << 10
		} else if _, err := fmt.Sscanf(line, "VmHWM: %d", &kibibytes); err == nil {
			u.peakMemory = kibibytes << 10
		}
	}
	return u
}

// serveControl answers the lab's calls until the lab goes away.
func serveControl(services map[string]any) error {
	conn, err := net.FileConn(os.NewFile(controlDescriptor, "control"))
	if err != nil {
		return fmt.Errorf("only `ledgerlab run` can start this command: %w", err)
	}
	server := rpc.NewServer()
	for name, service := range services {
		if err := server.RegisterName(name, service); err != nil {
			return err
		}
	}
	server.ServeConn(conn)
	return nil
}
