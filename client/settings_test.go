package client_test

import (
	"errors"
	"math"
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

func TestAdminCallsForAnotherLogAreRefused(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c, ctx := w.client(client.Options{LogID: "00112233445566778899aabbccddeeff"}), w.Context()
		_, revoke := c.Revoke(ctx, client.Revocation{Name: "shop", Cutoff: time.Now()})
		_, resume := c.Resume(ctx, []int{2}, "token")
		_, found := c.Init(ctx)
		for call, err := range map[string]error{
			"ShortenRetention":  c.ShortenRetention(ctx, 1000, 0, func(string) bool { return true }),
			"SetMaxAccounts":    c.SetMaxAccounts(ctx, 5),
			"Revoke":            revoke,
			"Unrevoke":          c.Unrevoke(ctx, "shop"),
			"ChangeMembership":  c.ChangeMembership(ctx, client.Membership{}, client.MembershipChange{Remove: []int{3}}),
			"SetLocation":       c.SetLocation(ctx, client.Membership{}, client.Move{}),
			"FinalizeUpgrade":   c.FinalizeUpgrade(ctx, client.Upgrade{ClusterVersion: 2}),
			"SetRebuildMaxRate": c.SetRebuildMaxRate(ctx, 1),
			"Resume":            resume,
			"Init":              found,
			"Status":            c.Status(ctx)[0].Err,
		} {
			if !errors.Is(err, client.ErrWrongLog) || errors.Is(err, client.ErrUnknown) {
				w.Errorf("%s: got %v", call, err)
			}
		}
		if settings, err := w.client(client.Options{}).Settings(ctx); err != nil || settings.Version != 1 {
			w.Errorf("got %+v, %v", settings, err)
		}
	})
}

func TestAdminCallsPassOverOneReplicaOfAnotherLog(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		stray := w.machines[0]
		stray.kill()
		stray.Replica = &apitest.Replica{Log: apitest.NewLog(2)}
		stray.start()
		w.must(w.client(client.Options{LogID: w.machines[1].LogID().String()}).SetMaxAccounts(w.Context(), 5))
		if settings, err := stray.Settings(w.Context()); err != nil || settings.Version != 1 {
			w.Errorf("the other log has %+v, %v", settings, err)
		}
	})
}

func TestStatusCanBeReadWithTheLargestSettings(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c := w.client(client.Options{})
		w.must(c.SetRetention(w.Context(), 0, math.MaxInt64))
		w.must(c.SetRebuildMaxRate(w.Context(), math.MaxInt64))
		if r := c.Status(w.Context())[0]; r.Err != nil || r.Status.RetainAge < math.MaxInt64-time.Second || r.Status.Rebuild.MaxRate < 1<<62 {
			w.Errorf("got %+v", r)
		}
	})
}
