package clients

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// hangLimit ends a test whose client hangs. It allows for the start of a JVM on a busy machine.
const hangLimit = 90 * time.Second

// answerOf asks a driver, and ends the test if that hangs.
func answerOf(c *testcluster.Cluster, ask driver, command string) string {
	c.Helper()
	answers := make(chan string, 1)
	go func() { answers <- ask(command) }()
	select {
	case answer := <-answers:
		return answer
	case <-time.After(hangLimit):
		c.Fatalf("no answer to %.80q", command)
		return ""
	}
}

// countAnswers submits a transfer of each amount without waiting, and counts the answers of each kind.
func countAnswers(c *testcluster.Cluster, ask driver, amounts []int) map[string]int {
	var transfers []string
	for _, amount := range amounts {
		transfers = append(transfers, fmt.Sprint("transfer ", client.NewID(), " bank alice ", amount))
	}
	counts := map[string]int{}
	for answer := range strings.SplitSeq(answerOf(c, ask, strings.Join(transfers, "; ")), "; ") {
		counts[answer]++
	}
	return counts
}

// silentAddress returns a port that accepts connections and never answers, as a frozen server does.
func silentAddress(t testing.TB, host string) string {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// runProgram runs a program of testdata against a new cluster, and fails the test unless it exits with 0.
func runProgram(t *testing.T, language, source string, arguments ...string) {
	command := commandOf(t, language)
	c := testcluster.Start(t, 3, 0, nil)
	command = append(command, "testdata/"+source, strings.Join(c.Config.ClientAddresses(), ","), c.Config.Certs)
	process := exec.CommandContext(c.Within(hangLimit), command[0], append(command[1:], arguments...)...)
	process.WaitDelay = time.Second
	if output, err := process.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestAThinClientLeavesAFrontThatMayNotSpeakForIt(t *testing.T) {
	knownbug.Open(t, "clients-thin-clients-stay-at-a-front-that-denies")
	for _, language := range languages[1:] {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			command := commandOf(t, language)
			ports, err := loopback.Reserve(0, 1)
			if err != nil {
				t.Fatal(err)
			}
			front := config.Front{Name: "front-0", Client: ports[0]}
			c := testcluster.Start(t, 3, 0, func(file *config.Cluster) { file.Fronts = []config.Front{front} })
			c.StartFront(front)
			ctx := c.Within(hangLimit)
			_, err = c.Client(client.Options{}).AllowFront(ctx, client.Front{Name: front.Name, Writers: []string{"another-bank"}})
			c.Must(err)
			credentials, err := client.LoadTLS(c.Config.Certs, "write")
			c.Must(err)
			probe, err := client.New(client.Options{Addresses: ports, FixedAddresses: true, TLS: credentials})
			c.Must(err)
			defer probe.Close()
			for !errors.Is(err, client.ErrDenied) {
				c.Must(ctx.Err())
				_, err = probe.OpenAccount(ctx, client.NewID(), "EUR", 0)
			}

			ask := startDriver(c, language, command, append([]string{front.Client}, c.Config.ClientAddresses()...))
			if got := answerOf(c, ask, "transfer t1 bank alice 1"); got != "applied" {
				t.Errorf("the write got %s, although the client's other addresses would take it", got)
			}
		})
	}
}

func TestAThinClientsWritesCrossAThinLink(t *testing.T) {
	knownbug.Open(t, "clients-thin-link-never-carries-a-batch")
	forThinClients(t, func(c *testcluster.Cluster, connect func(...string) driver) {
		const count, byteTime = 3000, 32 * time.Microsecond // 250 kbit/s, so all transfers need under 6 s
		ask := connect(c.Proxy(c.Config.ClientAddresses()[0], func(bytes int, up bool) {
			if up {
				time.Sleep(time.Duration(bytes) * byteTime)
			}
		}))
		answerOf(c, ask, "connect write 15")
		amounts := make([]int, count)
		for i := range amounts {
			amounts[i] = 1
		}
		if got := countAnswers(c, ask, amounts); got["applied"] != count {
			c.Errorf("%d transfers got %v", count, got)
		}
	})
}

func TestInvalidOperationsOfAThinClientFailNoValidOne(t *testing.T) {
	knownbug.Open(t, "clients-bad-operations-fail-good-writes")
	forThinClients(t, func(c *testcluster.Cluster, connect func(...string) driver) {
		ask := connect(c.Proxy(c.Config.ClientAddresses()[0], func(int, bool) { time.Sleep(10 * time.Millisecond) }))
		amounts := make([]int, 2000)
		for i := range amounts {
			amounts[i] = i % 20 // 0 is invalid
		}
		if got := countAnswers(c, ask, amounts); got["applied"] != 1900 || got["Invalid"] != 100 {
			c.Errorf("1900 valid transfers and 100 invalid ones got %v", got)
		}
	})
}

func TestAThinClientsReadPassesThreeSilentAddresses(t *testing.T) {
	knownbug.Open(t, "clients-reads-wait-longer-at-each-silent-replica")
	forThinClients(t, func(c *testcluster.Cluster, connect func(...string) driver) {
		const host = "127.0.0.1"
		ask := connect(silentAddress(c, host), silentAddress(c, host), silentAddress(c, host), c.Config.ClientAddresses()[0])
		if got := answerOf(c, ask, "balance alice"); got != "0" {
			c.Errorf("the read got %s, although three attempts of 2 s leave 4 s for the fourth address", got)
		}
	})
}

func TestAPythonClientThatIsMadeAfterAForkEnds(t *testing.T) {
	knownbug.Open(t, "outside-python-client-hangs-after-a-fork")
	runProgram(t, "Python", "open_bugs.py", "fork")
}

func TestPythonsTailEndsWhenItsClientIsClosed(t *testing.T) {
	knownbug.Open(t, "outside-python-tail-never-ends")
	runProgram(t, "Python", "open_bugs.py", "close")
}

func TestAPythonCallbackThatExitsStrandsNoWrite(t *testing.T) {
	knownbug.Open(t, "clients-python-callback-that-exits-hangs-all-writes")
	runProgram(t, "Python", "open_bugs.py", "exit")
}

func TestAJavaReadInACancelledContextEndsAtOnce(t *testing.T) {
	knownbug.Open(t, "outside-java-read-spins-in-a-cancelled-context")
	runProgram(t, "Java", "CancelledRead.java")
}

func TestTheJavaClientAcceptsAnIPv6Address(t *testing.T) {
	knownbug.Open(t, "outside-java-client-refuses-ipv6-addresses")
	command, first := commandOf(t, "Java"), silentAddress(t, "::1")
	c := testcluster.Start(t, 3, 0, nil)
	ask := startDriver(c, "Java", command, append([]string{first}, c.Config.ClientAddresses()...))
	if got := answerOf(c, ask, "balance alice"); got != "0" {
		t.Errorf("with %s among its addresses: %s", first, got)
	}
}
