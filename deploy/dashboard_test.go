// Package deploy tests the dashboard against a real Prometheus.
package deploy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	if os.Getenv("LEDGERLOG_TEST_PROMETHEUS") == "" {
		fmt.Println("skipped: this needs Prometheus, so run `.ci/run dashboard`")
		return
	}
	os.Exit(testcluster.Main(m))
}

func background(c *testcluster.Cluster, program string, args ...string) {
	command := exec.CommandContext(c.Context(), program, args...)
	command.Dir = c.Dir
	c.Must(command.Start())
	c.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
}

// startPrometheus runs prometheus.yml with this cluster's addresses, and with a scrape each second.
func startPrometheus(c *testcluster.Cluster, address, front string) {
	text, err := os.ReadFile("prometheus.yml")
	c.Must(err)
	alerts, err := filepath.Abs("alerts.yml")
	c.Must(err)
	changes := []string{"15s", "1s", "alerts.yml", alerts, "certs/prometheus.", "certs/read.", "targets: []", "targets: ['" + front + "']"}
	for slot, replica := range c.Config.ClientAddresses() {
		changes = append(changes, fmt.Sprintf("ledger%d.example.com:7400", slot), replica)
	}
	c.Must(os.WriteFile(filepath.Join(c.Dir, "prometheus.yml"), []byte(strings.NewReplacer(changes...).Replace(string(text))), 0o600))
	background(c, os.Getenv("LEDGERLOG_TEST_PROMETHEUS"), "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus", "--web.listen-address="+address)
}

// query returns the answer's text, and whether some series has a number.
func query(address, expr string) (string, bool) {
	expr = strings.NewReplacer("$cluster", "test", "$__rate_interval", "10s").Replace(expr)
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" {
			return fmt.Sprint(answer), true
		}
	}
	return fmt.Sprint(answer, err), false
}

func TestEveryPanelHasData(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	addresses, err := loopback.Reserve(0, 2)
	if err != nil {
		t.Fatal(err)
	}
	prometheus, front := addresses[0], addresses[1]
	c := testcluster.Start(t, 5, 0, func(c *config.Cluster) { c.Fronts = []config.Front{{Name: "front-1", Client: front}} })
	text, err := os.ReadFile("dashboard.json")
	c.Must(err)
	c.Must(json.Unmarshal(text, &dashboard))
	c.Must(c.Client(client.Options{}).SetArchive(c.Within(time.Minute), "file://"+t.TempDir(), nil))
	c.Must(exec.Command(testcluster.Program, "fronts", "allow", "front-1", "--writers", "write", "-c", c.ConfigPath()).Run())
	background(c, testcluster.Program, "front", "--name", "front-1", "-c", c.ConfigPath())
	startPrometheus(c, prometheus, front)

	credentials, err := client.LoadTLS(c.Config.Certs, "write")
	c.Must(err)
	payer, err := client.New(client.Options{Addresses: []string{front}, FixedAddresses: true, TLS: credentials})
	c.Must(err)
	defer payer.Close()
	pay := func() {
		overdrawn := client.Transfer{ID: client.NewID(), Debit: testcluster.Alice, Credit: testcluster.Bank, Amount: 1e12}
		_, err := payer.Submit(c.Within(time.Minute), append(testcluster.Payments(9), overdrawn.Op()))
		c.Must(err)
		_, _, err = payer.Balance(c.Within(time.Minute), testcluster.Alice)
		c.Must(err)
	}

	exprs := []string{
		`sum(ledgerlog_declined_operations_total{outcome="insufficient-funds"}) > 0`,
		`sum(ledgerlog_declined_operations_total{outcome!="insufficient-funds"}) == 0`,
		`sum(ledgerlog_certificate_operations_total{certificate="write"}) > 0 and sum(ledgerlog_certificate_reads_total{certificate="write"}) > 0`,
		`count(ledgerlog_ready and on (job, instance) process_start_time_seconds) == 5`, // two alerts join these
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			exprs = append(exprs, target.Expr)
		}
	}
	end := time.Now().Add(time.Minute)
	for _, expr := range exprs {
		answer, ok := query(prometheus, expr)
		for ; !ok && time.Now().Before(end); answer, ok = query(prometheus, expr) {
			pay()
			time.Sleep(100 * time.Millisecond)
		}
		if !ok {
			t.Errorf("%s gives %s", expr, answer)
		}
	}
}
