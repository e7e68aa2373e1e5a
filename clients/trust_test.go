package clients

import (
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// forThinClients runs a test for Python and Java. Package front tests the same of the Go client.
func forThinClients(t *testing.T, test func(c *testcluster.Cluster, connect func(addresses ...string) driver)) {
	t.Parallel()
	for _, language := range languages[1:] {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			command := commandOf(t, language)
			c := testcluster.Start(t, 3, 0, nil)
			test(c, func(addresses ...string) driver { return startDriver(c, language, command, addresses) })
		})
	}
}

// The replicas stand for a thief's. They keep the old authority, since the new one does not vouch for them.
func TestAClientLeavesReplicasOfARemovedAuthority(t *testing.T) {
	forThinClients(t, func(c *testcluster.Cluster, connect func(...string) driver) {
		ask := connect(c.Config.ClientAddresses()...)
		ask("connect write 2")
		for ask("balance alice") != "0" && c.Context().Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		next, _ := apitest.Certificates(c, "test")
		authority, err := os.ReadFile(filepath.Join(next, "ca.crt"))
		c.Must(err)
		c.Must(os.WriteFile(filepath.Join(c.Config.Certs, "ca.crt"), authority, 0o600))
		time.Sleep(1100 * time.Millisecond)
		if got := ask("balance alice"); got == "0" {
			c.Error("the client still takes their answers")
		}
	})
}

func TestAClientSendsTheCRCOfItsCall(t *testing.T) {
	forThinClients(t, func(c *testcluster.Cluster, connect func(...string) driver) {
		stem := filepath.Join(c.Config.Certs, pki.ReplicaName(0))
		pair, err := tls.LoadX509KeyPair(stem+".crt", stem+".key")
		c.Must(err)
		matches := make(chan bool, 1<<10)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			matches <- len(body) > 5 && r.Header.Get("Ledgerlog-Crc32") == fmt.Sprintf("%x", crc32.ChecksumIEEE(body[5:]))
		}))
		server.TLS, server.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{pair}}, true
		server.StartTLS()
		defer server.Close()
		ask := connect(fmt.Sprint("localhost:", server.Listener.Addr().(*net.TCPAddr).Port))
		ask("connect write 1")
		for tries := 0; len(matches) == 0 && tries < 30; tries++ {
			ask("transfer t1 bank alice 1")
		}
		if len(matches) == 0 || !<-matches {
			c.Error("the call had no right CRC")
		}
	})
}
