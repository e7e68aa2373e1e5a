package config

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

const threeReplicas = `cluster = "bank"
certs = "certs"
replica = [{peer = "a:1", client = "a:2"}, {peer = "b:1", client = "b:2"}, {peer = "c:1", client = "c:2"}]
`

func TestCertificatesNameTheirLoadBalancers(t *testing.T) {
	c, err := Parse([]byte(threeReplicas + `clients.names = ["ledger.example.com"]
front = [{name = "front-1", client = "f:2", names = ["10.0.0.9"]}]`))
	if err != nil {
		t.Fatal(err)
	}
	c.Certs = t.TempDir()
	if err := c.GenerateCertificates(); err != nil {
		t.Fatal(err)
	}
	for holder, hosts := range map[string]map[string]bool{
		"replica-2": {"c": true, "ledger.example.com": true, "10.0.0.9": false},
		"front-1":   {"f": true, "10.0.0.9": true, "ledger.example.com": false},
	} {
		cert, err := pki.ReadCertificate(c.Certs, holder)
		if err != nil {
			t.Fatal(err)
		}
		for host, named := range hosts {
			if err := cert.VerifyHostname(host); (err == nil) != named {
				t.Errorf("%s as %s: got %v", holder, host, err)
			}
		}
	}
}

func TestBadFrontsAreExplained(t *testing.T) {
	for text, want := range map[string]string{
		`front = [{name = "edge", client = "f:2"}]`:                                        "front[0].name",
		`front = [{name = "front-1", client = "a:2"}]`:                                     "is also replica[0].client",
		`front = [{name = "front-1"}]`:                                                     "front[0].client",
		`front = [{name = "front-1", client = "f:2"}, {name = "front-1", client = "g:2"}]`: "two fronts are named",
		`front = [{name = "front-1", client = "f:2", names = ["lb:443"]}]`:                 "front[0].names",
		`clients.names = ["https://lb"]`:                                                   "clients.names",
	} {
		if _, err := Parse([]byte(threeReplicas + text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
