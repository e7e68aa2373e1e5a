package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// The handshake has two steps. First, TLS proves each end's cluster, role and slot. Then the
// dialler sends a hello, and the listener answers with a protocol version or with its reason for
// refusing. So a configuration error appears in the logs of both ends. The format of these two
// messages must never change.
//
//	hello   "LLog", oldest version, newest version, traffic class, slot dialled
//	answer  the version to speak, or 0; the length of a reason; the reason; after a removal, a trailer
const (
	// These are versions of the framing. A new field or message needs none: see wire.Codec. A release
	// that changes the framing raises the newest version, and keeps speaking the one before on each
	// connection that agreed on it. Versions 1 to 5 were never released.
	oldestVersion = 6
	newestVersion = 6

	helloMagic       = "LLog"
	helloBytes       = len(helloMagic) + 4
	maxReasonBytes   = 255
	handshakeTimeout = 10 * time.Second
)

// A hello is the dialler's first message.
type hello struct {
	oldest, newest uint8 // the range of protocol versions that the dialler speaks
	class          trafficClass
	to             vsr.Slot // the slot that the dialler expects to reach
}

func (h hello) encode() []byte {
	return append([]byte(helloMagic), h.oldest, h.newest, byte(h.class), byte(h.to))
}

func decodeHello(b [helloBytes]byte) (h hello, ok bool) {
	magic, f := b[:len(helloMagic)], b[len(helloMagic):]
	return hello{oldest: f[0], newest: f[1], class: trafficClass(f[2]), to: vsr.Slot(f[3])}, string(magic) == helloMagic
}

// A configError is a handshake failure that lasts until an operator acts, unlike an outage.
type configError struct {
	error
	subject int // whom the error is about, for the log: a slot, or one of the constants below
}

// Subjects of log lines, other than slots. Lines are rate-limited for each subject separately, so
// that noise about one subject cannot hide an error about another.
const (
	aboutNobody = -1 - iota
	aboutClient
	aboutCertificate
)

// diagnose returns a [configError] if a handshake failed because of the configuration. Otherwise
// it returns the underlying cause.
func diagnose(socket *socket, err error) error {
	op, _ := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, pki.ErrUntrusted), errors.Is(err, preauth.ErrTooLarge):
		return configError{err, aboutCertificate}
	case op != nil && op.Op == "remote error":
		return configError{fmt.Errorf("the other end refused us (%w); check that it is of this cluster, has the same ca.crt, and has not revoked our certificate", err), aboutCertificate}
	case strings.HasPrefix(err.Error(), "tls: "):
		return configError{fmt.Errorf("the other end does not speak TLS 1.3 with a certificate (%w); check that a client port and a peer port are not mixed up", err), aboutNobody}
	}
	return socket.cause(err)
}

// limitHandshake closes the socket unless done is called within handshakeTimeout.
func (t *Transport) limitHandshake(socket *socket) (done func()) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	stop := context.AfterFunc(ctx, func() { socket.close(ctx.Err()) })
	return func() { stop(); cancel() }
}

// dialHandshake is the dialler's side of the handshake.
func (t *Transport) dialHandshake(socket *socket, to vsr.Slot, class trafficClass) (*connection, error) {
	defer t.limitHandshake(socket)()
	secure := tls.Client(socket, t.client)
	h := hello{oldest: oldestVersion, newest: newestVersion, class: class, to: to}
	if _, err := secure.Write(h.encode()); err != nil {
		return nil, diagnose(socket, err)
	}
	version, reason, err := readAnswer(secure)
	if err != nil {
		return nil, diagnose(socket, err)
	}
	// Check the listener's slot by its certificate, and don't rely on its answer.
	id, err := pki.Identify(secure.ConnectionState().PeerCertificates[0])
	switch {
	case err != nil:
	case id.Slot != int(to):
		err = fmt.Errorf("slot %d's address is answered by %v; check the peer addresses in the cluster file", to, id)
	case version == 0:
		t.reportRemoval(to, reason, secure)
		err = fmt.Errorf("it refused us: %s", reason)
	case version < oldestVersion || version > newestVersion:
		err = errors.New("it gave an answer that no replica would; check that this is its peer port, not its client port")
	default:
		return t.newConnection(socket, secure, to, class, version), nil
	}
	return nil, configError{err, int(to)}
}

func readAnswer(r io.Reader) (version uint8, reason string, err error) {
	var b [2 + maxReasonBytes]byte
	if _, err := io.ReadFull(r, b[:2]); err != nil || b[0] != 0 {
		return b[0], "", err
	}
	n, err := io.ReadFull(r, b[2:2+int(b[1])])
	return 0, string(b[2 : 2+n]), err
}

// acceptHandshake is the listener's side of the handshake.
func (t *Transport) acceptHandshake(socket *socket) (*connection, error) {
	defer t.limitHandshake(socket)()
	secure := tls.Server(socket, t.server)
	var b [helloBytes]byte
	if _, err := io.ReadFull(secure, b[:]); err != nil {
		return nil, diagnose(socket, err)
	}
	cert := secure.ConnectionState().PeerCertificates[0]
	id, err := pki.Identify(cert)
	if err != nil {
		return nil, configError{err, aboutCertificate}
	}
	h, err := t.checkHello(id, b)
	var trailer []byte
	if revoked := t.config.Credentials.CheckRevocation(cert); revoked != nil && id.Role == pki.RoleReplica {
		trailer, err = t.explainRevocation(vsr.Slot(id.Slot), revoked)
	}
	if err != nil {
		reason := err.Error()[:min(len(err.Error()), maxReasonBytes)]
		_, _ = secure.Write(slices.Concat([]byte{0, byte(len(reason))}, []byte(reason), trailer))
		if id.Role != pki.RoleReplica {
			return nil, configError{err, aboutClient}
		}
		return nil, configError{err, id.Slot}
	}
	version := min(h.newest, newestVersion)
	if _, err := secure.Write([]byte{version, 0}); err != nil {
		return nil, err
	}
	return t.newConnection(socket, secure, vsr.Slot(id.Slot), h.class, version), nil
}

// checkHello decides whether the holder of a certificate of this cluster may send frames. Its
// errors are logged at both ends, so they name each side by its slot.
func (t *Transport) checkHello(id pki.Identity, b [helloBytes]byte) (hello, error) {
	self := t.config.Self
	h, ok := decodeHello(b)
	switch {
	case id.Role != pki.RoleReplica:
		return h, fmt.Errorf("%v is not a replica; clients must use the client port", id)
	case !ok:
		return h, fmt.Errorf("slot %d did not say hello; only replicas may use the peer port", id.Slot)
	case max(h.oldest, oldestVersion) > min(h.newest, newestVersion) || h.class > stripeClass:
		return h, fmt.Errorf("slot %d speaks protocol versions %d to %d, and slot %d speaks %d to %d; upgrade one release at a time",
			id.Slot, h.oldest, h.newest, self, oldestVersion, newestVersion)
	case id.Slot >= vsr.MaxSlots:
		return h, fmt.Errorf("there is no slot %d", id.Slot)
	case h.to != self || id.Slot == int(self):
		return h, fmt.Errorf("slot %d dialled slot %d and reached slot %d; check the peer addresses in the cluster file", id.Slot, h.to, self)
	}
	return h, nil
}
