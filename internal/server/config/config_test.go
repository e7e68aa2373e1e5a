package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimal = `
cluster = "payments"
certs = "certs"
[[replica]]
site = "east"
peer = "one.example.com:7410"
client = "one.example.com:7400"
[[replica]]
peer = "[2001:db8::2]:7410"
client = "[2001:db8::2]:7400"
[[replica]]
peer = "192.0.2.3:7410"
client = "192.0.2.3:7400"
`

const tuned = minimal + `
[log]
segment_size = 1048576
retain_size = "1.5 TB"
retain_age = "36h"
[rebuild]
max_rate = "64MiB"
[debug]
pprof = "localhost:0"
log_level = "warn"
`

func TestLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(path, []byte(tuned), 0o644); err != nil {
		t.Fatal(err)
	}
	c, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if c.Log != (Log{SegmentSize: 1 << 20, RetainSize: 15e11, RetainAge: Duration{36 * time.Hour}}) ||
		c.Rebuild.MaxRate != 64<<20 || c.Debug.LogLevel != slog.LevelWarn || c.Certs != filepath.Join(filepath.Dir(path), "certs") {
		t.Errorf("got %+v", c)
	}
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("saved and loaded, it is %+v, %v", again, err)
	}
}

func TestAnErrorComesWithItsKeyAndRemedy(t *testing.T) {
	edit := func(old, new string) string { return strings.Replace(tuned, old, new, 1) }
	for text, want := range map[string][]string{
		"":                                                     {"cluster: name", "certs: name", "3, 5 or 7"},
		edit("retain_size", "retain"):                          {"line 17", `"log.retain"`, "retain_size, retain_age"},
		edit("site", "zone"):                                   {`"replica.zone"`, "site, peer, client"},
		edit("[rebuild]", "[rebild]"):                          {`"rebild"`, "storage, rebuild"},
		edit(`"1.5 TB"`, "2"):                                  {"retain_size", "has no unit"},
		edit("[log]", "[Log]"):                                 {`"Log"`, "lower case"},
		edit("retain_size", "Retain_Size"):                     {`"log.Retain_Size"`, "lower case"},
		edit("site", "Site"):                                   {`"replica.Site"`, "lower case"},
		edit("1.5 TB", "lots"):                                 {"retain_size", `such as "64MiB"`},
		edit("1048576", "-1"):                                  {"segment_size", `such as "64MiB"`},
		edit(`"36h"`, "36"):                                    {"retain_age", `such as "250ms"`},
		edit("192.0.2.3:7410", "0.0.0.0:7410"):                 {"replica[2].peer", "at which others reach it"},
		edit("192.0.2.3:7410", "192.0.2.3"):                    {"replica[2].peer", "host and port"},
		edit("192.0.2.3:7410", " host:7410"):                   {"replica[2].peer", `" host:7410"`},
		edit("192.0.2.3:7410", "host\u200b:7410"):              {"replica[2].peer", `host\u200b`},
		edit("3:7410", "3:7400"):                               {"replica[2].client", "also replica[2].peer"},
		edit("localhost:0", ":6060"):                           {"debug.pprof", "loopback"},
		edit("max_rate", "min_rate = \"1GB\"\nmax_rate"):       {"rebuild.min_rate", "lower it"},
		minimal + "[clients]\nplaintext = 'yes'":               {"clients.plaintext", `"anywhere"`},
		minimal + "[protocol]\nelection = '4s'\nvacate = '1s'": {"protocol.vacate", "not more than protocol.election"},
		minimal + "[storage]\nindex_memory = 16":               {"storage.index_memory", "too small"},
		minimal + "[storage]\nmemory = 256":                    {"storage.memory", "too small"},
		minimal + "[storage]\nwal_file_size = 32":              {"storage.wal_file_size", "too small"},
	} {
		_, err := Parse([]byte(text))
		for _, words := range want {
			if err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("got %v, want %q in it", err, words)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(tuned))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := Parse(text); err == nil && (len(c.Replicas)%2 == 0 || c.Log.RetainSize < 0) {
			t.Errorf("accepted %+v", c)
		}
	})
}

func TestTheDocumentationHasEveryKeyAndAValidExample(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, table := range keysBeside(nil) {
		for _, key := range keysBeside([]string{table}) {
			if !strings.Contains(string(page), "`[["+key+"]]`") && !strings.Contains(string(page), "`"+key+"`") && !strings.Contains(string(page), "`["+key+"]`") {
				t.Errorf("docs/configuration.md lacks %s", key)
			}
		}
	}
	if _, err := Load("../../../deploy/cluster.toml"); err != nil {
		t.Error(err)
	}
}

// The runbook for moving a replica begins with this step.
func TestATableCanBeAddedToTheExampleFile(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/cluster.toml")
	if err == nil {
		_, err = Parse(append(text, "[[replica]]\npeer = 'new:7401'\nclient = 'new:7400'\nstandby = true\n"...))
	}
	if err != nil {
		t.Error(err)
	}
}
