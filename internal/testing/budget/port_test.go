package budget

import (
	"context"
	"net"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// connect gives each replica an API server, and returns a client of each. They speak TLS over pipes.
func (c *cluster) connect() (clients []*client.Client) {
	dir := c.t.TempDir()
	hosts := make([]pki.Host, len(c.machines))
	for slot := range hosts {
		hosts[slot].Names = []string{"replica"}
	}
	c.must(pki.Generate(dir, "budget", hosts))
	clientTLS, err := client.LoadTLS(dir, string(pki.RoleWrite))
	c.must(err)
	for _, m := range c.machines {
		credentials, err := pki.Load(dir, pki.ReplicaName(int(m.slot)))
		c.must(err)
		port := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
		server := api.New(api.Options{Backend: backend{m: m, status: new(m.replica.Status()), log: m.replica.Protocol().Self().Log}, Credentials: credentials})
		go server.Serve(port) //nolint:errcheck // the calls would fail
		caller, err := client.New(client.Options{Addresses: []string{"replica:1"}, FixedAddresses: true, InOrder: true, TLS: clientTLS, Dial: port.dial})
		c.must(err)
		c.t.Cleanup(func() {
			caller.Close()
			server.Close(context.Background())
		})
		clients = append(clients, caller)
	}
	return clients
}

// A backend stands in for package node, as far as the workloads need. Any other method panics.
type backend struct {
	api.Backend
	m      *machine
	status *status.Replica
	log    vsr.LogID
}

func (b backend) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	b.m.after(0, func() { b.m.replica.Submit(b.m.replica.Prepare(w), done) })
}

func (b backend) Read(q replica.Query, done func(replica.Answer, error)) {
	b.m.after(0, func() { b.m.replica.Read(q, done) })
}

func (b backend) Position() ledger.Position        { return b.m.replica.Store().Last() }
func (b backend) Latest() (ledger.Position, int64) { return b.m.replica.Store().Latest() }
func (b backend) ConfirmedPosition() ledger.Position {
	return b.m.replica.History().ConfirmedPosition()
}
func (b backend) Forgets(at ledger.Position) bool { return b.m.replica.Forgets(at) }
func (b backend) HasArchive() bool                { return false }
func (b backend) Status() status.Replica          { return *b.status }
func (b backend) LogID() vsr.LogID                { return b.log }

func (b backend) TimeAt(at ledger.Position) (int64, error) {
	records, err := b.m.replica.Store().RecordsThrough(at, at, 0)
	if len(records) == 0 {
		return 0, err
	}
	return records[0].Time, nil
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
