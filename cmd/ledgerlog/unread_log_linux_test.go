package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// deadEnds are the ways in which a replica's output can have no working reader.
var deadEnds = map[string]func() (reader, writer int, err error){
	"full pipe": func() (int, int, error) {
		var ends [2]int
		err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
		return ends[0], ends[1], errors.Join(err, fill(ends[1]))
	},
	"full socket": func() (int, int, error) {
		ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		return ends[0], ends[1], errors.Join(err, fill(ends[1]))
	},
	"closed pipe": func() (int, int, error) {
		var ends [2]int
		err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
		return -1, ends[1], errors.Join(err, syscall.Close(ends[0]))
	},
}

func fill(fd int) error {
	err := syscall.SetNonblock(fd, true)
	for err == nil {
		_, err = syscall.Write(fd, []byte{0})
	}
	return syscall.SetNonblock(fd, false)
}

func TestReplicasWhoseOutputIsNotReadServeFailOverAndExit(t *testing.T) {
	for name, deadEnd := range deadEnds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			certs, _ := apitest.Certificates(t, "test")
			cluster := config.Cluster{Name: "test", Certs: certs}
			for range 3 {
				peer, err := apitest.FreeAddress()
				must(err)
				client, err := apitest.FreeAddress()
				must(err)
				cluster.Replicas = append(cluster.Replicas, config.Replica{Peer: peer, Client: client})
			}
			file := filepath.Join(t.TempDir(), "cluster.toml")
			must(cluster.Save(file))
			command := func(args ...string) *exec.Cmd {
				return exec.CommandContext(ctx, "ledgerlog", append(args, "--config", file)...)
			}
			run := func(args ...string) {
				t.Helper()
				if output, err := command(append(args, "--timeout", "1m")...).CombinedOutput(); err != nil {
					t.Fatalf("%v: %v: %s", args, err, output)
				}
			}
			start := func(slot int) *exec.Cmd {
				reader, writer, err := deadEnd()
				must(err)
				t.Cleanup(func() { syscall.Close(reader) })
				output := os.NewFile(uintptr(writer), name)
				defer output.Close()
				replica := command("start", "--slot", strconv.Itoa(slot), "--dir", t.TempDir())
				replica.Stdout, replica.Stderr = output, output
				must(replica.Start())
				t.Cleanup(func() { _ = replica.Wait() })
				return replica
			}
			expectExit := func(replica *exec.Cmd, code int) {
				t.Helper()
				if err := replica.Wait(); replica.ProcessState.ExitCode() != code {
					t.Fatalf("%v ended with %v, not with code %d", replica.Args, err, code)
				}
			}

			replicas := []*exec.Cmd{start(0), start(1), start(2)}
			run("init", "--new-ledger", cluster.Name)
			run("account", "open", "alice", "--currency", "EUR")
			expectExit(start(1), 1) // its ports are taken
			must(replicas[0].Process.Signal(syscall.SIGTERM))
			expectExit(replicas[0], 0)
			run("account", "open", "bob", "--currency", "EUR")
			must(replicas[1].Process.Signal(syscall.SIGQUIT)) // the runtime reports this as it does a panic
			expectExit(replicas[1], 2)
		})
	}
}
