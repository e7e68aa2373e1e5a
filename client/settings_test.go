package client_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAChangeOfSettingsWhoseAnswerIsLostIsMadeOnce(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.client(client.Options{})
		w.machines[0].Set(apitest.LosesOutcomes)
		w.must(c.SetMaxAccounts(w.Context(), 5))
		settings, err := c.Settings(w.Context())
		if err != nil || settings.Version != 2 || settings.MaxAccounts != 5 {
			w.Errorf("got %+v, %v", settings, err)
		}
	})
}

// The round trips take no time, so the deadline never falls during an attempt. If it did, the
// outcome would rightly be unknown.
func TestAChangeOfSettingsThatEveryReplicaRefusesIsCalledRefused(t *testing.T) {
	inWorld(t, []float64{0, 0, 0}, func(w *world) {
		for _, m := range w.machines {
			m.Set(apitest.FalselyReady)
		}
		w.wantFailure(w.client(client.Options{}).SetMaxAccounts(w.within(time.Second), 5), client.ErrRefused)
	})
}
