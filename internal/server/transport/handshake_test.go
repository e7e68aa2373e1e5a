package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func TestConfigErrorsAreExplainedAtBothEnds(t *testing.T) {
	for name, test := range map[string]struct {
		slot              vsr.Slot // of the replica at "b", which slot 0 dials as slot 1
		edit              func(n *network, c *Config)
		dialler, listener string
	}{
		"cluster": {1, func(n *network, c *Config) {
			c.Credentials = load(n.t, generate(n.t, "other"), pki.ReplicaName(1))
		}, `replica 1 of cluster \"other\" was not signed`, "the other end refused us"},
		"slot": {2, func(*network, *Config) {}, "slot 1's address is answered by replica 2", "slot 0 dialled slot 1 and reached slot 2"},
		"twin": {0, func(*network, *Config) {}, "slot 1's address is answered by replica 0", "slot 0 dialled slot 1 and reached slot 0"},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				a := n.start(0, func(c *Config) { c.Addresses = []string{"a", "b", "nowhere"} })
				b := n.start(test.slot, func(c *Config) {
					c.Addresses, c.Listener = make([]string, 3), n.listen("b")
					test.edit(n, c)
				})
				pass(25 * time.Second)
				a.Send(1, []byte("secret"))
				if a.complaints(test.dialler) != 3 || b.complaints(test.listener) != 3 || b.heard() != "" {
					t.Fatalf("want one line each in ten seconds, and no frame:\n%s\n%s", &a.logged, &b.logged)
				}
			})
		})
	}
}

// intrude dials "a" by hand, sends these bytes over TLS, and returns the answer.
func (n *network) intrude(name string, data []byte) (version uint8, reason string) {
	raw, err := n.dial(n.t.Context(), "a")
	check(n.t, err)
	defer raw.Close()
	secure := tls.Client(raw, load(n.t, n.certs, name).ClientConfig())
	_, _ = secure.Write(data)
	version, reason, err = readAnswer(secure)
	check(n.t, err)
	return version, reason
}

func TestHello(t *testing.T) {
	speaks := func(oldest, newest uint8) []byte { return hello{oldest: oldest, newest: newest}.encode() }
	good := hello{oldest: oldestVersion, newest: newestVersion}
	unknownClass := good
	unknownClass.class = stripeClass + 1
	for name, test := range map[string]struct {
		holder string
		hello  []byte
		reason string
	}{
		"a replica":            {"replica-1", good.encode(), ""},
		"the previous release": {"replica-1", speaks(oldestVersion-1, oldestVersion), ""},
		"the next release":     {"replica-1", speaks(newestVersion, newestVersion+1), ""},
		"a far release":        {"replica-1", speaks(newestVersion+1, newestVersion+2), fmt.Sprintf("slot 1 speaks protocol versions %d to %d", newestVersion+1, newestVersion+2)},
		"an unknown class":     {"replica-1", unknownClass.encode(), "speaks protocol versions"},
		"HTTP":                 {"replica-1", []byte("GET / HTTP/1.1\r\n"), "did not say hello"},
		"a reader":             {"read", good.encode(), "is not a replica"},
		"a writer":             {"write", good.encode(), "is not a replica"},
		"an admin":             {"admin", good.encode(), "is not a replica"},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				a := n.start(0)
				version, reason := n.intrude(test.holder, append(test.hello, 4, 0, 0, 0, 'v', 'o', 't', 'e'))
				heard := a.heard()
				want := uint8(newestVersion)
				if name == "the previous release" {
					want = oldestVersion
				}
				if test.reason == "" && (version != want || heard != "1:vote") ||
					test.reason != "" && (version != 0 || heard != "" || !strings.Contains(reason, test.reason) || a.complaints(test.reason) != 1) {
					t.Fatalf("answered %d, %q; heard %q; logged:\n%s", version, reason, heard, &a.logged)
				}
			})
		})
	}
}

