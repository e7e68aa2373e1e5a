package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
)

type lookupVerb struct {
	ID client.ID `arg:"" help:"An operation's id, or an account's, for the operation that opened it."`
	format
	target
}

type found struct {
	entry
	ReadAt uint64 `json:"read_at"`
}

func (f found) String() string { return fmt.Sprintf("%v (read at position %d)", f.entry, f.ReadAt) }

func (v *lookupVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	record, position, err := c.Lookup(ctx, v.ID)
	if errors.Is(err, client.ErrIDExpired) {
		return v.reportExpired(v.ID, err)
	}
	if err != nil {
		return err
	}
	if record == nil {
		return exitError{fmt.Errorf("no retained operation has id %v at position %d", v.ID, position), exitDeclined}
	}
	return v.print(os.Stdout, found{entryOf(record), position})
}
