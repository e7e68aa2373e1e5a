package main

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/term"
)

const eraseLine, noWrap, wrap = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"

// printBesideProgress prints to standard output while [reportProgress] may have left its line on the terminal.
func printBesideProgress(format string, args ...any) {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		fmt.Fprint(os.Stderr, eraseLine)
	}
	fmt.Printf(format, args...)
}

// reportProgress shows a line on standard error every second, until stop is called. A terminal
// shows each line in place of the last. A log gets the lines ever more rarely, down to one a minute.
func reportProgress(line func() string) (stop func()) {
	terminal := term.IsTerminal(int(os.Stderr.Fd()))
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for pause := time.Second; ; {
			select {
			case <-quit:
				return
			case <-time.After(pause):
			}
			if terminal {
				fmt.Fprint(os.Stderr, eraseLine+noWrap+line()+wrap)
			} else {
				fmt.Fprintln(os.Stderr, line())
				pause = min(2*pause, time.Minute)
			}
		}
	}()
	return func() {
		close(quit)
		<-done
		if terminal {
			fmt.Fprint(os.Stderr, eraseLine)
		}
	}
}
