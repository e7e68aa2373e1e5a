package loopback

import (
	"context"
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"
)

func TestReservedPortGoesOnlyToWhoeverNamesIt(t *testing.T) {
	reserved, err := Reserve(0, 50)
	if err != nil {
		t.Fatal(err)
	}
	held, release, err := Hold(0, 50)
	defer release()
	if err != nil {
		t.Fatal(err)
	}
	reserved = append(reserved, held...)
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

// Until it has started its program, a child holds a copy of every socket. So closing a socket may do nothing yet.
func TestAPortStaysReservedWhileOtherProcessesStart(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	for range 4 {
		starting.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	defer starting.Wait()
	defer stop()
	reserved := map[string]bool{}
	for range 1500 {
		addresses, err := Reserve(0, 1)
		if err != nil {
			t.Fatal(err)
		}
		if reserved[addresses[0]] {
			t.Fatalf("%s was reserved twice", addresses[0])
		}
		reserved[addresses[0]] = true
	}
}
