package transport

import (
	"testing"
	"time"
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
