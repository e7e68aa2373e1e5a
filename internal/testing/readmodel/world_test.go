package readmodel

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

var (
	admin, writer = role{name: "admin"}, role{name: "write"}
	roles         = []role{{name: "read"}, writer, admin, {"bank-1", 1}, {"bank-7", 7}, {"bank-65535", 65535}}
	spaces        = []uint32{0, 1, 7, 65535}
)

// A world is a cluster of three replicas and a front, with the model of its log.
type world struct {
	*testcluster.Cluster
	t         *testing.T
	random    *rand.Rand
	stage     string
	replica   int // the slot that callers use in this stage
	clients   map[role]*http.Client
	stopFront func()

	model   *model
	logID   string
	version int                     // of the cluster
	expires bool                    // history has a limit
	sent    map[[16]byte]*pb.Record // by [books.Key], with only the fields that the sender chooses
	// lostThrough is the last position that may have expired with no archive, or zero.
	lostThrough uint64
	archived    bool
	// earlierLogs has the last position that each replaced log shares with this one.
	earlierLogs map[string]uint64
	// feeds has the place at which each reader of the whole log stopped in the previous stage.
	feeds map[place]*pb.ReadLogRequest
}

type place struct {
	role
	atFront bool
}

// newWorld makes the cluster file and the certificates, and starts nothing.
func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), stage: "at the start", clients: map[role]*http.Client{},
		model: newModel(), sent: map[[16]byte]*pb.Record{}, earlierLogs: map[string]uint64{}, feeds: map[place]*pb.ReadLogRequest{},
	}
	front, err := loopback.Reserve(0, 1)
	if err != nil {
		t.Fatal(err)
	}
	w.Cluster = testcluster.Prepare(t, 3, 0, func(c *config.Cluster) {
		c.Fronts = []config.Front{{Name: "front-1", Client: front[0]}}
		c.Log.SegmentSize, c.Log.CheckpointInterval, c.Storage.WALFileSize = 16<<10, 32<<10, 1<<20
	})
	for _, r := range roles {
		if r.party != 0 {
			w.command("certs", "client", r.name, "--role", fmt.Sprint("party-", r.party))
		}
		tls, err := client.LoadTLS(w.Config.Certs, r.name)
		w.Must(err)
		tls.ServerName, _, _ = net.SplitHostPort(front[0])
		w.clients[r] = &http.Client{Transport: &http.Transport{TLSClientConfig: tls, ForceAttemptHTTP2: true}}
		t.Cleanup(w.clients[r].CloseIdleConnections)
	}
	return w
}

func (w *world) caller(as role, atFront bool) *caller {
	c, address := &caller{role: as, t: w.t, dir: w.Dir, stage: w.stage, stop: w.t.FailNow}, w.Config.Replicas[w.replica].Client
	if atFront {
		c.front, address = w.Config.Fronts[0].Name, w.Config.Fronts[0].Client
	}
	protocols := []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()}
	protocol := protocols[(slices.Index(roles, as)+w.replica)%len(protocols)]
	c.LedgerServiceClient = rpc.NewLedgerServiceClient(w.clients[as], "https://"+address, protocol)
	return c
}

func (w *world) run(ctx context.Context, words ...string) error {
	command := exec.CommandContext(ctx, testcluster.Program, words...)
	command.Dir = w.Dir
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w\n%s", words, err, output)
	}
	return nil
}

// command runs an operator's command that needs no cluster.
func (w *world) command(words ...string) {
	w.t.Helper()
	w.Must(w.run(w.Within(patience), words...))
}

// administer repeats a request of the admin's until it succeeds.
func (w *world) administer(what string, request func(context.Context, *client.Client) error) {
	w.t.Helper()
	c := w.Client(client.Options{})
	defer c.Close()
	w.caller(admin, false).await(what, func(ctx context.Context) error { return request(ctx, c) })
}

