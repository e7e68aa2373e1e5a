package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/hugepages"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/logqueue"
)

type startVerb struct {
	Config string   `short:"c" env:"LEDGERLOG_CONFIG" default:"cluster.toml" placeholder:"FILE" help:"The cluster's description."`
	Slot   vsr.Slot `required:"" env:"LEDGERLOG_SLOT" placeholder:"N" help:"Which [[replica]] this is, from 0."`
	Dir    string   `required:"" env:"LEDGERLOG_DIR" placeholder:"DIR" help:"The data directory. A blank one is rebuilt from the other replicas."`
	// Watermark is the path of the watermark. Empty means [server.DefaultWatermark], which never vouches for the disk.
	// Gain: the watermark outlives the data's device, and exposes an image of that device, unless the image is from
	// its last second. That gain is in safety, and was not measured.
	// Off because it needs a path on a second device, which only the operator can name.
	// Turn it on wherever there is such a device, as deploy/ledgerlog@.service does.
	// Journal: journal/watermarks-and-the-short-call.md and journal/a-watermark-by-default.md.
	Watermark string `env:"LEDGERLOG_WATERMARK" placeholder:"FILE" help:"A small file on another device than the data, which shows when the data directory has gone back. By default it is DIR.CLUSTER-SLOT.watermark, and does not vouch for the disk."`
	// OneDevice accepts a watermark on the data's device.
	// Gain: watermarks can be tried on a machine with one device. The gain was not measured.
	// Off because an image of that device holds the watermark too, so an old image would be vouched for.
	// Turn it on only for trials.
	// No journal entry covers it; see docs/configuration.md. journal/watermarks-and-the-short-call.md explains the
	// watermark.
	OneDevice bool `name:"watermark-on-data-device" help:"Trust a watermark on the same device as the data. Only for trials: an image of that device holds both."`
	// AllowOldDisks is the operator's consent to a cold start on a bare quorum.
	// Gain: see [config.Protocol.ColdStartWait].
	// Off because one snapshot can then start a second cluster, and lose acknowledged writes.
	// Turn it on together with cold_start_wait, if no machine is ever restored from a snapshot, and every machine
	// that leaves is erased. LEDGERLOG_ALLOW_OLD_DISKS also gives the consent for `member add` and `member
	// demote`.
	// Journal: journal/old-machines.md and journal/bugs/protocol-a-quorum-of-old-disks-forks.md.
	AllowOldDisks bool   `env:"LEDGERLOG_ALLOW_OLD_DISKS" help:"If protocol.cold_start_wait is set, let a bare quorum go on after it, although one snapshot could then start a second cluster."`
	ListenPeer    string `placeholder:"HOST:PORT" help:"Where to listen for replicas, if not at the address by which they know this one."`
	ListenClient  string `placeholder:"HOST:PORT" help:"Likewise for clients."`
	// AllowPlaintext is plaintext = "anywhere" for one run. Off by default: see [config.Clients.Plaintext].
	AllowPlaintext bool `help:"Let any client that reaches the port do anything, with no TLS."`
	// StopWithStdin ties the replica's life to its parent's.
	// Gain: a parent that is killed leaves no replica running. The gain was not measured.
	// Off because a service's standard input is usually empty, so the replica would stop at once.
	// Turn it on from a program that starts replicas and holds their input open, as `ledgerlog dev` and the tests
	// do.
	// No journal entry or document covers it.
	StopWithStdin bool `hidden:"" help:"Stop when standard input ends, so as never to outlive a parent."`
}

func (v *startVerb) Run(ctx context.Context) error {
	ctx, hangups, stop := asDaemon(ctx, v.StopWithStdin)
	defer stop()
	cluster, err := config.Load(v.Config)
	if err != nil {
		return err
	}
	if v.AllowPlaintext {
		cluster.Clients.Plaintext = config.PlaintextAnywhere
	}
	// Linux closes a dead process's sockets only after it has freed the memory, and the peers hold no election until then.
	hugepages.ForHeap(2)
	return server.Run(ctx, server.Options{
		Config: cluster, ConfigPath: v.Config, Slot: v.Slot, Dir: v.Dir, ListenPeer: v.ListenPeer, ListenClient: v.ListenClient, Reload: hangups,
		Watermark: v.Watermark, WatermarkOnDataDevice: v.OneDevice, AllowOldDisks: v.AllowOldDisks,
	})
}

// asDaemon sets up how a replica or a front is stopped and told to reload. It must be called before anything is
// read, because reading can take long.
func asDaemon(ctx context.Context, stopWithStdin bool) (_ context.Context, hangups chan os.Signal, stop context.CancelFunc) {
	hangups = make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	ctx, stop = context.WithCancel(ctx)
	go exitIfStopHangs(ctx, logqueue.Stderr(), os.Exit)
	if stopWithStdin {
		go func() {
			defer stop()
			io.Copy(io.Discard, os.Stdin) //nolint:errcheck // an error also means that the input has ended
		}()
	}
	return ctx, hangups, stop
}

// stopLimit is longer than all the steps of an orderly stop with the default settings,
// and shorter than the 30 seconds that systemd and Kubernetes are told to wait.
const stopLimit = 24 * time.Second

// exitIfStopHangs ends the process if it is still running long after ctx has ended. That is
// always safe, because an orderly stop saves nothing that a crash would lose.
func exitIfStopHangs(ctx context.Context, stderr *logqueue.Queue, exit func(code int)) {
	<-ctx.Done()
	time.Sleep(stopLimit)
	fmt.Fprintf(stderr, "ledgerlog: exiting, because the replica has not stopped within %v; its goroutines are:\n", stopLimit)
	_ = pprof.Lookup("goroutine").WriteTo(stderr, 1)
	stderr.Flush()
	exit(1)
}
