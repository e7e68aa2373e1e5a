// Package testcluster runs real replica processes on loopback, for tests of clients and of the
// client port. A test binary that uses it must call [Main] from its TestMain.
package testcluster

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// Every cluster begins with these accounts, at positions 1 and 2. Bank has no limit on its overdraft.
var Bank, Alice = client.ID{'b', 'a', 'n', 'k'}, client.ID{'a', 'l', 'i', 'c', 'e'}

// Program is the path of the ledgerlog binary that [Main] has built.
var Program string

// Main builds the server once, runs the tests, and returns their exit status.
func Main(m *testing.M) int {
	dir, err := os.MkdirTemp("", "testcluster")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(dir)
	Program = filepath.Join(dir, "ledgerlog")
	out, err := exec.Command("go", "build", "-pgo=off", "-o", Program, "github.com/ledgerlog/ledgerlog/cmd/ledgerlog").CombinedOutput()
	if err != nil {
		fmt.Fprintf(os.Stderr, "building the server: %v\n%s", err, out)
		return 1
	}
	return m.Run()
}

// A Cluster is a founded cluster whose processes end with the test.
type Cluster struct {
	testing.TB
	Dir       string // holds the cluster file, the certificates, and each replica's data and log
	Config    *config.Cluster
	processes map[int]*exec.Cmd // by slot
}

// Start founds a cluster, and returns when every replica is ready. If edit is not nil, it may
// change the cluster file first.
func Start(t testing.TB, members, standbys int, edit func(*config.Cluster)) *Cluster {
	t.Helper()
	c := Prepare(t, members, standbys, edit)
	for slot := range c.Config.Replicas {
		c.StartReplica(slot)
	}
	c.found()
	return c
}

// Prepare is [Start] up to the cluster file and the certificates. It starts no replica.
func Prepare(t testing.TB, members, standbys int, edit func(*config.Cluster)) *Cluster {
	t.Helper()
	c := &Cluster{TB: t, Dir: t.TempDir(), processes: map[int]*exec.Cmd{}}
	n := members + standbys
	addresses, err := loopback.Reserve(0, 2*n)
	c.Must(err)
	c.Config = &config.Cluster{
		Name: "test", Certs: filepath.Join(c.Dir, "certs"), Clients: config.Clients{Plaintext: config.PlaintextLoopback},
		Log:     config.Log{SegmentSize: 4 << 20, CheckpointInterval: 16 << 20},
		Storage: config.Storage{Memory: 32 << 20, IndexMemory: 64 << 20, WALFileSize: 8 << 20},
	}
	for slot := range n {
		c.Config.Replicas = append(c.Config.Replicas, config.Replica{Client: addresses[slot], Peer: addresses[n+slot], Standby: slot >= members})
	}
	if edit != nil {
		edit(c.Config)
	}
	c.Must(c.Config.Save(c.ConfigPath()))
	c.Must(c.Config.GenerateCertificates())
	t.Cleanup(func() {
		for slot := range c.processes {
			c.Kill(slot)
		}
	})
	return c
}

func (c *Cluster) found() {
	c.Helper()
	admin := c.Client(client.Options{})
	defer admin.Close()
	ctx := c.Within(2 * time.Minute)
	_, err := admin.InitNewLedger(ctx, c.Config.Name)
	c.Must(err)
	c.AwaitReady()
	_, err = admin.OpenAccount(ctx, Bank, "EUR", client.Unlimited)
	c.Must(err)
	_, err = admin.OpenAccount(ctx, Alice, "EUR", 0)
	c.Must(err)
}

// Must ends the test if one of its preparations has failed.
func (c *Cluster) Must(err error) {
	c.Helper()
	if err != nil {
		c.Fatalf("[setup failed] %v", err)
	}
}

// ConfigPath returns the path of the cluster file.
func (c *Cluster) ConfigPath() string { return filepath.Join(c.Dir, "cluster.toml") }

// Path returns a replica's data directory if suffix is empty, its log for ".log", and for ".toml"
// the place where a test may give the replica a cluster file of its own.
func (c *Cluster) Path(slot int, suffix string) string {
	return filepath.Join(c.Dir, pki.ReplicaName(slot)+suffix)
}

