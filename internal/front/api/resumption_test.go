package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A pausedConn runs a function before the client's last flight of the TLS handshake.
type pausedConn struct {
	net.Conn
	writes    int
	meanwhile func()
}

func (c *pausedConn) Write(p []byte) (int, error) {
	c.writes++
	if c.writes == 2 {
		c.meanwhile()
	}
	return c.Conn.Write(p)
}

// crypto/tls gives all resumed sessions of one certificate the same parsed copy of it.
func TestResumedSessionsOfOneCertificateDoNotDisturbEachOther(t *testing.T) {
	d := open(t, api.Options{})
	config := d.credentials("read").Clone()
	config.ServerName, config.ClientSessionCache = "replica", tls.NewLRUClientSessionCache(1)
	read := func(meanwhile func()) (resumed bool) {
		raw, err := net.Dial("tcp", d.address)
		d.must(err)
		t.Cleanup(func() { raw.Close() })
		conn := tls.Client(&pausedConn{Conn: raw, meanwhile: meanwhile}, config)
		fmt.Fprintf(conn, "POST %sGetBalance HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 10\r\n\r\n{\"id\":\"a\"}", service)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		d.must(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("a valid certificate got %s", response.Status)
		}
		return conn.ConnectionState().DidResume
	}
	nothing := func() {}
	read(nothing)
	if !read(func() { read(nothing) }) || !read(nothing) {
		t.Error("a session was not resumed")
	}
}

// This is the runbook's way to revoke a key without an outage: renew, hand out, and keep only the latest.
func TestASessionTicketDoesNotLockOutAHolderWithANewCertificate(t *testing.T) {
	d := open(t, api.Options{}, withHealthCheck)
	sessions := tls.NewLRUClientSessionCache(1)
	connect := func() (resumed bool) {
		t.Helper()
		config := d.credentials("read").Clone() // with the files as they are now
		config.ServerName, config.ClientSessionCache = "replica", sessions
		web := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		response, err := web.Get("https://" + d.address + "/livez")
		d.must(err)
		defer response.Body.Close()
		return response.TLS.DidResume
	}
	if connect() || !connect() {
		t.Fatal("only the second connection must resume a session")
	}
	old, err := pki.ReadCertificate(d.certs, "read")
	d.must(err)
	cutoff := pki.CutoffAfter(old)
	d.must(pki.IssueClient(d.certs, "read", pki.RoleRead))
	d.own.Enforce(pki.Revocations{"read": {Cutoff: cutoff}}, 1)
	if connect() || !connect() {
		t.Error("the new certificate must begin a new session")
	}
}
