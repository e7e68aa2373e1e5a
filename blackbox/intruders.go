package main

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the callers that have no right to write. Each of their writes must fail, and commit nothing.
// A revoked certificate may not read either.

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
	if *withFronts { // at a front, an admin is an intruder too, and so is a writer for whom the front may not speak
		run(*binaryPath, "certs", "--config", c.config(), "client", "unlisted", "--role", "write")
		for _, name := range []string{adminName, "unlisted"} {
			config, err := credentialsOf(c.certs(), name)
			must(err)
			callers = append(callers, slices.Concat(callers[0][:machines], lazyEndpoints(addresses[machines:], config)))
		}
	}
	return callers
}

// leak makes a certificate, uses it at every replica and revokes it. It returns the callers, whose connections are still open.
func (c *cluster) leak(addresses []string) []endpoint {
	run(c.binary(0), "certs", "--config", c.config(), "client", "leaked", "--role", "write")
	config, err := credentialsOf(c.certs(), "leaked")
	must(err)
	leaked, worked := lazyEndpoints(addresses, config), false
	for _, at := range c.entrances() {
		for _, via := range intrusions {
			worked = c.attemptAt(leaked[at], single(balance, Op{ID: c.account(0, 0, 0)}), via, at)[0].Answer == answered || worked
		}
	}
	if !worked {
		must(errors.New("the certificate `leaked` did not work even before it was revoked"))
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var tails sync.WaitGroup
	for _, at := range c.entrances() {
		if stream, err := leaked[at].grpc.Tail(ctx, &pb.TailRequest{From: c.highest.Load(), Understands: understood}); err == nil {
			tails.Go(func() { c.followUntilRevoked(ctx, stream, at) })
		}
	}
	run(c.binary(0), "certs", "--config", c.config(), "revoke", "leaked")
	c.mark(afterRevocation)
	defer time.AfterFunc(promptLimit, cancel).Stop()
	tails.Wait()
	return leaked
}

// afterRevocation names the account that is opened once `certs revoke` has ended.
const afterRevocation = "rev"

// followUntilRevoked requires that a revocation ends a tail which was open before it, and that the tail gets no later write.
func (c *cluster) followUntilRevoked(ctx context.Context, stream pb.LedgerService_TailClient, at int) {
	isLater := func(r *pb.Record) bool { return entryOf(r).Op.ID == c.run+afterRevocation }
	for {
		resp, err := stream.Recv()
		if readsOn := slices.ContainsFunc(resp.GetRecords(), isLater); err != nil || readsOn {
			c.observe("revoked", false, readsOn || ctx.Err() != nil, "a tail at replica %d outlasted the revocation of its certificate: %v", at, err)
			return
		}
	}
}

var intrusions = []string{viaGRPC, viaWeb, viaJSON, viaUpgrade}

// intrude keeps calling, from the moment of a revocation on, and also at replicas that have been wiped since.
func (l *load) intrude(kind string, callers ...[]endpoint) {
	for ; l.ctx.Err() == nil; sleep(l.ctx, 2*pause) {
		requests, at := []request{single(kind, transferOf(l.run+"in.0", l.run+"in.1", 1))}, l.anywhere()
		if kind == revoked {
			read := pick(Call{Kind: balance, Op: Op{ID: l.run + "in.0"}}, Call{Kind: lookup, Op: Op{ID: randomID()}}, Call{Kind: page, From: l.highest.Load()})
			requests = slices.Insert(requests, rand.N(2), request{calls: []Call{read}})
		}
		for _, r := range requests {
			r.patience = patience / 5
			call := l.exchange(pick(callers...)[at], r, pick(intrusions...), at)[0]
			call.Kind = kind
			add(l.Record, &l.Calls, call)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