func TestWrongOwnCertificate(t *testing.T) {
	dir := generate(t, "test")
	for _, name := range []string{"admin", "replica-1"} {
		_, err := New(Config{Addresses: make([]string, 3), Credentials: load(t, dir, name)})
		expect(t, name+" is refused as slot 0", err != nil && strings.Contains(err.Error(), "give it replica-0.crt"), true)
	}
}

func TestUnauthenticatedConnectionsCannotKeepAPeerOut(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a := n.start(0)
		for i := range 3 * maxUnauthenticated {
			raw, err := n.dial(t.Context(), "a")
			check(t, err)
			go func() { _, _ = io.Copy(io.Discard, raw); _ = raw.Close() }()
			if i%3 == 0 {
				_, _ = raw.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
				continue
			}
			go func() { // the start of a long record, a byte at a time
				for _, err := raw.Write([]byte{22, 3, 1, 60, 0}); err == nil; _, err = raw.Write([]byte{1}) {
					time.Sleep(time.Second)
				}
			}()
		}
		waiting := a.unauthenticated.Open
		pass(time.Millisecond)
		expect(t, "a bounded number of unauthenticated connections", waiting() > 0 && waiting() <= maxUnauthenticated, true)
		b := n.start(1)
		pass(time.Millisecond)
		b.Send(0, []byte("hello"))
		expect(t, "the peer", a.heard(), "1:hello")

		n.intrude("replica-1", binary.LittleEndian.AppendUint32(hello{oldest: oldestVersion, newest: newestVersion}.encode(), MaxFrameBytes+1))
		pass(handshakeTimeout)
		expect(t, "unauthenticated connections left", waiting(), 0)
		expect(t, "lines about noise", a.complaints("does not speak TLS"), 1)
		expect(t, "lines about the huge frame", a.complaints("a frame is larger"), 1)
	})
}

func FuzzHandshake(f *testing.F) {
	f.Add(hello{oldest: oldestVersion, newest: newestVersion}.encode(), uint8(1), true)
	f.Add([]byte{0, 2, 'n', 'o'}, uint8(0), false)
	f.Fuzz(func(t *testing.T, data []byte, slot uint8, replica bool) {
		_, _, _ = readAnswer(bytes.NewReader(data))
		id := pki.Identity{Role: pki.RoleAdmin, Slot: int(slot)}
		if replica {
			id.Role = pki.RoleReplica
		}
		var b [helloBytes]byte
		copy(b[:], data)
		h, err := (&Transport{}).checkHello(id, b)
		if err == nil && (!replica || slot == 0 || slot >= vsr.MaxSlots || h.class >= numClasses || !bytes.Equal(h.encode(), b[:])) {
			t.Fatalf("admitted %v with %+v", id, h)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 0, 0, 0, 'h', 'i', 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		rest := data
		_ = readFrames(bytes.NewReader(data), func(frame []byte) {
			var found bool
			_, rest, found = bytes.Cut(rest, append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...))
			if !found {
				t.Fatalf("the frame %q was never sent", frame)
			}
		})
	})
}

// echoPair connects two replicas by TCP and by host name. Slot 1 replies to each
// frame with its first byte.
func echoPair(t testing.TB) (sender *Transport, echoes <-chan byte) {
	certs, replies := generate(t, "test"), make(chan byte, 1<<16)
	var listeners []net.Listener
	var addresses []string
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, strings.Replace(listener.Addr().String(), "127.0.0.1", "localhost", 1))
	}
	for _, slot := range []vsr.Slot{1, 0} {
		transport, err := New(Config{
			Self: slot, Addresses: addresses, Listener: listeners[slot], Credentials: load(t, certs, pki.ReplicaName(int(slot))),
			Deliver: func(from vsr.Slot, frame []byte, reply func(...[]byte)) {
				if from == 0 {
					reply(frame[:1])
				} else {
					replies <- frame[0]
				}
			},
		})
		check(t, err)
		t.Cleanup(func() { _ = transport.Close() })
		sender = transport
	}
	for poll := time.Tick(time.Millisecond); !sender.Connected(1); {
		<-poll
	}
	return sender, replies
}

