package archiver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

func TestTheLostOriginOfALaterLogIsNamed(t *testing.T) {
	first := archived(t)
	second := first.restoresTo(655)
	second.backUp()
	if lost, err := archive.LostOrigins(t.Context(), first.bucket, []vsr.LogID{second.id()}); lost != nil || err != nil {
		t.Errorf("a predecessor gives %v and %v", lost, err)
	}
	name := "logs/" + second.id().String()
	first.lose(name)
	if lost, err := archive.LostOrigins(t.Context(), first.bucket, []vsr.LogID{first.id()}); !strings.Contains(fmt.Sprint(lost), name) {
		t.Errorf("a successor gives %v and %v", lost, err)
	}
}

func TestARestorePastALostSnapshotKeepsItsRevocations(t *testing.T) {
	f := archived(t)
	f.revoke("leaked", "token")
	f.must(f.catchUp())
	found := f.inventory()
	f.lose(found.SnapshotName(found.Snapshots[len(found.Snapshots)-1]))
	plan, err := restore.NewPlan(t.Context(), f.inventory(), archive.Target{}, 602)
	f.must(err)
	if plan.Revoked != f.machine.State().Settings.Revoked {
		t.Errorf("the revocations are %q", plan.Revoked)
	}
}
