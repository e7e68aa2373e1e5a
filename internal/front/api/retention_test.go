package api_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// upgradable is the membership of a cluster at version 7, which accepts every change.
type upgradable struct{}

func (upgradable) Layout(context.Context) (replica.Layout, error) {
	return replica.Layout{Roster: vsr.Roster{Version: 7}}, nil
}

func (upgradable) ChangeMembership(context.Context, vsr.Change) error { return nil }

// openWithRandomIDs returns a replica whose writes would leave 3.1 GB of receipts a day, and whose disk has room for 100 days of those.
func openWithRandomIDs(t *testing.T, log *apitest.Log) *client.Client {
	backend := &apitest.Replica{Log: log, History: statemachine.Growth{Bytes: 50e9, IDs: 1e9, BytesPerSecond: 50e3, KeptShare: 1}}
	backend.Disk.FreeBytes = 310e9
	return open(t, api.Options{Plaintext: true, Backend: backend, Membership: upgradable{}}).client(nil)
}

// wantQuestion makes a change twice. It must fail unless it is confirmed, after a question that has some words.
func wantQuestion(t *testing.T, words string, change func(confirm func(string) bool) error) {
	t.Helper()
	if err := change(nil); !errors.Is(err, client.ErrUnconfirmed) || !errors.Is(err, client.ErrRefused) {
		t.Fatalf("without confirmation, got %v", err)
	}
	var question string
	if err := change(func(impact string) bool { question = impact; return true }); err != nil || !strings.Contains(question, words) {
		t.Fatalf("got %v after the question %q, which should say %q", err, question, words)
	}
}

func TestRetentionNeedsConfirmationIfKeptReceiptsWouldFillADisk(t *testing.T) {
	c := openWithRandomIDs(t, apitest.NewLog(1))
	wantQuestion(t, "3.1 GB a day, and fill a disk within 100 days", func(confirm func(string) bool) error {
		return c.ShortenRetention(t.Context(), 50e9, 0, confirm)
	})
	const month = 30 * 24 * time.Hour
	wantQuestion(t, "every write must set `after`", func(confirm func(string) bool) error { return c.SetRetainIDs(t.Context(), month, confirm) })

	// The receipts now fit, so neither of these asks.
	if err := errors.Join(c.SetRetention(t.Context(), 60e9, 0), c.SetRetainIDs(t.Context(), 2*month, nil)); err != nil {
		t.Fatal(err)
	}
	if settings, err := c.Settings(t.Context()); err != nil || settings.RetainIDs != 2*month {
		t.Errorf("got %+v and %v", settings, err)
	}
	wantQuestion(t, "fill a disk", func(confirm func(string) bool) error { return c.SetRetainIDs(t.Context(), 0, confirm) })
	if err := c.SetRetainIDs(t.Context(), time.Hour, nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("an hour gives %v", err)
	}
}

func TestFinalisingSaysWhatClientsMustDoIfTheLogForgetsIDs(t *testing.T) {
	for _, forget := range []func(*apitest.Log, *client.Client) error{
		func(log *apitest.Log, _ *client.Client) error {
			log.Forget(1)
			return nil
		},
		func(_ *apitest.Log, c *client.Client) error {
			return c.SetRetainIDs(t.Context(), 24*time.Hour, func(string) bool { return true })
		},
	} {
		log := apitest.NewLog(1)
		c := openWithRandomIDs(t, log)
		finalize := func(confirm func(string) bool) error {
			return c.FinalizeUpgrade(t.Context(), client.Upgrade{ClusterVersion: 8, Confirm: confirm})
		}
		if err := errors.Join(finalize(nil), forget(log, c)); err != nil {
			t.Fatal(err)
		}
		wantQuestion(t, "needs `after` too", finalize)
	}
}

// A reportingReplica adds to the status and the dry run of a replica.
type reportingReplica struct {
	*apitest.Replica
	lead       time.Duration
	oldestTime time.Time
}

func (r *reportingReplica) Status() status.Replica {
	report := r.Replica.Status()
	report.Oldest, report.Position, report.LogTime.Lead = 10, 20, r.lead
	return report
}

func (r *reportingReplica) TimeAt(ledger.Position) (int64, error) {
	return r.oldestTime.UnixNano(), nil
}

func (*reportingReplica) RetentionImpact(statemachine.Settings) statemachine.RetentionImpact {
	return statemachine.RetentionImpact{Shortens: true}
}

func TestShorteningHistorySaysWhenThatFreesLittle(t *testing.T) {
	for recordBytes, words := range map[int64]string{20: "frees no space", 59: "frees only about 50%"} {
		backend := &apitest.Replica{Log: apitest.NewLog(1), History: statemachine.Growth{Bytes: 1e6 * recordBytes, IDs: 1e6, KeptShare: 1}}
		c := open(t, api.Options{Plaintext: true, Backend: &reportingReplica{Replica: backend}}).client(nil)
		wantQuestion(t, words, func(confirm func(string) bool) error { return c.ShortenRetention(t.Context(), 1e6, 0, confirm) })
	}
}