func TestRealSockets(t *testing.T) {
	sender, echoes := echoPair(t)
	sender.Send(1, []byte("a"), make([]byte, 1<<20))
	expect(t, "echo", <-echoes, 'a')
	sender.Pace(1, 100e6)
	sender.SendBulk(1, []byte("b"), make([]byte, 1<<20))
	expect(t, "bulk echo", <-echoes, 'b')
}

func TestAPeerOfARemovedAuthorityIsCutOffBothWays(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		// Slot 1 keeps its old files, because the new authority does not vouch for its certificate.
		next := t.TempDir()
		check(t, pki.Generate(next, a.config.Credentials.Identity().Cluster, make([]pki.Host, 3)))
		for _, name := range []string{"ca.crt", "replica-0.crt", "replica-0.key"} {
			check(t, os.Rename(filepath.Join(next, name), filepath.Join(n.certs, name)))
		}
		check(t, a.config.Credentials.Reload())
		pass(time.Second)
		a.Send(1, []byte("secret"))
		b.Send(0, []byte("forgery"))
		pass(time.Second)
		expect(t, "what got through", a.heard()+b.heard(), "")
	})
}

func TestARevokedPeerIsCutOffBothWays(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		latest, err := pki.ReadCertificate(n.certs, pki.ReplicaName(1))
		check(t, err)
		a.config.Credentials.Enforce(pki.Revocations{pki.ReplicaName(1): {Cutoff: pki.CutoffAfter(latest)}}, 1)
		pass(5 * time.Second)
		a.Send(1, []byte("secret"))
		b.Send(0, []byte("forgery"))
		pass(time.Second)
		expect(t, "what got through", a.heard()+b.heard(), "")
		if a.complaints("is revoked") == 0 {
			t.Errorf("it did not say why:\n%s", &a.logged)
		}

		check(t, pki.IssueReplica(n.certs, 1, pki.Host{}))
		pass(5 * time.Second)
		expect(t, "connected with a new certificate", a.Connected(1) && b.Connected(0), true)
	})
}

func TestOnlyARemovedPeerIsToldOfItsRemoval(t *testing.T) {
	requireOnlyARemovedPeerIsTold(t, false)
	requireOnlyARemovedPeerIsTold(t, true)
}

func requireOnlyARemovedPeerIsTold(t *testing.T, serving bool) {
	inNetwork(t, func(t *testing.T, n *network) {
		var removed atomic.Bool
		var told atomic.Pointer[vsr.Removal]
		removal := vsr.Removal{Slot: 1, Log: vsr.LogID{0, 0xfe, 15: 7}, Epoch: 12, Serving: serving}
		removal.Generations = lineage.List(strings.Repeat("g", lineage.MaxListBytes))
		a := n.start(0, func(c *Config) {
			c.RemovalOf = func(vsr.Slot) (vsr.Removal, bool) { return removal, removed.Load() }
		})
		b := n.start(1, func(c *Config) { c.Removed = func(_ vsr.Slot, got vsr.Removal) { told.Store(&got) } })
		latest, err := pki.ReadCertificate(n.certs, pki.ReplicaName(1))
		check(t, err)
		a.config.Credentials.Enforce(pki.Revocations{pki.ReplicaName(1): {Cutoff: pki.CutoffAfter(latest)}}, 1)
		pass(5 * time.Second)
		expect(t, "told of a removal, although it is only revoked", told.Load() != nil, false)

		removed.Store(true)
		pass(5 * time.Second)
		if got := told.Load(); got == nil || *got != removal {
			t.Errorf("the removed peer was told %v, and not %v", got, removal)
		}
		b.Send(0, []byte("forgery"))
		pass(time.Second)
		expect(t, "what got through", a.heard(), "")
	})
}
