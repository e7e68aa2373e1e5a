package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type lookupVerb struct {
	IDs   []client.ID   `arg:"" name:"id" help:"An operation's id, or an account's, for the operation that opened it."`
	After *positionFlag `placeholder:"POSITION" help:"A position that the log had reached before the ids were first sent. A cluster that has forgotten older ids needs it to say that an id has not run."`
	Party *client.Party `placeholder:"N" help:"The party whose ids these are. By default, your certificate's."`
	format
	target
}

type found struct {
	entry
	ReadAt uint64 `json:"read_at"`
}

func (f found) String() string { return fmt.Sprintf("%v (read at position %d)", f.entry, f.ReadAt) }

// Run prints the operations that it finds. An id that may have run decides the exit code, ahead of any that have not.
func (v *lookupVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	out := bufio.NewWriter(os.Stdout)
	var expired, missing []error
	for ids := range slices.Chunk(v.IDs, client.MaxRead) {
		records, position, err := v.lookUp(ctx, c, ids)
		if len(records) == 0 {
			return err
		}
		for i, record := range records {
			switch {
			case record == nil:
				missing = append(missing, fmt.Errorf("no retained operation has id %v at position %d", ids[i], position))
			case record.Outcome.Err() != nil:
				_ = out.Flush() // out keeps its first error
				expired = append(expired, v.reportUnknown(ids[i], record.Outcome, record.Outcome.Err()))
			default:
				_ = v.print(out, found{entryOf(record), position})
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	if len(expired) == 0 && len(missing) > 0 {
		return exitError{errors.Join(missing...), exitDeclined}
	}
	return errors.Join(append(expired, missing...)...)
}

func (v *lookupVerb) lookUp(ctx context.Context, c *client.Client, ids []client.ID) ([]*client.Record, uint64, error) {
	if v.Party != nil {
		return c.LookupsOf(ctx, *v.Party, ids, (*uint64)(v.After))
	}
	if v.After == nil {
		return c.Lookups(ctx, ids)
	}
	return c.LookupsAfter(ctx, ids, uint64(*v.After))
}
