package main

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// This file has the callers that have no right to write. Each of their writes must fail, and commit nothing.

// revocationDelay is how long a revoked certificate may go on working. The runbook says "within seconds".
const revocationDelay = 3 * time.Second

// intruders returns callers at each address: with the role `read`, with a certificate that another authority
// made for a cluster of the same name, with no certificate, and with no TLS.
func (c *cluster) intruders(addresses []string) (callers [][]endpoint) {
	foreignConfig := filepath.Join(c.root, "foreign", "cluster.toml")
	must(errors.Join(os.Mkdir(filepath.Dir(foreignConfig), 0o700), os.WriteFile(foreignConfig, c.describe(c.all()), 0o600)))
	run(*binaryPath, "certs", "--config", foreignConfig)
	reader, err := credentialsOf(c.certs(), "read")
	must(err)
	other, err := credentialsOf(filepath.Join(c.root, "foreign", "certs"), "admin")
	must(err)
	anonymous, foreigner := &tls.Config{RootCAs: reader.RootCAs}, &tls.Config{RootCAs: reader.RootCAs}
	foreigner.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &other.Certificates[0], nil }
	for _, config := range []*tls.Config{reader, foreigner, anonymous, nil} {
		callers = append(callers, lazyEndpoints(addresses, config))
	}
	return callers
}

// leak makes a certificate, uses it at every replica and revokes it. It returns the callers, whose connections are still open.
func (c *cluster) leak(addresses []string) []endpoint {
	run(c.binary(0), "certs", "--config", c.config(), "client", "leaked", "--role", "write")
	config, err := credentialsOf(c.certs(), "leaked")
	must(err)
	leaked, worked := lazyEndpoints(addresses, config), false
	for _, at := range c.all() {
		for _, via := range intrusions {
			worked = c.attemptAt(leaked[at], single(balance, Op{ID: c.account(0, 0, 0)}), via, at)[0].Answer == answered || worked
		}
	}
	if !worked {
		must(errors.New("the certificate `leaked` did not work even before it was revoked"))
	}
	run(c.binary(0), "certs", "--config", c.config(), "revoke", "leaked")
	return leaked
}

var intrusions = []string{viaGRPC, viaWeb, viaJSON, viaUpgrade}

// intrude keeps trying to write, also at replicas that have been wiped since a revocation.
func (l *load) intrude(kind string, delay time.Duration, callers ...[]endpoint) {
	for sleep(l.ctx, delay); l.ctx.Err() == nil; sleep(l.ctx, 2*pause) {
		r, at := single(kind, transferOf(l.run+"in.0", l.run+"in.1", 1)), l.anywhere()
		r.patience = patience / 5
		l.attemptAt(pick(callers...)[at], r, pick(intrusions...), at)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
