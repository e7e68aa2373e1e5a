package load

import (
	"context"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/checker"
)

const childFlag = "be-a-load-process"

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, childFlag) {
		m.Run()
	} else if Child(os.Stdin, os.Stdout) != nil {
		os.Exit(1)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// found runs three real replicas in this process, and returns a bench for them.
func found(t *testing.T) Bench {
	cluster := &config.Cluster{Name: "test", Certs: t.TempDir(), Clients: config.Clients{Plaintext: config.PlaintextLoopback}}
	free := func() string {
		address, err := apitest.FreeAddress()
		must(t, err)
		return address
	}
	for _, site := range []string{"a", "a", "b"} {
		cluster.Replicas = append(cluster.Replicas, config.Replica{Site: site, Peer: free(), Client: free()})
	}
	must(t, pki.Generate(cluster.Certs, cluster.Name, cluster.Hosts()))
	var running sync.WaitGroup
	for slot := range cluster.Replicas {
		options := server.Options{Config: cluster, Slot: vsr.Slot(slot), Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		running.Go(func() {
			if err := server.Run(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(running.Wait)
	operator, err := client.New(client.Options{Addresses: cluster.ClientAddresses(), Timeout: time.Minute})
	must(t, err)
	defer operator.Close()
	_, err = operator.InitNewLedger(t.Context(), cluster.Name)
	must(t, err)

	w, err := parse(t, `
		accounts = 50
		rate = 500
		duration = "1s"
		deadline = "1m"
		connections = 6
		readers = 2
		stuck_readers = 1
		batched = 0.5
		retries = 0.1
		changed_retries = 0.1
		balance_reads = 0.1
		lookups = 0.1`)
	must(t, err)
	return Bench{
		Plan:      Plan{Workload: w, Certificates: cluster.Certs},
		Addresses: cluster.ClientAddresses(),
		Command:   []string{os.Args[0], childFlag},
		Timeout:   time.Minute,
		Progress:  io.Discard,
	}
}

// runChecked returns the result and the checker's report, which must be clean.
func runChecked(ctx context.Context, t *testing.T, b Bench) (*Result, *checker.Report) {
	t.Helper()
	b.Plan.RecordingDir = t.TempDir()
	result, err := b.Run(ctx)
	must(t, err)
	report, err := checker.Check(b.Plan.RecordingDir)
	must(t, err)
	if len(report.Violations) > 0 || report.Acknowledged <= int64(b.Plan.Workload.Accounts) {
		report.Print(t.Output())
		t.FailNow()
	}
	return result, report
}

func TestBenchMakesRecordingsThatPass(t *testing.T) {
	b := found(t)
	alone, first := runChecked(t.Context(), t, b)
	if alone.Seconds != 1 || len(alone.Sites) != 2 || !near(alone.Offered, 500, 0.2) {
		t.Errorf("the result is:\n%v", alone)
	}

	if !slices.ContainsFunc(first.Coverage, func(c checker.Coverage) bool { return strings.Contains(c.Rule, "batch") && c.Checked > 0 }) {
		t.Error("no batch's order was checked")
	}

	if _, err := b.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--shared") {
		t.Errorf("a ledger in use gave %v", err)
	}

	// Another epoch gives new ids and the same draws, now made by three processes.
	b.Shared, b.Plan.Workload.Processes, b.Plan.Workload.Epoch = true, 3, 1
	divided, second := runChecked(t.Context(), t, b)
	for site := range alone.Sites {
		if divided.Sites[site].Offered != alone.Sites[site].Offered {
			t.Errorf("site %s offered %v from one process, and %v from three", site, alone.Sites[site].Offered, divided.Sites[site].Offered)
		}
	}
	if first.Acknowledged != second.Acknowledged {
		t.Errorf("one process wrote %d times, and three wrote %d", first.Acknowledged, second.Acknowledged)
	}
}

func TestStockClientsMakeRecordingsThatPass(t *testing.T) {
	b := found(t)
	b.Plan.Workload.StockGRPC = true
	runChecked(t.Context(), t, b)
}

func TestThinClientsMakeRecordingsThatPass(t *testing.T) {
	b := found(t)
	w := &b.Plan.Workload
	w.StockGRPC, w.Thin, w.KeepSpare, w.Impatient = true, true, true, 0.1
	if result, _ := runChecked(t.Context(), t, b); result.FailedReads > 0 {
		t.Errorf("the result is:\n%v", result)
	}
}

func TestSessionsThatResendMakeRecordingsThatPass(t *testing.T) {
	b := found(t)
	b.Plan.Workload.Resend.Timeout.Duration = 500 * time.Millisecond
	b.Plan.Workload.Resend.BackOff = true
	runChecked(t.Context(), t, b)
}

// On a starved machine, writes are committed before a reader has connected.
func TestReadersStartBeforeTheFirstWrite(t *testing.T) {
	b := found(t)
	b.Plan.Workload.Duration.Duration, b.Plan.Workload.Rate = 0, 1e-6
	_, err := b.discover(t.Context())
	must(t, err)
	g, err := newGenerator(t.Context(), b.Plan, 0, 1)
	must(t, err)
	must(t, OpenAccounts(t.Context(), b.Plan))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	g.begin(ctx, recording.Now())
	want := int64(b.Plan.Workload.Accounts) * int64(b.Plan.Workload.Readers)
	for g.progress().Tailed < want && ctx.Err() == nil {
		pause(ctx)
	}
	g.stop(0)
	if _, err := g.wait(); err != nil || g.progress().Tailed != want {
		t.Errorf("the readers saw %d records of %d: %v", g.progress().Tailed, want, err)
	}
}

// A stopper ends a run once it has reported on a second of load.
type stopper context.CancelFunc

func (stop stopper) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "acknowledged") && !strings.Contains(text, " 0 writes") {
		stop()
	}
	return len(line), nil
}

func TestAnInterruptedBenchLeavesAWholeRecording(t *testing.T) {
	b := found(t)
	ctx, stop := context.WithCancel(t.Context())
	b.Plan.Workload.Duration.Duration, b.Plan.Workload.Processes, b.Progress = 0, 2, stopper(stop)
	if result, _ := runChecked(ctx, t, b); result.Seconds == 0 {
		t.Errorf("the result is:\n%v", result)
	}
}
