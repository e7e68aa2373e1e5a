//go:build linux

package link

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// The test sends UDP, so that each lost packet shows. It runs only where namespaces can be made.
func TestPacketsAreDelayedAndDroppedBetweenNamespaces(t *testing.T) {
	const oneWay, sent = 5 * time.Millisecond, 100
	n, err := New([]Link{{Sites: [2]string{"east", "west"}, Shape: Shape{RoundTrip: 2 * oneWay}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	hosts := []Host{
		{Node: Node{"a", "east"}, Address: netip.MustParseAddr("192.0.2.1")},
		{Node: Node{"b", "west"}, Address: netip.MustParseAddr("192.0.2.2")},
	}
	attachment, err := n.Attach(hosts, 1)
	if err != nil {
		t.Skip(err)
	}
	var sockets [2]net.PacketConn
	for i, host := range hosts {
		err := InNamespace(attachment.Namespaces[i], func() (err error) {
			sockets[i], err = net.ListenPacket("udp4", host.Address.String()+":0")
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		defer sockets[i].Close()
	}

	// arrivals sends packets, and counts those that arrive. It then sends packets of one byte until one
	// of those arrives too, which shows that no earlier packet is still on its way.
	arrivals := func(size int) (count int) {
		began, buffer := time.Now(), make([]byte, size)
		for range sent {
			_, _ = sockets[0].WriteTo(buffer, sockets[1].LocalAddr())
		}
		marker := []byte{byte(size)}
		for time.Since(began) < 5*time.Minute {
			_ = sockets[1].SetReadDeadline(time.Now().Add(10 * oneWay))
			got, _, err := sockets[1].ReadFrom(buffer)
			switch {
			case err != nil:
				_, _ = sockets[0].WriteTo(marker, sockets[1].LocalAddr())
			case got == 1 && buffer[0] == marker[0]:
				return count
			case got == size && time.Since(began) < oneWay:
				t.Error("a packet was not delayed")
			case got == size:
				count++
			}
		}
		t.Fatal("the path carries nothing")
		return 0
	}
	if got := arrivals(201); got != sent {
		t.Errorf("%d of %d packets crossed a sound link", got, sent)
	}
	n.Limit("b", Shape{MTU: 200})
	if small, large := arrivals(102), arrivals(203); small != sent || large != 0 {
		t.Errorf("%d small and %d large packets passed the MTU", small, large)
	}
	n.SetLoss(0.5)
	if got := arrivals(104); got < sent/5 || got > sent*4/5 {
		t.Errorf("%d of %d packets crossed a link that loses half", got, sent)
	}
}
