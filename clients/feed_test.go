package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// startPostgreSQL runs Debian's server on a Unix socket alone, and returns the database's URL.
func startPostgreSQL(c *testcluster.Cluster) string {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // the pattern is well-formed
	if len(programs) == 0 {
		c.Fatal("[setup failed] install Debian's package postgresql")
	}
	dir, err := os.MkdirTemp("", "postgres") // the server's user cannot enter the test's own directory
	c.Must(err)
	c.Cleanup(func() { os.RemoveAll(dir) })
	user := new(syscall.SysProcAttr)
	if os.Geteuid() == 0 { // the server refuses to run as root
		const nobody = 65534
		user.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		c.Must(os.Chown(dir, nobody, nobody))
	}
	command := func(program string, args ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(programs[0], program), append(args, "-D", dir+"/data")...)
		command.SysProcAttr, command.Dir, command.Stderr = user, dir, os.Stderr
		return command
	}
	c.Must(command("initdb", "--no-sync", "--auth=trust", "--username=feed", "--encoding=UTF8", "--no-locale").Run())
	c.Must(command("pg_ctl", "start", "-l", dir+"/log", "-o", "-h '' -k "+dir).Run())
	c.Cleanup(func() { _ = command("pg_ctl", "stop", "-m", "immediate").Run() })
	return "postgresql:///postgres?user=feed&host=" + dir
}

// A fedCluster has examples/feed copy its log.
type fedCluster struct {
	*testcluster.Cluster
	admin    *client.Client
	database string
	python   string
	feed     *exec.Cmd
	last     uint64 // the position of the latest payment
}

func (c *fedCluster) startFeed() {
	addresses := strings.Join(c.Config.ClientAddresses(), ",")
	c.feed = exec.CommandContext(c.Context(), c.python, "../examples/feed/feed.py", addresses, c.Config.Certs, c.database)
	c.feed.Stderr = os.Stderr
	c.Must(c.feed.Start())
}

// pay commits every kind of payment, and ends with a plain transfer.
func (c *fedCluster) pay(transfers int) {
	leg := []client.Leg{{Debit: testcluster.Bank, Credit: testcluster.Alice, Amount: 70}}
	posted, voided, later := client.NewID(), client.NewID(), &client.Hold{Expires: time.Now().Add(time.Hour)}
	ops := []client.Op{
		client.Transaction{ID: client.NewID(), Legs: leg, Memo: []byte("it's \x00 100%")}.Op(),
		client.Transaction{ID: posted, Legs: leg, Hold: later}.Op(),
		client.Transaction{ID: voided, Legs: leg, Hold: later}.Op(),
		client.Adjust{ID: client.NewID(), Hold: posted, Changes: []client.Change{{Reserve: 5, Capture: 20}}}.Op(),
		client.Guarded{Transaction: client.Transaction{ID: client.NewID()}, Sweep: &client.Sweep{Debit: testcluster.Alice, Credit: testcluster.Bank, Keep: 3}}.Op(),
		client.Resolve{ID: client.NewID(), Hold: posted, Action: client.Post}.Op(),
		client.Resolve{ID: client.NewID(), Hold: voided, Action: client.Void}.Op(),
		client.Transfer{ID: client.NewID(), Debit: testcluster.Alice, Credit: testcluster.Bank, Amount: 1e12}.Op(), // declined
	}
	receipts, err := c.admin.Submit(c.Within(time.Minute), append(ops, testcluster.Payments(transfers)...))
	c.Must(err)
	c.last = receipts[len(receipts)-1].Position
}

// query returns the first row.
func (c *fedCluster) query(sql string) string {
	out, _ := exec.Command("psql", "-XAtc", sql, c.database).CombinedOutput() // the tables may not exist yet
	return strings.TrimSpace(string(out))
}

func (c *fedCluster) await(what, sql, want string) {
	c.Helper()
	got := c.query(sql)
	for end := time.Now().Add(time.Minute); got != want && time.Now().Before(end); got = c.query(sql) {
		time.Sleep(20 * time.Millisecond)
	}
	if got != want {
		c.Fatalf("%s: the database has %s, want %s", what, got, want)
	}
}

func (c *fedCluster) awaitCopy(what string) {
	c.Helper()
	alice, end, err := c.admin.Balance(c.Within(time.Minute), testcluster.Alice)
	c.Must(err)
	c.await(what, "SELECT count(*), max(position), (SELECT balance FROM balances WHERE account = 'alice'), (SELECT log_id FROM feed_cursor) FROM records",
		fmt.Sprintf("%d|%[1]d|%d|%s", end, alice.Balance, c.admin.LogID()))
}

func (c *fedCluster) command(args ...string) {
	if out, err := exec.CommandContext(c.Within(2*time.Minute), testcluster.Program, args...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v\n%s", args, err, out)
	}
}

func TestTheFeedCopiesEveryRecordOnce(t *testing.T) {
	t.Parallel()
	c := &fedCluster{python: commandOf(t, "Python")[0]}
	c.Cluster = testcluster.Start(t, 3, 0, nil)
	c.admin, c.database = c.Client(client.Options{}), startPostgreSQL(c.Cluster)
	archive := "file://" + t.TempDir()
	c.Must(c.admin.SetArchive(c.Within(time.Minute), archive, nil))
	for range 4 {
		before := c.last
		c.pay(5000)
		c.startFeed()
		c.await("a feed that has restarted", fmt.Sprint("SELECT next > ", before+100, " FROM feed_cursor"), "t")
		_ = c.feed.Process.Kill()
		_ = c.feed.Wait()
	}
	c.startFeed()
	c.awaitCopy("after kills of the feed")
	kept := c.last

	c.Signal(0, syscall.SIGSTOP) // only the lack of heartbeats shows this
	c.pay(100)
	c.awaitCopy("beside a frozen replica")
	c.Signal(0, syscall.SIGCONT)

	c.command("backup", "-c", c.ConfigPath())
	for slot := range 3 {
		c.Kill(slot)
		c.Must(os.RemoveAll(c.Path(slot, "")))
	}
	c.command("restore", c.Path(0, ""), "--slot", "0", "--from", archive, "--to", fmt.Sprint(kept), "--accept-data-loss", "--replaces", c.admin.LogID())
	for slot := range 3 {
		c.StartReplica(slot)
	}
	c.command("init", "-c", c.ConfigPath(), "--timeout", "2m")
	c.admin = c.Client(client.Options{})
	c.pay(30)
	c.awaitCopy("after a restore")
}
