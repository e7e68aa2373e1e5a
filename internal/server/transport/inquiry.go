package transport

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

var errNoAddress = errors.New("the peer has no address")

// Inquire makes one TLS handshake with a peer, and sends nothing. From the handshake the credentials learn
// the peer's present certificate and revocation list, which an open connection does not show.
func (t *Transport) Inquire(ctx context.Context, slot vsr.Slot) error {
	p, err := t.peer(slot), errNoAddress
	if p == nil {
		return err
	}
	addresses := p.addresses.get()
	if c := p.dialled[protocolClass].Load(); c != nil {
		addresses = []string{c.address}
	}
	for _, address := range addresses {
		if err = t.inquireAt(ctx, address); err == nil {
			break
		}
	}
	return err
}

func (t *Transport) inquireAt(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	raw, err := t.openSocket(ctx, address)
	if err != nil {
		return err
	}
	defer raw.Close()
	return tls.Client(raw, t.client).HandshakeContext(ctx)
}
