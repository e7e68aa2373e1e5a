package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// command runs ledgerlog against the cluster. The exit code is -1 if the context ended first.
// The text is its standard output and then its standard error.
func (c *cluster) command(ctx context.Context, args ...string) (code int, text string) {
	var out, errs strings.Builder
	cmd := exec.CommandContext(ctx, *binaryPath, args...)
	cmd.Env = append(cmd.Environ(), "LEDGERLOG_CONFIG="+c.config())
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &out, &errs, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	_ = cmd.Run() // the exit code says the same
	return cmd.ProcessState.ExitCode(), out.String() + errs.String()
}

func firstJSON(text string, into any) bool {
	return json.NewDecoder(strings.NewReader(text)).Decode(into) == nil
}

func (c *cluster) status() Status {
	s := Status{Start: c.now()}
	code, text := c.command(context.Background(), "status", "--json", "--timeout", "400ms")
	s.End, s.Exit = c.now(), code
	if firstJSON(text, &s) {
		add(c.Record, &c.Statuses, s)
	}
	return s
}

// primary returns the slot that status calls the primary, if there is one.
func (s Status) primary() []int {
	for _, m := range s.Members {
		if m.Role == "primary" {
			return []int{m.Slot}
		}
	}
	return nil
}

func (c *cluster) pollStatus() {
	for ; c.ctx.Err() == nil; time.Sleep(400 * time.Millisecond) {
		c.status()
	}
}

// commandLineClient makes transfers with `ledgerlog transfer`, and so through the product's Go client. It trusts the exit code.
func (c *cluster) commandLineClient() {
	for ; c.ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		op, _ := c.transfer(rand.N(lanes))
		op.Memo = pick("", "", "a memo")
		c.transferByCommand(op, 4*time.Millisecond<<rand.N(9))
	}
}

func (c *cluster) transferByCommand(op Op, timeout time.Duration, flags ...string) Call {
	call := Call{Kind: write, Via: viaCommands, Caller: "write", Op: op, Start: c.now(), Answer: unknown, Deadline: timeout}
	code, text := c.command(context.Background(), append([]string{
		"transfer", op.Debit, op.Credit, strconv.FormatInt(op.Amount, 10), "--id", op.ID, "--memo", op.Memo, "--json", "--timeout", timeout.String(),
	}, flags...)...)
	call.End = c.now()
	var printed struct {
		Position  number
		Time      time.Time
		Outcome   string
		Duplicate bool
	}
	switch {
	case code == 1:
		call.Answer, call.Error = refused, strings.TrimSpace(text)
	case code == 3 && strings.Contains(text, `"id-expired"`):
		call.Error = idExpired
	case code == 3:
	case code == 5:
		call.Error = idInDoubt
	case firstJSON(text, &printed):
		outcome := pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(strings.ReplaceAll(printed.Outcome, "-", "_"))])
		call.Answer, call.Position, call.Duplicate = answered, uint64(printed.Position), printed.Duplicate
		call.Entry = Entry{Position: call.Position, Op: op, Outcome: outcome, Time: printed.Time.UnixNano()}
		c.observe("exit-code", map[bool]int{true: 0, false: 2}[outcome == pb.Outcome_OUTCOME_APPLIED], code, "a transfer that printed %s", printed.Outcome)
	default:
		c.observe("exit-code", "1 or 3", code, "a transfer that printed %q", text)
	}
	add(c.Record, &c.Calls, call)
	return call
}
