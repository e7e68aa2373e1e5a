// Command ledgerlab is ledgerlog's test bench. It runs the real code under
// faults, simulated or on real processes, and checks it against its promises.
// Every fault hook lives here, so that none ships in ledgerlog.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// verbs lists the commands. Each has a file of its own, and a Run method that
// may ask for a context, which ends on an interrupt.
type verbs struct {
	labVerbs
	Sim   simVerb   `cmd:"" help:"Simulate clusters under faults, one for each seed."`
	Check checkVerb `cmd:"" help:"Check a recorded history against the promises."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	command := kong.Parse(&verbs{},
		kong.Name("ledgerlab"),
		kong.Description("Runs ledgerlog under faults, and checks what happened against its promises."),
		kong.UsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}
