package main

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// signalFirstProcess sends a signal to a transfer that waits for a frozen replica, and returns how the command ends.
func signalFirstProcess(t *testing.T, signal os.Signal, launcher, timeout string) (code int, stderr string) {
	frozen, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer frozen.Close()
	command := exec.CommandContext(t.Context(), launcher, "ledgerlog", "transfer", "a", "b", "1", "--timeout", timeout, "--address", frozen.Addr().String())
	var output strings.Builder
	command.Stderr = &output
	command.Dir = t.TempDir() // for a core dump
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		t.Skipf("this machine gives no PID namespace: %v", err)
	}
	must(t, frozen.SetDeadline(time.Now().Add(30*time.Second)))
	conn, err := frozen.Accept()
	must(t, err)
	defer conn.Close()
	must(t, command.Process.Signal(signal))
	if command.Wait() == nil {
		t.Fatal("the transfer succeeded")
	}
	return command.ProcessState.ExitCode(), output.String()
}

func TestACrashOfAContainersFirstProcessIsNotReportedAsDeclined(t *testing.T) {
	if code, _ := signalFirstProcess(t, syscall.SIGSEGV, "env", "30s"); code == exitDeclined {
		t.Errorf("the crash gives %d, which means declined", code)
	}
}

func TestAContainersFirstProcessIgnoresAHangupUnderNohup(t *testing.T) {
	if _, stderr := signalFirstProcess(t, syscall.SIGHUP, "nohup", "3s"); !strings.Contains(stderr, "deadline") {
		t.Errorf("the command ended with %q", stderr)
	}
}
