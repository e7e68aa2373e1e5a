package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generate(t *testing.T, cluster string) string {
	dir := t.TempDir()
	check(t, Generate(dir, cluster, []Host{{Names: []string{"a.example:7000", "192.0.2.1"}}, {}, {}}))
	return dir
}

func load(t *testing.T, dir, name string) *Credentials {
	t.Helper()
	c, err := Load(dir, name)
	check(t, err)
	return c
}

func copyFile(t *testing.T, to string, from ...string) {
	var joined []byte
	for _, name := range from {
		data, err := os.ReadFile(name)
		check(t, err)
		joined = append(joined, data...)
	}
	check(t, os.WriteFile(to, joined, 0o600))
}

// handshake returns what the two ends had against each other.
func handshake(t *testing.T, client, server *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer near.Close()
	far, err := listener.Accept()
	check(t, err)
	defer far.Close()
	served := make(chan error, 1)
	go func() { served <- tls.Server(far, server).Handshake() }()
	return errors.Join(tls.Client(near, client).Handshake(), <-served)
}

func TestWhoMayTalkToWhom(t *testing.T) {
	ours, twin, other := generate(t, "a/b c"), generate(t, "a/b c"), generate(t, "other")
	ca, err := loadAuthority(ours)
	check(t, err)
	check(t, authority{dir: other, cluster: "other", root: ca.root}.issueReplica(0, Host{}))
	copyFile(t, other+"/ca.crt", ours+"/ca.crt")

	replica := load(t, ours, ReplicaName(0))
	careless := func(c *Credentials) *tls.Config {
		config := c.ClientConfig()
		config.VerifyConnection = nil
		return config
	}
	old := careless(replica)
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, test := range map[string]struct {
		client, server *tls.Config
		want           string
	}{
		"replica":                {load(t, ours, ReplicaName(1)).ClientConfig(), replica.ServerConfig(), ""},
		"client":                 {load(t, ours, "read").ClientConfig(), replica.ServerConfig(), ""},
		"stock client":           {&tls.Config{RootCAs: replica.current().roots, ServerName: "a.example", Certificates: []tls.Certificate{replica.current().pair}}, replica.ServerConfig(), ""},
		"client as server":       {replica.ClientConfig(), load(t, ours, "admin").ServerConfig(), "is not a replica"},
		"server of another CA":   {replica.ClientConfig(), load(t, twin, ReplicaName(1)).ServerConfig(), "not signed by"},
		"client of another CA":   {careless(load(t, twin, "admin")), replica.ServerConfig(), "not signed by"},
		"server of other name":   {replica.ClientConfig(), load(t, other, ReplicaName(0)).ServerConfig(), `it is replica 0 of cluster "other"`},
		"client of other name":   {careless(load(t, other, ReplicaName(0))), replica.ServerConfig(), `it is replica 0 of cluster "other"`},
		"client with no cert":    {&tls.Config{InsecureSkipVerify: true}, replica.ServerConfig(), "didn't provide a certificate"},
		"client with an old TLS": {old, replica.ServerConfig(), "unsupported versions"},
	} {
		err := handshake(t, test.client, test.server)
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestAuthorityIsReplacedWithoutRestart(t *testing.T) {
	dir, next := generate(t, "c"), generate(t, "c")
	server, newcomer := load(t, dir, ReplicaName(0)), load(t, next, "write")
	config, oldClient := server.ServerConfig(), load(t, dir, "write").ClientConfig()
	oldClient.VerifyConnection = nil
	expect := func(step string, client *tls.Config, works bool) {
		t.Helper()
		server.checked = time.Time{} // as if a second had passed
		if err := handshake(t, client, config); (err == nil) != works {
			t.Fatalf("%s: %v", step, err)
		}
	}
	expect("before", newcomer.ClientConfig(), false)
	copyFile(t, dir+"/ca.crt", dir+"/ca.crt", next+"/ca.crt")
	copyFile(t, dir+"/replica-0.key", next+"/replica-0.key")
	expect("half replaced", oldClient, true)
	if server.Reload() == nil {
		t.Fatal("a key that doesn't match was not reported")
	}
	copyFile(t, dir+"/replica-0.crt", next+"/replica-0.crt")
	expect("renewed", newcomer.ClientConfig(), true)

	copyFile(t, dir+"/replica-0.key", next+"/replica-1.key")
	copyFile(t, dir+"/replica-0.crt", next+"/replica-1.crt")
	if err := server.Reload(); err == nil || server.current().identity.Slot != 0 {
		t.Fatalf("a reload changed the slot: %v", err)
	}
}

func TestExpiredCertificateIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := load(t, generate(t, "c"), ReplicaName(0))
		time.Sleep(time.Until(c.Expires()) + time.Second)
		state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.current().pair.Leaf}}
		if err := c.ServerConfig().VerifyConnection(state); !errors.Is(err, ErrUntrusted) || !strings.Contains(err.Error(), "expired") {
			t.Fatal(err)
		}
	})
}

