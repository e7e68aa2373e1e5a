package statemachine_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/randomlog"
)

// Each rule that a frozen version changed is undone at that version, and the transcript must differ.
func TestFrozenLogsDependOnEveryRule(t *testing.T) {
	t.Parallel()
	for version := vsr.FirstVersion + 1; version <= lastLegacyVersion; version++ {
		for _, field := range reflect.VisibleFields(reflect.TypeFor[legacy.Rules]()) {
			release := statemachine.ThisRelease()
			rule := reflect.ValueOf(&release.At(version).Rules).Elem().FieldByIndex(field.Index)
			before := reflect.ValueOf(release.At(version - 1).Rules).FieldByIndex(field.Index)
			// KeepsPredecessors governs what a restore puts in a founding entry, and not execution.
			if rule.Equal(before) || field.Name == "KeepsPredecessors" {
				continue
			}
			rule.Set(before)
			t.Run(fmt.Sprintf("v%d-%s", version, field.Name), func(t *testing.T) {
				t.Parallel()
				differs := func(spec randomlog.Spec) bool {
					if spec.First != version {
						return false
					}
					steps, err := replayFrozen(release, spec)
					return err != nil || !slices.Equal(transcript(spec, steps), recordedTranscript(t, spec))
				}
				if !slices.ContainsFunc(frozenLogs(), differs) {
					t.Error("no log depends on the rule")
				}
			})
		}
	}
}

func TestFrozenLogsReachEveryOutcome(t *testing.T) {
	t.Parallel()
	reached := map[ledger.Outcome]bool{}
	for _, spec := range frozenLogs() {
		if spec.First < lastLegacyVersion {
			continue
		}
		steps, err := replayFrozen(statemachine.ThisRelease(), spec)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range steps {
			for _, receipt := range step.Receipts {
				reached[receipt.Outcome] = true
			}
		}
	}
	for outcome := ledger.Applied; outcome <= ledger.NotOwner; outcome++ {
		if !reached[outcome] {
			t.Errorf("no operation had the outcome %v", outcome)
		}
	}
}