// StartReplica starts a replica's process, and does not wait for it.
func (c *Cluster) StartReplica(slot int) {
	c.Helper()
	file := c.Path(slot, ".toml")
	if _, err := os.Stat(file); err != nil {
		file = c.ConfigPath()
	}
	c.processes[slot] = c.start(c.Path(slot, ".log"), "start", "--config", file, "--slot", strconv.Itoa(slot), "--dir", c.Path(slot, ""))
}

// StartFront lets a front of the cluster file speak for every writer, starts its process, and does not wait for it.
// It returns a function that kills the process.
func (c *Cluster) StartFront(front config.Front) (stop func()) {
	c.Helper()
	_, err := c.Client(client.Options{}).AllowFront(c.Within(time.Minute), client.Front{Name: front.Name, Writers: []string{"*", "party/*"}})
	c.Must(err)
	p := c.start(filepath.Join(c.Dir, front.Name+".log"), "front", "--config", c.ConfigPath(), "--name", front.Name)
	stop = func() { kill(p, front.Client) }
	c.Cleanup(stop)
	return stop
}

// shownLogBytes is how much of each process's log a failed test shows.
const shownLogBytes = 2 << 10

func (c *Cluster) start(logPath string, arguments ...string) *exec.Cmd {
	c.Helper()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	c.Must(err)
	defer log.Close()
	p := exec.Command(Program, append(arguments, "--stop-with-stdin")...)
	p.Env, p.Stdout, p.Stderr = append(os.Environ(), "GOMAXPROCS=2"), log, log
	_, err = p.StdinPipe()
	c.Must(err)
	c.Must(p.Start())
	c.Cleanup(func() {
		if text, err := os.ReadFile(logPath); err == nil && c.Failed() {
			c.Logf("the end of %s:\n%s", filepath.Base(logPath), text[max(0, len(text)-shownLogBytes):])
		}
	})
	return p
}

// kill ends a process, and reserves its ports, so that no other test gets them before the process starts again.
func kill(p *exec.Cmd, addresses ...string) {
	_ = p.Process.Kill()
	_ = p.Wait()
	for _, address := range addresses {
		if parsed, err := netip.ParseAddrPort(address); err == nil {
			_, _ = loopback.Reserve(int(parsed.Port()), 1) // fails if a proxy or a later process of this test has the port
		}
	}
}

// Signal sends a signal to a running replica.
func (c *Cluster) Signal(slot int, s syscall.Signal) { _ = c.processes[slot].Process.Signal(s) }

// Kill ends a replica's process at once, if there is one.
func (c *Cluster) Kill(slot int) {
	if p := c.processes[slot]; p != nil {
		kill(p, c.Config.Replicas[slot].Client, c.Config.Replicas[slot].Peer)
		delete(c.processes, slot)
	}
}

// Client returns a client with the admin's certificate. If options has no addresses, it gets every replica's.
func (c *Cluster) Client(options client.Options) *client.Client {
	c.Helper()
	if options.Addresses == nil {
		options.Addresses = c.Config.ClientAddresses()
	}
	var err error
	options.TLS, err = client.LoadTLS(c.Config.Certs, "admin")
	c.Must(err)
	made, err := client.New(options)
	c.Must(err)
	c.Cleanup(func() { made.Close() })
	return made
}

// AwaitReady waits until every replica serves clients, and returns the primary's slot.
func (c *Cluster) AwaitReady() (primary int) {
	c.Helper()
	admin := c.Client(client.Options{})
	defer admin.Close()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		ready, primary := 0, -1
		for _, report := range admin.Status(c.Within(5 * time.Second)) {
			if s := report.Status; s != nil && s.Ready {
				ready++
				if s.Role == "primary" {
					primary = s.Slot
				}
			}
		}
		if ready == len(c.Config.Replicas) && primary >= 0 {
			return primary
		}
	}
	c.Fatal("[setup failed] the replicas did not all become ready")
	return 0
}

// Within returns a context that ends after d, or with the test.
func (c *Cluster) Within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), d)
	c.Cleanup(cancel)
	return ctx
}

// Payments returns n transfers of 1 from Bank to Alice, each with a new id.
func Payments(n int) []client.Op {
	ops := make([]client.Op, n)
	for i := range ops {
		ops[i] = client.Transfer{ID: client.NewID(), Debit: Bank, Credit: Alice, Amount: 1}.Op()
	}
	return ops
}
