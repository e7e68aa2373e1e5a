package archiver

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/restore"
	"github.com/ledgerlog/ledgerlog/internal/salvage"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

func TestASalvageTakesTheArchivesTokenOnlyIfItIsKnownToBeTheLater(t *testing.T) {
	const a, b, c, neither = "aaaaaaaaaa", "bbbbbbbbbb", "cccccccccc", ""
	listOf := func(token string) statemachine.Revocations {
		list, _ := statemachine.Revocations{}.WithExemptions("app", pki.Exemptions{Token: token, Spared: "by-" + token}.Encode())
		return list
	}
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
