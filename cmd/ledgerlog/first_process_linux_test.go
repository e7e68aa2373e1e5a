package main

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestACrashOfAContainersFirstProcessIsNotReportedAsDeclined(t *testing.T) {
	frozen, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer frozen.Close()
	command := exec.CommandContext(t.Context(), "ledgerlog", "transfer", "a", "b", "1", "--timeout", "30s", "--address", frozen.Addr().String())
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
	must(t, command.Process.Signal(syscall.SIGSEGV))
	if err := command.Wait(); command.ProcessState.ExitCode() == exitDeclined {
		t.Errorf("the crash gives %v, which means declined", err)
	}
}
