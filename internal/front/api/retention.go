package api

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// keptWarningSpan is how soon kept receipts must be due to fill a disk, for a change to need confirmation.
const keptWarningSpan = 365 * 24 * time.Hour

func (s adminService) SetRetention(ctx context.Context, r *connect.Request[pb.SetRetentionRequest]) (*connect.Response[pb.SetRetentionResponse], error) {
	size, age := r.Msg.GetRetainBytes(), r.Msg.GetRetainAge().AsDuration()
	change := fmt.Sprintf("retain %d bytes and %v", size, age)
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), change, func(next *statemachine.Settings) error {
		next.RetainBytes, next.RetainAge = size, age
		if err := next.Validate(); err != nil {
			return invalid(err)
		}
		if age != 0 && age < config.MinRetainAge {
			return invalid(fmt.Errorf("history kept for %v could expire while a client changes replica: keep it for at least %v", age, config.MinRetainAge))
		}
		if r.Msg.GetConfirmShortening() {
			return nil
		}
		growth := s.backend.Growth().Under(*next)
		return unconfirmed(shorteningWarning(s.backend.RetentionImpact(*next), growth), s.keptWarning(growth))
	})
	return respond(&pb.SetRetentionResponse{}, err)
}

func (s adminService) SetRetainIds(ctx context.Context, r *connect.Request[pb.SetRetainIdsRequest]) (*connect.Response[pb.SetRetainIdsResponse], error) { //nolint:revive // the schema's name
	age := r.Msg.GetRetainIds().AsDuration()
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("retain ids for %v", age), func(next *statemachine.Settings) error {
		dropsSooner := age != 0 && (next.RetainIDs == 0 || age < next.RetainIDs)
		next.RetainIDs = age
		if age != 0 && age < statemachine.MinRetainIDs {
			return invalid(fmt.Errorf("ids would be retained for only %v: choose at least %v, or 0 to keep them for ever", age, statemachine.MinRetainIDs))
		}
		growth := s.backend.Growth().Under(*next)
		switch {
		case r.Msg.GetConfirm():
			return nil
		case dropsSooner:
			drops := fmt.Sprintf("it drops every kept receipt that is older than %v, and %d are kept now; ", age, growth.Kept.Count)
			return unconfirmed(drops+afterWarning, s.keptWarning(growth))
		}
		return unconfirmed(s.keptWarning(growth))
	})
	return respond(&pb.SetRetainIdsResponse{}, err)
}

// afterWarning says what clients must do in a log that refuses ids in doubt.
const afterWarning = "once the log has forgotten an id, every write must set `after` (`After` in Go, `--after` in commands), unless its id is a recent UUIDv7. " +
	"Otherwise it gets \"id in doubt\", even to open an account"

// unconfirmed returns the error that asks for confirmation, or nil if every warning is empty.
func unconfirmed(warnings ...string) error {
	warnings = slices.DeleteFunc(warnings, func(warning string) bool { return warning == "" })
	if len(warnings) == 0 {
		return nil
	}
	return rpcError(failf(pb.Reason_REASON_UNCONFIRMED, "this needs confirmation, because %s", strings.Join(warnings, ". Also, ")))
}

// shorteningWarning is empty unless a change shortens history.
func shorteningWarning(impact statemachine.RetentionImpact, growth statemachine.Growth) string {
	if !impact.Shortens {
		return ""
	}
	retry := "a retry of a deleted operation moves no money, but may not learn its outcome"
	switch share := growth.LastingShare(); {
	case share >= 0.95:
		retry = "that frees no space, because their kept receipts are as large; " + retry
	case share >= 0.05:
		retry = fmt.Sprintf("that frees only about %.0f%% of their space, because their receipts are kept; %s", 100*(1-share), retry)
	}
	return fmt.Sprintf("it shortens history: of the %d operations held (%.1f MB), %d (%.1f MB) would be deleted at once, and the rest sooner than before; %s",
		impact.HeldOperations, float64(impact.HeldBytes)/1e6, impact.DeletedOperations, float64(impact.DeletedBytes)/1e6, retry)
}

// keptWarning is empty unless kept receipts would soon fill the disk that has the least room.
func (s *Server) keptWarning(growth statemachine.Growth) string {
	report := s.backend.Status()
	room := report.Disk.RoomBytes()
	for _, peer := range report.Peers {
		if !peer.Absent && peer.Disk.TotalBytes > 0 {
			room = min(room, peer.Disk.RoomBytes())
		}
	}
	kept := headroom.ForecastKept(growth, room)
	if !kept.Disk.Expected || kept.Disk.In > keptWarningSpan {
		return ""
	}
	return fmt.Sprintf("the receipts that are kept of expired operations would take %.1f GB a day, and fill a disk within %.0f days; "+
		"ids that are not UUIDv7 are then refused. %s", float64(kept.BytesPerDay)/1e9, math.Floor(kept.Disk.In.Hours()/24)+1, status.KeptRemedy)
}
