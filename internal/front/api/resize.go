package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// resize promotes two standbys or demotes two members. It succeeds only if the cluster then has the
// number of members that the change aims for.
//
// The roles of the two slots do not show that, because two swaps give them the same roles and keep the
// size. Nor does a repeated request say what size its first attempt aimed for. So the first attempt
// records its aim in the settings' list of recent changes.
func (s adminService) resize(ctx context.Context, layout *replica.Layout, change vsr.Change) error {
	if change.DoneIn(layout.Roster) {
		return checkRepeat(layout, change)
	}
	trial := change
	trial.DryRun = true // a change that is refused must leave nothing behind
	if err := s.commitChange(ctx, trial); err != nil {
		return err
	}
	// The primary also accepts a change that swaps have overtaken.
	current, err := s.layout(ctx)
	switch {
	case err != nil:
		return err
	case current.Roster.Epoch != change.Epoch:
		return checkRepeat(&current, change)
	case change.DryRun:
		return nil
	}
	aim := change.Apply(current.Roster).Members.Len()
	keep := func(*statemachine.Settings) error { return nil }
	if err := s.changeSettings(ctx, current.Settings.Version, describeAim(change, aim), keep); err != nil {
		return err
	}
	if err := s.commitChange(ctx, change); err != nil {
		return err
	}
	if current, err = s.layout(ctx); err != nil {
		return unreadResult(err)
	}
	if current.Roster.Members.Len() != aim {
		return overtaken(current.Roster, change)
	}
	return nil
}

// checkRepeat returns a conflict unless the cluster is as an earlier attempt at a change wanted it.
func checkRepeat(layout *replica.Layout, change vsr.Change) error {
	if change.DoneIn(layout.Roster) && layout.Roster.Members.Len() == recordedAim(layout.Settings, change) {
		return nil
	}
	return overtaken(layout.Roster, change)
}

func overtaken(roster vsr.Roster, change vsr.Change) error {
	return rpcError(failf(pb.Reason_REASON_SETTINGS_CONFLICT,
		"the cluster has %d members, and was not resized with %s; the primary may have swapped replicas by itself: see `ledgerlog member list`, and choose again",
		roster.Members.Len(), status.Name((change.Promote | change.Demote).Ints())))
}

func describeAim(change vsr.Change, members int) string {
	return fmt.Sprintf("prepare for %d members: promote %v, demote %v", members, change.Promote.Ints(), change.Demote.Ints())
}

// recordedAim returns the number of members that the latest attempt at a change aimed for, or 0 if
// the settings remember no attempt.
func recordedAim(settings statemachine.Settings, change vsr.Change) int {
	for version := settings.Version; version > 1; version-- {
		for _, members := range [...]int{3, 5, 7} {
			switch err := settings.Outcome(version-1, changeID(describeAim(change, members))); {
			case err == nil:
				return members
			case errors.Is(err, statemachine.ErrChangeForgotten):
				return 0
			}
		}
	}
	return 0
}
