package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// A commandLine makes transfers by running `ledgerlog transfer`, as a shell script would.
type commandLine struct {
	binary, config string
	timeout        time.Duration // how long the command keeps trying
}

const viaCommandLine = "the command line"

func (commandLine) String() string { return viaCommandLine }

// submit makes one transfer, and concludes from the exit status what docs/api.md says that a script may.
func (c commandLine) submit(ctx context.Context, ops []Op) ([]Receipt, error) {
	op := ops[0]
	command := exec.CommandContext(ctx, c.binary, "transfer", op.Debit, op.Credit, strconv.FormatInt(op.Amount, 10),
		"--id", op.ID, "--memo", op.Memo, "--json", "--config", c.config, "--timeout", c.timeout.String())
	output, err := command.Output()
	var printed struct {
		Position  uint64 `json:",string"`
		Time      time.Time
		Outcome   string
		Duplicate bool
	}
	_ = json.Unmarshal(output, &printed) // an empty receipt will not match the log
	receipt := Receipt{printed.Position, printed.Time.UnixNano(), printed.Outcome, printed.Duplicate}
	switch status := command.ProcessState.ExitCode(); {
	case status == 1:
		return nil, errors.Join(client.ErrRefused, err)
	case status != 0 && status != 2:
		return nil, errors.Join(client.ErrUnknown, err)
	case (status == 0) != (receipt.Outcome == applied):
		receipt.Outcome = fmt.Sprintf("%s, with exit status %d", receipt.Outcome, status)
	}
	return []Receipt{receipt}, nil
}

// useCommandLine makes a few new transfers a second. Half of them give up so soon that the outcome is often unknown.
func (l *load) useCommandLine(ctx context.Context, c *caller, binary, config string) {
	for ; ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
		timeout := pick(c, []time.Duration{l.deadline, time.Duration(1+c.IntN(30)) * time.Millisecond})
		l.write(commandLine{binary, config, timeout}, []Op{c.newTransfer()}, time.Minute)
	}
}
