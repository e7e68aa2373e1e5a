package main

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func TestAnArchiveThatHasYetToBeginIsNotCalledForeign(t *testing.T) {
	found := archive.Inventory{Segments: []archive.Range{{First: 1, Last: 2}, {First: 3, Last: 9}}}
	for state, want := range map[status.Archive]error{
		{Expired: 9}:                               errArchiveNotBegun,
		{Expired: 9, SkipThrough: 9}:               archived.ErrUnverified,
		{Expired: 9, Restorable: true}:             archived.ErrUnverified,
		{Expired: 9, Through: 2}:                   archived.ErrUnverified,
		{Expired: 9, Through: 9, Restorable: true}: nil,
	} {
		if err := checkVouched(found, &state); !errors.Is(err, want) {
			t.Errorf("%+v gives %v, want %v", state, err, want)
		}
	}
}
