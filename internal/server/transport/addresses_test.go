package transport

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

func TestAPeerIsFollowedToItsNewAddress(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, old := n.pair()
		moved := n.start(1, func(c *Config) { c.Addresses = []string{"a", "c"} })
		sendAfter := func(wait time.Duration, text string) {
			pass(wait)
			a.Send(1, []byte(text))
			pass(time.Millisecond)
		}

		a.SetAddresses(1, "c", "b")
		sendAfter(time.Second, "stays")
		expect(t, "at the address that is still listed", old.heard(), "0:stays")

		a.SetAddresses(1, "nowhere", "c")
		sendAfter(time.Second, "moves")
		expect(t, "at the address that works", moved.heard(), "0:moves")

		a.SetAddresses(1)
		sendAfter(time.Second, "lost")
		expect(t, "with no address", old.heard()+moved.heard(), "")
		moved.Send(0, []byte("still"))
		pass(time.Millisecond)
		expect(t, "from a peer that is not dialled", a.heard(), "1:still")
	})
}

func TestAWrongProcessIsLeftOnlyForOneThatAnswers(t *testing.T) {
	for _, addresses := range [][]string{{"b", "c"}, {"c", "b"}} {
		inNetwork(t, func(t *testing.T, n *network) {
			a, old := n.pair()
			a.SetAddresses(1, addresses...)
			pass(time.Second)
			tryAndSend := func() {
				a.TryOtherAddress(1)
				pass(2 * dialTimeout)
				for _, send := range []func(vsr.Slot, ...[]byte){a.Send, a.SendBulk, func(to vsr.Slot, parts ...[]byte) { a.QueueUrgent(to, parts...); a.Push() }} {
					send(1, []byte("x"))
				}
				pass(time.Millisecond)
			}

			inUse := a.peers[1].dialled[protocolClass].Load()
			tryAndSend()
			expect(t, "frames at the only process", len(old.take()), 3)
			expect(t, "the connection was kept", a.peers[1].dialled[protocolClass].Load() == inUse, true)

			moved := n.start(1, func(c *Config) { c.Addresses = []string{"a", "c"} })
			tryAndSend()
			expect(t, "frames at the other process", len(moved.take()), 3)

			tryAndSend()
			expect(t, "frames at the first process, once the other is wrong", len(old.take()), 3)
		})
	}
}

func TestConnectionsReturnToTheFirstAddressOnceItAnswers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		a, old := n.pair()
		a.SetAddresses(1, "c", "b")
		tryAndSend := func(text string) {
			a.TryFirstAddress(1)
			pass(2 * dialTimeout)
			a.Send(1, []byte(text))
			pass(time.Millisecond)
		}
		pass(time.Second)
		tryAndSend("stays")
		expect(t, "at the only process", old.heard(), "0:stays")

		moved := n.start(1, func(c *Config) { c.Addresses = []string{"a", "c"} })
		for _, text := range []string{"moves", "stays there"} {
			tryAndSend(text)
			expect(t, "at the first address", moved.heard(), "0:"+text)
		}
	})
}
