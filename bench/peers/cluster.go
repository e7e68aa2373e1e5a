package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
)

const replicas = 5

// A cluster is five processes on loopback, with fresh data.
type cluster struct {
	system
	bin, dir     string
	peer, client []string // addresses, by replica
	processes    [replicas]*exec.Cmd
}

func withCluster(ctx context.Context, e entrant, bin string, trial func(context.Context, *cluster) error) error {
	addresses, err := loopback.Reserve(0, 2*replicas)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(*scratch, "peers-"+e.name+"-")
	if err != nil {
		return err
	}
	c := &cluster{system: e.system, bin: bin, dir: dir, peer: addresses[:replicas], client: addresses[replicas:]}
	if err = e.launch(c); err == nil {
		err = c.retry(ctx, func(ctx context.Context, conn connection) error { return conn.prepare(ctx) })
	}
	if err == nil {
		err = trial(ctx, c)
	}
	for replica := range replicas {
		c.kill(replica)
		_ = os.RemoveAll(c.data(replica))
	}
	syscall.Sync() // so that the next system doesn't pay for these writes
	if err != nil {
		return fmt.Errorf("%w (the logs are in %s)", err, dir)
	}
	return os.RemoveAll(dir)
}

func (c *cluster) data(replica int) string { return filepath.Join(c.dir, fmt.Sprint("data-", replica)) }

func (c *cluster) start(replica int, program string, args ...string) error {
	output, err := os.Create(filepath.Join(c.dir, fmt.Sprint("log-", replica)))
	if err != nil {
		return err
	}
	defer output.Close()
	process := exec.Command(filepath.Join(c.bin, program), args...)
	process.Stdout, process.Stderr = output, output
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return fmt.Errorf("%w; run bench/peers/build first", err)
	}
	c.processes[replica] = process
	return nil
}

func (c *cluster) kill(replica int) {
	if process := c.processes[replica]; process != nil {
		_ = process.Process.Kill()
		_ = process.Wait()
		c.processes[replica] = nil
	}
}

// running lists the replicas that have not been killed, but for these.
func (c *cluster) running(except ...int) (list []int) {
	for replica, process := range c.processes {
		if process != nil && !slices.Contains(except, replica) {
			list = append(list, replica)
		}
	}
	return list
}

// retry repeats a call on a new connection until it works.
func (c *cluster) retry(ctx context.Context, call func(context.Context, connection) error) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for {
		conn, err := c.dial(c, c.running()[0])
		if err == nil {
			err = call(ctx, conn)
			conn.close()
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (c *cluster) leader(ctx context.Context) (leader int, err error) {
	err = c.retry(ctx, func(ctx context.Context, conn connection) error {
		if leader, err = conn.leader(ctx); err == nil && !slices.Contains(c.running(), leader) {
			return errors.New("no running replica leads")
		}
		return err
	})
	return leader, err
}

// A pool is the connections that carry a load.
type pool []connection

const poolSize = 10

// connect spreads a pool over these replicas, and proves each connection with a transfer.
func (c *cluster) connect(ctx context.Context, to []int) (p pool, err error) {
	for deadline := time.Now().Add(30 * time.Second); len(p) < poolSize; {
		conn, err := c.dial(c, to[len(p)%len(to)])
		if err == nil {
			if err = submitWithin(ctx, time.Second, conn, makeTransfers(nil, 1)); err == nil {
				p = append(p, conn)
				continue
			}
			conn.close()
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			p.close()
			return nil, err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return p, nil
}

func (p pool) close() {
	for _, conn := range p {
		conn.close()
	}
}

func listening(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}
