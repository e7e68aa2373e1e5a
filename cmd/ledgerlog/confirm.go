package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/ledgerlog/ledgerlog/client"
)

// A confirmation is the flag of a change that the cluster may ask about.
type confirmation struct {
	// Yes skips the question.
	// Gain: a script can make such a change. The gain was not measured.
	// Off because a slip, such as 2GB for 2TB, deletes history for good.
	// Turn it on only in a script that is meant to have such consequences. Other changes do not ask.
	// Journal: journal/settings-compare-and-set.md.
	Yes bool `help:"Go on without asking, even if this deletes history or kept receipts, or lets those fill a disk within a year."`
}

// asker returns the function to which the client passes the cluster's question.
func (v confirmation) asker(ctx context.Context) func(impact string) bool {
	return func(impact string) bool { return v.confirm(ctx, impact) }
}

// confirm shows what a change would do, and asks the operator if there is a terminal.
func (v confirmation) confirm(ctx context.Context, impact string) bool {
	fmt.Fprintf(os.Stderr, "%s.\n", impact)
	if v.Yes || !term.IsTerminal(int(os.Stdin.Fd())) {
		return v.Yes
	}
	fmt.Fprint(os.Stderr, `Type "yes" to go on: `)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- line
	}()
	select {
	case line := <-answer:
		return strings.TrimSpace(line) == "yes"
	case <-ctx.Done():
		return false
	}
}

// explainUnconfirmed says how to go on, if a change has certainly failed for lack of confirmation.
func explainUnconfirmed(err error) error {
	if errors.Is(err, client.ErrUnconfirmed) && !errors.Is(err, client.ErrUnknown) {
		return errors.New("nothing was changed: to confirm, run the command again with --yes")
	}
	return err
}
