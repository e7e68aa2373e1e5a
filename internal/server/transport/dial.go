package transport

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"time"
)

const (
	// A refused TCP connection costs almost nothing, so we retry often. A refused handshake costs
	// signatures, and keeps failing until an operator acts, so we retry slowly.
	firstBackOff       = 2 * time.Millisecond
	maxBackOff         = 40 * time.Millisecond
	configErrorBackOff = time.Second

	// The kernel resends a lost SYN after one second and then backs off, so a new attempt notices
	// a restored network sooner than a long one does. But a DNS resolver may need several seconds
	// to give up on its first server. So the attempt after a DNS timeout gets resolveTimeout.
	dialTimeout    = 2 * time.Second
	resolveTimeout = 15 * time.Second
)

// keepDialled keeps one connection to a peer open, and redials with exponential backoff, until
// the transport closes.
func (t *Transport) keepDialled(p *peer, class trafficClass) {
	var addresses rotation
	var address string
	note := func(level slog.Level, message string, args ...any) {
		if t.ctx.Err() == nil {
			t.log.print(level, message, int(p.slot), append(args, "peer", p.slot, "address", address)...)
		}
	}
	// A peer's connections usually fail together, so only the protocol connection logs above
	// debug level.
	levels := struct{ up, down slog.Level }{slog.LevelDebug, slog.LevelDebug}
	if class == protocolClass {
		levels.up, levels.down = slog.LevelInfo, slog.LevelWarn
	}

	backOff, timeout, failing := time.Duration(0), dialTimeout, false
	for t.sleep(backOff, p.redial[class]) {
		backOff = min(max(2*backOff, firstBackOff), maxBackOff)
		address = addresses.choose(p.addresses.get(), p.found[class].Swap(nil))
		if address == "" {
			backOff = math.MaxInt64 / 4 // until SetAddresses
			continue
		}
		c, err := t.dial(p, address, class, timeout)
		timeout = dialTimeout
		if err == nil {
			note(levels.up, "connected to a peer", "class", class)
			began := time.Now()
			p.dialled[class].Store(c)
			p.closeIfMisplaced(c) // the addresses may have changed during the dial
			err = t.serve(p, c)
			addresses.lost()
			p.dialled[class].Store(nil)
			note(levels.down, "lost the connection to a peer", "class", class, "error", err)
			failing = false
			if time.Since(began) > maxBackOff {
				backOff = 0
			}
			continue
		}
		addresses.failed()
		if class == protocolClass {
			t.countConnections(p, 0)
		}
		if dns, ok := errors.AsType[*net.DNSError](err); ok {
			backOff = configErrorBackOff / 4
			if dns.IsTimeout {
				timeout = resolveTimeout
			}
		}
		if errors.As(err, new(configError)) {
			backOff = configErrorBackOff
			note(slog.LevelError, "cannot connect to a peer", "error", err)
		} else if !failing {
			failing = true
			note(levels.down, "cannot reach a peer; will keep trying", "class", class, "error", err)
		}
	}
}

func (t *Transport) openSocket(ctx context.Context, address string) (net.Conn, error) {
	if t.config.Dial != nil {
		return t.config.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (t *Transport) dial(p *peer, address string, class trafficClass, timeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	raw, err := t.openSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := newSocket(raw)
	c, err := t.dialHandshake(socket, p.slot, class)
	if err != nil {
		socket.close(err)
		return nil, err
	}
	t.unauthenticated.Remember(raw.RemoteAddr()) // the peer will most likely dial us from the same address
	if class == bulkClass {
		socket.pacer = pacer{rate: &p.bulkRate, sleep: t.config.sleep}
	}
	c.address = address
	return c, nil
}
