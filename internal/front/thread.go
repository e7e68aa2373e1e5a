package front

import (
	"context"
	"net"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

// A relayThread implements [client.RelayThread].
type relayThread struct{ *reactor.Thread }

func (relayThread) Serve(socket net.Conn, reader func()) { reactor.Serve(socket, reader) }

type dialFunc = func(ctx context.Context, address string) (net.Conn, error)

// dialer returns a function that hands each new socket to the thread. dial may be nil, for TCP.
func (t relayThread) dialer(dial dialFunc) dialFunc {
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		adopted, err := t.AdoptUrgent(conn)
		if err != nil {
			conn.Close()
		}
		return adopted, err
	}
}
