package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/preauth"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// TLS proves each end's cluster, role and slot. Then the dialler says hello, and
// the listener answers with a version or with its reason for refusing, so that a
// mistake shows in the logs of both. These two messages never change shape.
//
//	hello   "LLog", oldest version, newest version, lane, slot dialled, cluster size
//	answer  the version to speak, or 0; the length of a reason; the reason
const (
	// A release that changes what frames mean raises the newest version, and keeps
	// speaking the one before, so that it can be rolled in one replica at a time.
	// Versions 1 to 4 were never released.
	oldestVersion = 5
	newestVersion = 5

	helloMagic       = "LLog"
	helloBytes       = len(helloMagic) + 5
	maxReasonBytes   = 255
	handshakeTimeout = 10 * time.Second
)

type hello struct {
	oldest, newest uint8
	lane           lane
	to             vsr.Slot
	size           uint8
}

func (h hello) encode() []byte {
	return append([]byte(helloMagic), h.oldest, h.newest, byte(h.lane), byte(h.to), h.size)
}

func decodeHello(b [helloBytes]byte) (h hello, ok bool) {
	magic, f := b[:len(helloMagic)], b[len(helloMagic):]
	return hello{oldest: f[0], newest: f[1], lane: lane(f[2]), to: vsr.Slot(f[3]), size: f[4]}, string(magic) == helloMagic
}

// A mistake is a failure that takes an operator to mend, unlike an outage.
type mistake struct {
	error
	subject int // a slot, or one of these
}

// Log lines are throttled by subject, so that noise can't hide a real complaint.
const (
	nobody = -1 - iota
	aClient
	aCertificate
)

// diagnose picks the mistakes out from among the ways that a handshake fails.
func diagnose(socket *socket, err error) error {
	op, _ := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, pki.ErrUntrusted), errors.Is(err, preauth.ErrTooLarge):
		return mistake{err, aCertificate}
	case op != nil && op.Op == "remote error":
		return mistake{fmt.Errorf("the other end refused us (%w); check that it is of this cluster, has the same ca.crt, and has not revoked our certificate", err), aCertificate}
	case strings.HasPrefix(err.Error(), "tls: "):
		return mistake{fmt.Errorf("the other end does not speak TLS 1.3 with a certificate (%w); check that a client port and a peer port are not mixed up", err), nobody}
	}
	return socket.cause(err)
}

// limitHandshake closes a socket if the result is not called in time.
func (t *Transport) limitHandshake(socket *socket) (done func()) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	stop := context.AfterFunc(ctx, func() { socket.close(ctx.Err()) })
	return func() { stop(); cancel() }
}

// greet is the dialler's half.
func (t *Transport) greet(socket *socket, to vsr.Slot, lane lane) (*tls.Conn, error) {
	defer t.limitHandshake(socket)()
	secure := tls.Client(socket, t.client)
	h := hello{oldest: oldestVersion, newest: newestVersion, lane: lane, to: to, size: uint8(len(t.peers))}
	if _, err := secure.Write(h.encode()); err != nil {
		return nil, diagnose(socket, err)
	}
	version, reason, err := readAnswer(secure)
	if err != nil {
		return nil, diagnose(socket, err)
	}
	// Don't take its word that it is the slot that we dialled.
	id, err := pki.Identify(secure.ConnectionState().PeerCertificates[0])
	switch {
	case err != nil:
	case id.Slot != int(to):
		err = fmt.Errorf("slot %d's address is answered by %v; check the peer addresses in the cluster file", to, id)
	case version == 0:
		err = fmt.Errorf("it refused us: %s", reason)
	case version < oldestVersion || version > newestVersion:
		err = errors.New("it gave an answer that no replica would; check that this is its peer port, not its client port")
	default:
		return secure, nil
	}
	return nil, mistake{err, int(to)}
}

func readAnswer(r io.Reader) (version uint8, reason string, err error) {
	var b [2 + maxReasonBytes]byte
	if _, err := io.ReadFull(r, b[:2]); err != nil || b[0] != 0 {
		return b[0], "", err
	}
	n, err := io.ReadFull(r, b[2:2+int(b[1])])
	return 0, string(b[2 : 2+n]), err
}

// welcome is the listener's half.
func (t *Transport) welcome(socket *socket) (*connection, error) {
	defer t.limitHandshake(socket)()
	secure := tls.Server(socket, t.server)
	var b [helloBytes]byte
	if _, err := io.ReadFull(secure, b[:]); err != nil {
		return nil, diagnose(socket, err)
	}
	id, err := pki.Identify(secure.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, mistake{err, aCertificate}
	}
	h, err := t.admit(id, b)
	if err != nil {
		reason := err.Error()[:min(len(err.Error()), maxReasonBytes)]
		_, _ = secure.Write(append([]byte{0, byte(len(reason))}, reason...))
		if id.Role != pki.RoleReplica {
			return nil, mistake{err, aClient}
		}
		return nil, mistake{err, id.Slot}
	}
	if _, err := secure.Write([]byte{min(h.newest, newestVersion), 0}); err != nil {
		return nil, err
	}
	return t.newConnection(socket, secure, vsr.Slot(id.Slot), h.lane), nil
}

// admit decides whether the holder of a certificate of this cluster may send
// frames. Its reasons are worded to make sense at either end.
func (t *Transport) admit(id pki.Identity, b [helloBytes]byte) (hello, error) {
	self := t.config.Self
	h, ok := decodeHello(b)
	switch {
	case id.Role != pki.RoleReplica:
		return h, fmt.Errorf("%v is not a replica; clients must use the client port", id)
	case !ok:
		return h, fmt.Errorf("slot %d did not say hello; only replicas may use the peer port", id.Slot)
	case max(h.oldest, oldestVersion) > min(h.newest, newestVersion) || h.lane >= lanes:
		return h, fmt.Errorf("slot %d speaks protocol versions %d to %d, and slot %d speaks %d to %d; upgrade one release at a time",
			id.Slot, h.oldest, h.newest, self, oldestVersion, newestVersion)
	case int(h.size) != len(t.peers) || id.Slot >= len(t.peers):
		return h, fmt.Errorf("slot %d has %d replicas in its cluster file, and slot %d has %d; give them the same file", id.Slot, h.size, self, len(t.peers))
	case h.to != self || id.Slot == int(self):
		return h, fmt.Errorf("slot %d dialled slot %d and reached slot %d; check the peer addresses in the cluster file", id.Slot, h.to, self)
	}
	return h, nil
}
