package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAnAdminCallGetsPastPausedReplicas(t *testing.T) {
	inWorld(t, []float64{1, 1, 1, 1, 1, 1, 1}, func(w *world) {
		for _, m := range w.machines[:3] {
			m.freeze()
		}
		w.must(w.client(client.Options{}).SetMaxAccounts(w.within(time.Second), 5))
	})
}

func TestAnAdminCallReachesTheOneDistantReplicaThatCanAnswer(t *testing.T) {
	inWorld(t, []float64{1, 1, 400}, func(w *world) {
		w.machines[0].Set(apitest.FalselyReady)
		w.machines[1].Set(apitest.FalselyReady)
		w.must(w.client(client.Options{}).SetMaxAccounts(w.within(10*time.Second), 5))
	})
}

func TestAnAdminCallGetsPastAReplicaWithAnotherAuthority(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		trust := func(machines ...*machine) client.Options {
			dir, credentials := apitest.Certificates(w, "test")
			for _, m := range machines {
				m.kill()
				m.credentials = credentials
				m.start()
			}
			config, err := client.LoadTLS(dir, "admin")
			w.must(err)
			return client.Options{TLS: config}
		}
		w.must(w.client(trust(w.machines[1:]...)).SetMaxAccounts(w.within(time.Second), 5))

		began := time.Now()
		_, err := w.client(trust()).Settings(w.Context())
		if !errors.Is(err, client.ErrDenied) || time.Since(began) > time.Second {
			w.Errorf("a client that no replica trusts got %v after %v", err, time.Since(began))
		}
	})
}

func TestCloseEndsAnAdminCallBeforeItsChangeIsSent(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.freeze()
		}
		admin, ended := w.client(client.Options{}), make(chan error, 1)
		go func() { ended <- admin.SetMaxAccounts(w.Context(), 7) }()
		time.Sleep(200 * time.Millisecond)
		admin.Close()
		time.Sleep(time.Millisecond)
		if len(ended) == 0 {
			w.Error("the call is still under way after Close")
		}
		for _, m := range w.machines {
			m.thaw()
		}
		w.wantFailure(<-ended, client.ErrRefused, client.ErrClosed)
		if settings, err := w.client(client.Options{}).Settings(w.Context()); err != nil || settings.MaxAccounts == 7 {
			w.Errorf("got %+v, %v", settings, err)
		}
	})
}
