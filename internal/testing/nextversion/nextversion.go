// Package nextversion is a later release that exists only in tests. It supports one more cluster
// version than this program does, so that the simulator and the lab can upgrade to something.
// That version changes an outcome, the manifest of a checkpoint, and a kind of entry.
package nextversion

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// Version is the cluster version that only this release supports.
var Version = statemachine.ThisRelease().Versions().Newest + 1

// KindCheckpoint takes the place of [vsr.KindCheckpoint] in that version.
var KindCheckpoint = vsr.DefineKind(128, "next-checkpoint")

// Release returns the release.
func Release() *statemachine.Release {
	release := statemachine.ThisRelease()
	next := release.Rules[len(release.Rules)-1]
	next.Decline, next.Appendix, next.CheckpointKind = decline, appendix, KindCheckpoint
	release.Rules = append(release.Rules, next)
	return release
}

// Declines reports whether the version declines to open an account, which it does for one id in four.
func Declines(account ledger.ID) bool {
	var sum byte
	for _, b := range account {
		sum += b
	}
	return sum%4 == 0
}

func decline(op *ledger.Op) ledger.Outcome {
	if op.Kind == ledger.OpenAccount && Declines(op.ID) {
		return ledger.TooManyAccounts
	}
	return ledger.Applied
}

func appendix(base vsr.Base) []byte { return fmt.Appendf(nil, "made at entry %d", base.Index) }
