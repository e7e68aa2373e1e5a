package loopback

import (
	"net"
	"slices"
	"testing"
)

func TestReservedPortGoesOnlyToWhoeverNamesIt(t *testing.T) {
	reserved, err := Reserve(0, 50)
	if err != nil {
		t.Fatal(err)
	}
	listen := func(address string) string {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		return listener.Addr().String()
	}
	// The kernel picks at random among some 7,000 ports, so ports that were merely free would be
	// picked about 20 times.
	for range 3000 {
		if address := listen("127.0.0.1:0"); slices.Contains(reserved, address) {
			t.Fatalf("%s was given to another socket", address)
		}
	}
	for _, address := range reserved {
		listen(address)
	}
}
