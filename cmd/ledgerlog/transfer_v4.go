package main

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/client"
)

// refusedAsStale reports whether history expired during a call, in a cluster whose expiry still frees ids.
// The client must take any call for a retry. An id that the command has made up is none, and can be sent again.
func refusedAsStale(err error) bool {
	return errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrStale)
}

// staleRetry is the error for such a refusal of an id that was given. An earlier command may have paid.
func staleRetry(id client.ID) error {
	return fmt.Errorf("%w: this attempt did not run, because %w; an earlier command with the id %v may have run. "+
		"Repeat the command only if that id is new, or is still in history", exitError{errors.New("outcome unknown"), exitUnknown}, client.ErrStale, id)
}
