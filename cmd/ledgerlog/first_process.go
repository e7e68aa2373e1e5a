package main

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// runInChild makes a container's first process the init process of the command, and returns the exit code.
// The first process cannot die of a signal, so after a crash Go's runtime would make it exit with exitDeclined.
func runInChild() int {
	signals := make(chan os.Signal, 8)
	nohup := signal.Ignored(syscall.SIGHUP)
	signal.Notify(signals)
	if nohup {
		signal.Ignore(syscall.SIGHUP)
	}
	child := exec.Command("/proc/self/exe", os.Args[1:]...) //nolint:noctx // signals end the child
	child.Args[0] = os.Args[0]
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // or a terminal's Ctrl-C would arrive twice
	if err := child.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerlog: error:", err)
		return 1
	}
	go func() {
		for s := range signals {
			_ = child.Process.Signal(s) // the child may have ended
		}
	}()
	_ = child.Wait() // the status says it all
	if status := child.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal())
	}
	return child.ProcessState.ExitCode()
}
