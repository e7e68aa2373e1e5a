package api_test

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
)

// All history is archived, but none has been read back and released. So only a skip can let that history expire.
func TestASkipOfHistoryThatWasNotReadBackNeedsConfirmation(t *testing.T) {
	d := open(t, api.Options{})
	admin := d.client(d.credentials("admin"))
	_, err := admin.Transfer(t.Context(), client.Transfer{ID: client.NewID(), Debit: client.NewID(), Credit: client.NewID(), Amount: 1})
	d.must(err)
	settings, err := d.replica.Settings(t.Context())
	d.must(err)
	settings.Version++
	settings.Archive = statemachine.Archive{
		URL: "file://" + t.TempDir(), Progress: statemachine.ArchiveProgress{Serial: 1, Mark: 1, From: 1, Through: d.replica.Position()},
	}
	d.must(d.replica.Configure(t.Context(), settings))

	asked := false
	skipErr := admin.SkipArchive(t.Context(), func(string) bool {
		asked = true
		return false
	})
	settings, err = d.replica.Settings(t.Context())
	d.must(err)
	if a := settings.Archive; !asked || a.SkipThrough != 0 {
		t.Errorf("history is released through %d and skipped through %d; asked: %v, error: %v", a.Released(), a.SkipThrough, asked, skipErr)
	}
}
