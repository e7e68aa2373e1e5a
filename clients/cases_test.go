// Package clients runs one set of cases through the clients for Go, Python and Java. clients/run builds the last two.
package clients

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

var languages = []string{"Go", "Python", "Java"}

// A driver answers one command of testdata/cases.txt.
type driver func(command string) string

// commandOf returns the words that run a program with a language's client, or none for Go. It skips the test if that client has not been built.
func commandOf(t testing.TB, language string) []string {
	command := strings.Fields(os.Getenv("LEDGERLOG_TEST_" + strings.ToUpper(language)))
	if len(command) == 0 && language != "Go" {
		t.Skip("run `.ci/run clients`, which builds this client")
	}
	return command
}

func startDriver(c *testcluster.Cluster, language string, command, addresses []string) driver {
	if language == "Go" {
		return (&goDriver{cluster: c, addresses: addresses}).run
	}
	source := map[string]string{"Python": "testdata/driver.py", "Java": "testdata/Driver.java"}[language]
	process := exec.CommandContext(c.Context(), command[0], append(command[1:], source, strings.Join(addresses, ","), c.Config.Certs)...)
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	c.Must(err)
	output, err := process.StdoutPipe()
	c.Must(err)
	c.Must(process.Start())
	c.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it
	answers := bufio.NewScanner(output)
	return func(command string) string {
		fmt.Fprintln(input, command)
		if !answers.Scan() {
			return "the driver has ended"
		}
		return answers.Text()
	}
}

// A network is a proxy in front of each replica, with the faults that the cases ask for.
type network struct {
	*testcluster.Cluster
	addresses []string

	inUse  atomic.Int64 // the slot whose proxy last carried a request
	holds  [3]atomic.Bool
	killed atomic.Int64 // a slot

	mu        sync.Mutex
	bytesLeft int           // of requests, until the victim is killed
	victim    func(int) int // is given the slot in use; nil if nobody is to be killed
}

func newNetwork(c *testcluster.Cluster) *network {
	n := &network{Cluster: c}
	for slot, address := range c.Config.ClientAddresses() {
		n.addresses = append(n.addresses, c.Proxy(address, func(bytes int, up bool) {
			if up {
				n.onRequest(slot, bytes)
			}
			for !up && n.holds[slot].Load() && c.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}))
	}
	return n
}

func (n *network) onRequest(slot, bytes int) {
	n.inUse.Store(int64(slot))
	n.mu.Lock()
	defer n.mu.Unlock()
	n.bytesLeft -= bytes
	if n.bytesLeft < 0 && n.victim != nil {
		n.killed.Store(int64(n.victim(slot)))
		n.Kill(int(n.killed.Load()))
		n.victim = nil
	}
}

func (n *network) killSoon(victim func(inUse int) int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.bytesLeft, n.victim = 200<<10, victim // a flood has at least twice as much
}

func (n *network) inject(fault string) {
	switch fault {
	case "kill the replica in use, in mid-flow":
		n.killSoon(func(inUse int) int { return inUse })
	case "kill the primary, in mid-flow":
		primary := n.AwaitReady()
		n.killSoon(func(int) int { return primary })
	case "restart":
		n.mu.Lock()
		survived := n.victim != nil
		n.mu.Unlock()
		if survived {
			n.Fatal("no replica was killed")
		}
		n.StartReplica(int(n.killed.Load()))
		n.AwaitReady()
	case "hold the answers of the replica in use":
		n.holds[n.inUse.Load()].Store(true)
	case "hold all answers", "pass answers":
		for slot := range n.holds {
			n.holds[slot].Store(fault != "pass answers")
		}
	default:
		n.Fatalf("no fault is called %q", fault)
	}
}

func TestCases(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/cases.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, language := range languages {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			command := commandOf(t, language)
			n := newNetwork(testcluster.Start(t, 3, 0, nil))
			ask := startDriver(n.Cluster, language, command, n.addresses)
			for i, line := range strings.Split(string(script), "\n") {
				if fault, ok := strings.CutPrefix(line, "! "); ok {
					n.inject(fault)
				} else if command, want, _ := strings.Cut(line, " => "); line != "" && line[0] != '#' {
					if got := ask(command); got != want {
						t.Fatalf("line %d: %s\n got %s\nwant %s", i+1, command, got, want)
					}
				}
			}
		})
	}
}

// BenchmarkTransfers makes each transfer with a call of its own, from one process, over TLS.
func BenchmarkTransfers(b *testing.B) {
	const count = 100_000
	for _, language := range languages {
		b.Run(language, func(b *testing.B) {
			command := commandOf(b, language)
			c := testcluster.Start(b, 3, 0, nil)
			ask := startDriver(c, language, command, c.Config.ClientAddresses())
			ask("connect write 60")
			for b.Loop() {
				if got := ask(fmt.Sprint("flood ", count, " bank alice")); got != fmt.Sprint(count, " applied") {
					b.Fatal(got)
				}
			}
			b.ReportMetric(count*float64(b.N)/b.Elapsed().Seconds(), "transfers/s")
			if got := ask("balance alice"); got != fmt.Sprint(count*b.N) {
				b.Fatalf("alice has %s", got)
			}
		})
	}
}