// start runs the replicas and the front. If found is set, only one directory has the log, and `init` founds the cluster on it.
func (w *world) start(found bool) {
	for slot := range w.Config.Replicas {
		w.StartReplica(slot)
	}
	w.administer("a running cluster", func(ctx context.Context, c *client.Client) error {
		if found {
			_ = w.run(ctx, "init", "--timeout", "50s") // the next call tells whether this attempt or an earlier one has worked
		}
		_, _, err := c.Balance(ctx, client.ID{1})
		w.logID = c.LogID()
		return err
	})
	w.stopFront = w.StartFront(w.Config.Fronts[0])
}

// check compares every read with the model, for each role, at a replica and at the front.
func (w *world) check(stage string) {
	w.stage, w.replica = stage, (w.replica+1)%len(w.Config.Replicas)
	w.retry()
	began := time.Now()
	var readers sync.WaitGroup
	for _, as := range roles {
		for _, atFront := range []bool{false, true} {
			r := &reader{w.caller(as, atFront), sight{w.model, as.party}, w.logID, w.fork(), w.expires, w.lostThrough}
			r.stop = runtime.Goexit
			feed := cmp.Or(w.feeds[place{as, atFront}], &pb.ReadLogRequest{From: 1, LogId: w.logID, Understands: understands})
			w.feeds[place{as, atFront}] = feed
			readers.Go(func() {
				for earlier, sharedThrough := range w.earlierLogs {
					r.rewind(earlier, sharedThrough)
				}
				r.resume(feed)
				r.readEverything()
			})
		}
	}
	readers.Wait()
	if w.t.Failed() {
		w.t.FailNow()
	}
	w.t.Logf("%s: %d records and %d holds, read in %v", stage, w.model.end(), len(w.model.holds), time.Since(began).Round(time.Millisecond))
	w.stage = "following the reads " + stage
}

func (w *world) archiveURL() string { return "file://" + filepath.Join(w.Dir, "archive") }

func yes(string) bool { return true }

// setArchive takes a URL, or "" for no archive.
func (w *world) setArchive(url string) {
	w.archived = url != ""
	w.administer("an archive", func(ctx context.Context, c *client.Client) error { return c.SetArchive(ctx, url, yes) })
}

func (w *world) backUp() {
	w.administer("a backup", func(ctx context.Context, c *client.Client) error {
		_, err := c.Backup(ctx)
		return err
	})
}

// expire limits the history to some bytes, and writes large events until no replica retains a position.
func (w *world) expire(retainBytes int64, through uint64) {
	w.expires = true
	w.administer("a limit on history", func(ctx context.Context, c *client.Client) error { return c.ShortenRetention(ctx, retainBytes, 0, yes) })
	events := generator{w.fork(), newModel(), writer}
	c := w.caller(writer, false)
	w.administer("expiry", func(ctx context.Context, admin *client.Client) error {
		if w.archived {
			w.backUp() // nothing expires that the archive lacks
		}
		if !slices.ContainsFunc(admin.Status(ctx), func(r client.Report) bool { return r.Status == nil || r.Status.Oldest <= through }) {
			return nil
		}
		w.write(c, events.largeEvents())
		time.Sleep(time.Second / 2) // young history never expires, so more events would only lengthen the log
		return fmt.Errorf("a replica may still have position %d", through)
	})
}

// loseHistory lets most of the log so far expire with no archive. Nothing later expires.
func (w *world) loseHistory() {
	w.setArchive("")
	w.expire(16<<10, w.model.end())
	w.administer("no limit on history", func(ctx context.Context, c *client.Client) error { return c.SetRetention(ctx, 0, 0) })
	w.lostThrough = w.model.end()
}

// restore destroys the cluster, and restores a log of the archive to a target. The model is what that log then had.
func (w *world) restore(log, target string, then *model) {
	w.backUp()
	w.stopFront()
	for slot := range w.Config.Replicas {
		w.Kill(slot)
		w.Must(os.RemoveAll(w.Path(slot, "")))
	}
	w.command("restore", w.Path(0, ""), "--slot", "0", "--from", w.archiveURL(), "--log", log, "--to", target, "--accept-data-loss", "--replaces", log)
	w.earlierLogs[w.logID] = then.end()
	for earlier, shared := range w.earlierLogs {
		w.earlierLogs[earlier] = min(shared, then.end())
	}
	w.model = then
	clear(w.feeds)
	clear(w.sent)
	w.start(true)
}
