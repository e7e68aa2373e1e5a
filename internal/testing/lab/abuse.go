//go:build linux

package lab

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/abuse"
)

const (
	// abuserName names the read certificate that the abusive clients hold. The load uses another
	// certificate.
	abuserName = "abuser"
	// abusePause is how long an abuser waits before it reconnects.
	abusePause = time.Second
)

// issueAbuser makes the abusers' certificate.
func (d *stepRun) issueAbuser() error {
	if d.Count <= 0 || d.For.Duration <= 0 {
		return errors.New(`say how many connections and for how long, such as count = 1500, for = "20s"`)
	}
	return pki.IssueClient(d.workspace.path("certs"), abuserName, pki.RoleRead)
}

// abuse keeps Count misbehaving connections open to each of a member's ports, for the time For. It
// returns at once, so that later steps can add other faults.
func (d *stepRun) abuse(m *member) error {
	if !m.running() {
		return errNotRunning
	}
	abuser, err := spawn(d.logPath("abuse"), d.options.Self, "abuse")
	if err != nil {
		return err
	}
	request := AbuseRequest{
		Addresses: []string{m.listen.Client, m.listen.Peer}, Certs: d.workspace.path("certs"),
		Connections: d.Count, Duration: d.For.Duration,
	}
	d.abusers.Go(func() {
		defer context.AfterFunc(d.ctx, abuser.kill)()
		defer abuser.kill()
		var opened int64
		err := abuser.control.Call("Abuse.Run", request, &opened)
		d.locked(func() {
			d.report.AbusiveConnections += opened
			if err != nil {
				d.fail("the abuser of %s stopped: %v", slotWord(m.slot), err)
			}
		})
	})
	return nil
}

// ServeAbuse is the process that abuses one replica. It gets one processor, so that it
// delays neither the lab's steps nor, on a shared machine, the replicas.
func ServeAbuse() error {
	runtime.GOMAXPROCS(1)
	return serveControl(map[string]any{"Abuse": abuseService{}})
}

// An AbuseRequest says which ports to attack. It is exported only because net/rpc requires that.
type AbuseRequest struct {
	Addresses   []string
	Certs       string // the directory of the abuser's certificate
	Connections int    // to each address
	Duration    time.Duration
}

type abuseService struct{}

// Run divides the connections among all the attacks, and among three ways to connect: plain text,
// TLS without a certificate, and TLS with a read certificate. Half of the connections come from the
// same address as the real clients and peers. Each of the others has its own address.
func (abuseService) Run(request AbuseRequest, opened *int64) error {
	reader, err := client.LoadTLS(request.Certs, abuserName)
	if err != nil {
		return err
	}
	ways := []*tls.Config{nil, {InsecureSkipVerify: true}, reader}
	ctx, cancel := context.WithTimeout(context.Background(), request.Duration)
	defer cancel()
	var connections sync.WaitGroup
	var total atomic.Int64
	for i := range request.Connections {
		attack, round := abuse.Attacks[i%len(abuse.Attacks)], i/len(abuse.Attacks)
		for _, address := range request.Addresses {
			target := abuse.Target{Address: address, TLS: ways[round%len(ways)]}
			if round%2 == 1 {
				target.From = net.IPv4(127, 255, byte(i>>8), byte(i))
			}
			connections.Go(func() { total.Add(int64(attack.Sustain(ctx, target, abusePause))) })
		}
	}
	connections.Wait()
	*opened = total.Load()
	return nil
}
