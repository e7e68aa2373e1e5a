package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// ledgerlog runs with every default but plain text for clients, through its command line and public client.
type ledgerlog struct{}

func (ledgerlog) launch(c *cluster) error {
	config := []byte("cluster = \"peers\"\ncerts = \"certs\"\nclients.plaintext = \"loopback\"\n")
	for replica := range replicas {
		config = fmt.Appendf(config, "[[replica]]\npeer = %q\nclient = %q\n", c.peer[replica], c.client[replica])
	}
	path := filepath.Join(c.dir, "cluster.toml")
	if err := os.WriteFile(path, config, 0o600); err != nil {
		return err
	}
	run := func(args ...string) error {
		if output, err := exec.Command(filepath.Join(c.bin, "ledgerlog"), append(args, "--config", path)...).CombinedOutput(); err != nil {
			return fmt.Errorf("ledgerlog %s: %w: %s", args[0], err, output)
		}
		return nil
	}
	if err := run("certs", "create"); err != nil {
		return err
	}
	for replica := range replicas {
		if err := c.start(replica, "ledgerlog", "start", "--config", path, "--slot", fmt.Sprint(replica), "--dir", c.data(replica)); err != nil {
			return err
		}
	}
	return run("init")
}

type ledgerlogConnection struct{ *client.Client }

func (ledgerlog) dial(c *cluster, replica int) (connection, error) {
	conn, err := client.New(client.Options{Addresses: c.client[replica : replica+1]})
	return ledgerlogConnection{conn}, err
}

func (c ledgerlogConnection) close() { _ = c.Close() }

func (c ledgerlogConnection) prepare(ctx context.Context) error {
	ops := make([]client.Op, 5000)
	for first := 0; first < accounts; first += len(ops) {
		for i := range ops {
			ops[i] = client.Op{Kind: client.KindOpenAccount, ID: accountID(uint32(first + i)), Currency: client.Currency{'E', 'U', 'R'}, Overdraft: client.Unlimited}
		}
		if err := c.submit(ctx, ops); err != nil {
			return err
		}
	}
	return nil
}

func (c ledgerlogConnection) submit(ctx context.Context, ops []client.Op) error {
	receipts, err := c.Submit(ctx, ops)
	for _, receipt := range receipts {
		if receipt.Outcome != client.Applied {
			return fmt.Errorf("a transfer's outcome was %v", receipt.Outcome)
		}
	}
	return err
}

func (c ledgerlogConnection) leader(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	report := c.Status(ctx)[0]
	if report.Err != nil {
		return 0, report.Err
	}
	if report.Status.Primary < 0 {
		return 0, errors.New("no primary")
	}
	return report.Status.Primary, nil
}

func (c ledgerlogConnection) stored(ctx context.Context) (int64, error) {
	_, position, err := c.Balance(ctx, accountID(0))
	return int64(position) - accounts, err
}
