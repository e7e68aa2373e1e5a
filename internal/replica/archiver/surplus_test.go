package archiver

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// listOf returns a list that revokes one name with a token.
func listOf(token string) statemachine.Revocations {
	list, _ := statemachine.Revocations{}.WithExemptions("app", pki.Exemptions{Token: token, Spared: "by-" + token}.Encode())
	return list
}

func TestASalvageTakesTheArchivesTokenOnlyIfItIsKnownToBeTheLater(t *testing.T) {
	const a, b, c, neither = "aaaaaaaaaa", "bbbbbbbbbb", "cccccccccc", ""
	for name, each := range map[string]struct {
		archived   []string
		disk, want string
	}{
		"the disk has revoked again at version 5":    {[]string{a}, b, neither},
		"the disk has revoked again at version 6":    {[]string{a}, a + b, a + b},
		"the archive has revoked again at version 5": {[]string{a, b}, a, b},
		"the archive has revoked again at version 6": {[]string{a + b}, a, a + b},
		"both have revoked again":                    {[]string{a, a + b}, a + c, neither},
		"neither has revoked again":                  {[]string{a}, a, a},
	} {
		f := newFixture(t, 0)
		for _, token := range each.archived {
			f.set(func(s *statemachine.Settings) { s.Revoked = listOf(token) })
			f.must(f.catchUp())
		}
		disk := salvage.Plan{Revoked: listOf(each.disk)}
		surplus, err := restore.FindSurplus(t.Context(), f.inventory(), &disk)
		f.must(err)
		merged, err := disk.Revoked.Then(surplus.Revoked)
		f.must(err)
		got := pki.DecodeRevocations(merged)["app"].Exemptions
		f.must(pki.SaveToken(t.TempDir(), "app", got.Token))
		isNew := len(got.Token) == len(a) && !strings.Contains(a+b+c, got.Token) && got.Spared == ""
		if each.want == neither && !isNew || each.want != neither && merged != listOf(each.want) {
			t.Errorf("if %s, the exemptions are %+v", name, got)
		}
	}
}

// Two branches have revoked one name, and the salvaged disk has no checkpoint yet with its own revocation.
func TestASalvageComparesARevocationThatIsOnlyInTheLog(t *testing.T) {
	const archived, logged = "aaaaaaaaaa", "bbbbbbbbbb"
	f := newFixture(t, 0)
	f.pay(1)
	disk, last := f.disk.Clone(), f.machine.State().Applied
	next := f.machine.State().Settings.Successor(1)
	next.Revoked = listOf(logged)
	revocation := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: last.View}, Parent: last.Hash, Kind: vsr.KindSettings, Commit: last.Index, Time: last.Time + 1, Age: last.Age}
	log, _, err := wal.Open(disk, last, wal.Options{FileBytes: 8 << 10})
	f.must(err)
	f.must(errors.Join(log.Write(vsr.Write{HardState: vsr.HardState{View: last.View}, Entries: []*vsr.Entry{revocation.Seal(next.Encode())}}), log.Close()))
	f.elections++
	f.set(func(s *statemachine.Settings) { s.Revoked = listOf(archived) })
	f.must(f.catchUp())

	plan, err := salvage.Inspect(disk)
	f.must(err)
	surplus, err := restore.FindSurplus(t.Context(), f.inventory(), &plan)
	f.must(err)
	_, err = salvage.Run(disk, vsr.LogID{8}, smallStore, surplus.News)
	f.must(err)
	stored, err := statemachine.Inspect(disk)
	f.must(err)
	if token := pki.DecodeRevocations(stored.Settings.Revoked)["app"].Exemptions.Token; token == archived || token == logged || token == "" {
		t.Errorf("the new log admits the certificates that have the token %q", token)
	}
	if planned, _ := plan.Revoked.Then(surplus.Revoked); planned != stored.Settings.Revoked {
		t.Errorf("the plan says %q, and the new log has %q", planned, stored.Settings.Revoked)
	}
}
