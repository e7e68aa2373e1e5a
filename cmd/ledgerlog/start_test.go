package main

import (
	"bufio"
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/logqueue"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAHangupReloadsTheCertificatesAndStopsNothing(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	free := func() string {
		address, err := apitest.FreeAddress()
		must(err)
		return address
	}
	certs, _ := apitest.Certificates(t, "test")
	cluster := config.Cluster{Name: "test", Certs: certs}
	for range 3 {
		cluster.Replicas = append(cluster.Replicas, config.Replica{Peer: free(), Client: free()})
	}
	file := filepath.Join(t.TempDir(), "cluster.toml")
	must(cluster.Save(file))

	replica := exec.CommandContext(t.Context(), "ledgerlog", "start", "--config", file, "--slot", "0", "--dir", t.TempDir())
	stderr, err := replica.StderrPipe()
	must(err)
	must(replica.Start())
	log := bufio.NewScanner(stderr)
	awaitLine := func(text string) {
		t.Helper()
		for !strings.Contains(log.Text(), text) {
			if !log.Scan() {
				t.Fatalf("the replica ended (%v) before it logged %q", replica.Wait(), text)
			}
		}
	}
	awaitLine("listening")
	must(replica.Process.Signal(syscall.SIGHUP))
	awaitLine("reloaded the certificates")
	must(replica.Process.Signal(syscall.SIGTERM))
	awaitLine("msg=stopped")
	must(replica.Wait())
}

func TestAStopThatHangsEndsTheProcessThoughNobodyReadsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, stderr := io.Pipe()
		defer unread.Close()
		ctx, terminate := context.WithCancel(t.Context())
		exits := make(chan int, 1)
		go exitIfStopHangs(ctx, logqueue.New(stderr), func(code int) { exits <- code })
		time.Sleep(time.Hour)
		if len(exits) > 0 {
			t.Fatal("it exited before it was asked to stop")
		}
		terminate()
		time.Sleep(25 * time.Second)
		if len(exits) == 0 || <-exits == 0 {
			t.Error("it did not exit with a failure")
		}
	})
}
