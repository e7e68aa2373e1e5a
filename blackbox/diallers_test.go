package main

import (
	"net"
	"os"
	"sync"
	"testing"
)

func TestABacklogOfDialsCostsOneScan(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	connect := func(abandoned bool) net.Conn {
		dialled, err := net.Dial("tcp", listener.Addr().String())
		must(err)
		accepted, err := listener.Accept()
		must(err)
		t.Cleanup(func() { dialled.Close(); accepted.Close() })
		if abandoned {
			dialled.Close()
		}
		return accepted
	}
	var d diallers
	scans, self := 0, owner{slot: 3}
	running := func() map[int]owner {
		scans++
		return map[int]owner{os.Getpid(): self}
	}

	abandoned := map[net.Conn]bool{}
	for i := range 200 {
		abandoned[connect(i%4 > 0)] = i%4 > 0
	}
	var backlog sync.WaitGroup
	for conn := range abandoned {
		backlog.Go(func() {
			if o, found := d.find(conn, running); found == abandoned[conn] || found && o != self {
				t.Errorf("a dial (abandoned: %v) is of %+v, found: %v", abandoned[conn], o, found)
			}
		})
	}
	backlog.Wait()
	if scans != 1 {
		t.Errorf("the backlog took %d scans", scans)
	}
	if o, _ := d.find(connect(false), running); o != self || scans != 2 {
		t.Errorf("a dial after the scan is of %+v, after %d scans", o, scans)
	}
}