func TestIssuing(t *testing.T) {
	dir := generate(t, "c")
	if err := Generate(dir, "c", nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second authority gave %v", err)
	}
	for name, role := range map[string]Role{"mallory": RoleReplica, "root": "root", "replica-0": RoleRead, "ca": RoleRead, "../x": RoleRead, "": RoleRead} {
		if IssueClient(dir, name, role) == nil {
			t.Errorf("issued %q as %q", name, role)
		}
	}
	check(t, errors.Join(IssueClient(dir, "billing 0", RoleWrite), IssueReplica(dir, 4, Host{})))
	for _, want := range []Identity{{"c", RoleWrite, 0, "billing 0"}, {"c", RoleReplica, 4, "replica-4"}} {
		if got := load(t, dir, want.Name).Identity(); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
		if info, err := os.Stat(filepath.Join(dir, want.Name+keySuffix)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the key of %v is not private", want)
		}
	}
}

func TestRoles(t *testing.T) {
	roles := []Role{RoleRead, RoleWrite, RoleAdmin, RoleReplica, ""}
	for i, row := range []string{"x....", "xx...", "xxx..", "...x.", "....."} {
		for j, needed := range roles {
			if roles[i].Allows(needed) != (row[j] == 'x') {
				t.Errorf("%q.Allows(%q) is wrong", roles[i], needed)
			}
		}
	}
}

func FuzzIdentity(f *testing.F) {
	for _, path := range []string{"c/replica/2", "c/replica/02", "c/replica/16", "c/admin/..%2Freplica%2F2", "c/read/", "%zz/write/x"} {
		f.Add(uriPrefix + path)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		id, ok := parseIdentity(uri)
		if ok && (id.uri() != uri || id.Slot >= 16 || (id.Role == RoleReplica) != (strings.Split(uri, "/")[4] == "replica")) {
			t.Fatalf("%q was read as %v", uri, id)
		}
	})
}

func TestRevocation(t *testing.T) {
	dir := generate(t, "test")
	check(t, IssueClient(dir, "a shop", RoleWrite))
	server, leaked, unaffected := load(t, dir, ReplicaName(0)), load(t, dir, "a shop"), load(t, dir, "read")
	cuts := map[string]int{}
	guard := func(name string, c *Credentials) (release func()) {
		return server.Guard(c.loaded.Load().pair.Leaf, func(error) { cuts[name]++ })
	}
	guard("open", leaked)
	guard("closed", leaked)()
	guard("unaffected", unaffected)

	revoke := func(at *Credentials, name string) {
		latest, err := ReadCertificate(dir, name)
		check(t, err)
		at.Enforce(Revocations{name: {Cutoff: CutoffAfter(latest)}}, 1)
	}
	revoke(server, "a shop")
	guard("late", leaked)
	if err := handshake(t, leaked.ClientConfig(), server.ServerConfig()); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("got %v for a revoked certificate", err)
	}
	if len(cuts) != 2 || cuts["open"] != 1 || cuts["late"] != 1 {
		t.Errorf("these were cut off: %v", cuts)
	}

	// A replacement that is made at once is good, and a second revocation catches it.
	check(t, IssueClient(dir, "a shop", RoleWrite))
	replacement := load(t, dir, "a shop")
	check(t, handshake(t, replacement.ClientConfig(), server.ServerConfig()))
	revoke(server, "a shop")
	if handshake(t, replacement.ClientConfig(), server.ServerConfig()) == nil {
		t.Error("the replacement outlived its revocation")
	}

	// Whoever dials with the list refuses a revoked replica.
	revoke(unaffected, ReplicaName(0))
	if err := handshake(t, unaffected.ClientConfig(), server.ServerConfig()); !errors.Is(err, ErrUntrusted) {
		t.Errorf("got %v from a revoked replica", err)
	}
	if _, err := ReadCertificate(dir, "a typo"); err == nil {
		t.Error("a name that was never issued has a certificate")
	}
}

func TestACutoffCanSpareARenewalMadeInTheSameSecond(t *testing.T) {
	dir := generate(t, "test")
	old, err := ReadCertificate(dir, "write")
	check(t, err)
	check(t, IssueClient(dir, "write", RoleWrite))
	renewed, err := ReadCertificate(dir, "write")
	check(t, err)
	list := Revocations{"write": {Cutoff: renewed.NotBefore}}
	if list.Check(old) == nil || list.Check(renewed) != nil {
		t.Errorf("got %v for the old certificate, and %v for its renewal", list.Check(old), list.Check(renewed))
	}
}
